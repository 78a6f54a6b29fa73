# An import revived an expired consumer

Topic: recovery. Date: 2027-01-10. Result: A consumer that has expired in only one of the two clusters is a refusal before any change.

Found by an independent tester of 0.4.0 (a model): find 4 of the operator tests of 0.4.0, `import-revives-expired-consumer`.

## How it showed

The consumer had opened once in the new cluster. After the import it received 2 of its 60 uncommitted records, without an error.

## Cause

A node skips an expired consumer whose name is in use, and the restore compared only names and prefixes.

## Fix

`ConsumerRestorer` also compares the expiry. Expiring the target's registration instead would have released records that it holds in other logs.

## Test

`RestorerTest.changesNothingIfAnExpiredConsumerIsRegistered`. The script now exits with 0.
