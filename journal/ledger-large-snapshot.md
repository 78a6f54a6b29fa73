# The ledger reported a committed payment as failed

2027-01-09. Found by an independent tester (a model), client part.

## How it showed

From about 101,000 accounts on, every 1,000th payment was committed and answered `ERROR Payload size is out of range`. No later truncation succeeded.

## Cause

A snapshot was one record of at most 2 MiB, and its exception became the answer of the payment before it. An append whose outcome could not be resolved,
for example after a revoked right, was also answered `ERROR`, which means that nothing was appended. A second tester showed that with 64 committed payments.

## Fix

A snapshot has one record per 100,000 accounts, and the log is truncated once all are committed. A snapshot record no longer clears the accounts, so a
snapshot that a takeover interrupts changes nothing. An outcome that cannot be resolved is answered `UNKNOWN`.

## Test

`ShardOwnerTest.snapshotsMoreAccountsThanFitInOneRecord`, `keepsAllAccountsAfterAnIncompleteSnapshot` and `reportsNoErrorForACommittedPaymentThatItCannotResolve`.

## Cost

The example of 0.3.0 refuses to replay a shard with more than 100,000 accounts that this one has written.

## Rejected or failed

Refusing accounts above the limit would have left existing larger shards without truncation.
