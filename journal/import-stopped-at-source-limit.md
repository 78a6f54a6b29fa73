# An import stopped at a limit that its source met

Topic: recovery. Date: 2027-01-10. Result: A stalled restore commits the cursors and truncates what it has appended.

Found by an independent tester of 0.4.0 (a model): find 5 of the operator tests of 0.4.0, `import-stops-at-limit-that-source-met`.

## How it showed

Every attempt failed at a limit of 2 MiB, because a consumer held 12 MB of truncated records.

## Cause

Held records do not count towards a limit under `maxHeldShare`, but the restore truncated only after its last append.

## Fix

See [the decision](restore-order-and-consumer-flags.md). The cursors precede each truncation, or a consumer that had kept up would hold the records and could expire.

## Test

`ImportIT.truncatesHeldRecordsThatExceedALimitWithoutExpiringTheirConsumers`. The script now exits with 0.
