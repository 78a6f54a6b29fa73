# Retries of hung callbacks used up the threads

Topic: ownership. Date: 2027-01-10. Result: Blocked threads are replaced, and limited per log.

Found by an independent tester of 0.4.0 (a model): find 7 of the group tests of 0.4.0, `hung-callback-retries-exhaust-threads`.

## How it showed

`applyRecord` deadlocked for 4 of 20 logs. Within a minute, the 16 healthy logs stopped.

## Cause

Each retry left another thread of `CallbackPool` blocked.

## Fix

The pool replaces blocked threads, and `BlockedCalls` delays the retries of a log that has two. See [the decision](callback-boundary.md).

## Test

`CallbackPoolTest.replacesBlockedThreadsUpToTheirLimit` and `GroupCallbackTest.logWhoseCallbacksNeverReturnBlocksFewThreadsAndIsStillRetried`. The script now exits with 0.
