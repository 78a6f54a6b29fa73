# An import expired an exempt consumer

Topic: recovery. Date: 2027-01-10. Result: A restored consumer has its cap exemption before any record is held for it.

Found by an independent tester of 0.4.0 (a model): find 2 of the operator tests of 0.4.0, `import-expires-exempt-consumer`.

## How it showed

A consumer with a cap exemption expired within 20 s of its import into a cluster with the same configuration.

## Cause

The export omitted the exemption.

## Fix

As for internal logs; see [the decision](restore-order-and-consumer-flags.md). The restore also fails if a consumer has expired before it ends.

## Test

`ImportIT.restoresTheCursorAndTheHeldRecordsOfAConsumer` and `RandomRestoreTest`. The script now exits with 0.
