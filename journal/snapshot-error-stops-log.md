# An error of `writeSnapshot` stopped its log on all members

Topic: ownership. Date: 2027-01-10. Result: Whatever `writeSnapshot` throws, the state is kept. After a timeout, the member serves before it tries again.

Found by an independent tester of 0.4.0 (a model): find 4 of the group tests of 0.4.0, `snapshot-error-stops-log-on-all-members`. A review suspected the same for a timeout, which a test confirmed.

## How it showed

`writeSnapshot` threw `StackOverflowError`, and 0 of 90 appends committed.

## Cause

The scheduler caught no `Error` but `OutOfMemoryError`. Every new owner took a snapshot at once, and was discarded.

## Fix

It catches `Throwable`. Writing to the stream counts as progress. After a timeout, the member serves that log for ten callback timeouts before its next attempt. Members do not share that knowledge, so each one times out once. See [the decision](callback-boundary.md).

## Test

`GroupCallbackTest.errorOfASnapshotKeepsTheState` and `snapshotThatExceedsTheCallbackTimeoutIsNotRepeatedByTheNextState`. The script now exits with 0.
