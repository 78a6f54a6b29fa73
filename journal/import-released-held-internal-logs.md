# An import released the held records of internal logs

Topic: recovery. Date: 2027-01-10. Result: Exports state a consumer's flags, and the import registers them before it truncates.

Found by an independent tester of 0.4.0 (a model): find 1 of the operator tests of 0.4.0, `import-releases-held-records-of-internal-logs`.

## How it showed

A consumer with the empty prefix and internal logs received sequences 20 to 24 instead of 10 to 24, after an import with exit code 0.

## Cause

The export omitted the flags, so the restored consumer did not hold the log when the import truncated it.

## Fix

The flags travel from the registration to the restore's open; see [the decision](restore-order-and-consumer-flags.md).

## Test

`RestorerTest.registersFlagsBeforeItTruncatesAnInternalLog` and `ImportIT`. The script now exits with 0.
