# A late callback left its log unserved

Topic: ownership. Date: 2027-01-10. Result: No task continues after its worker has ended.

Found by an independent tester of 0.4.0 (a model): find 1 of the group tests of 0.4.0, `late-callback-leaves-log-unserved`.

## How it showed

One `applyRecord` of a replay returned after its timeout. From then on every request failed with `NotOwnerException`, while the metrics reported the log as served.

## Cause

The ended worker continued into `startServing`. It replaced the entry of its successor in the map of served logs, and then removed it.

## Fix

`SerialExecutor.invokeCallback` ends the task if the worker has ended meanwhile. The insertion into the map and the end of the worker share a lock, because a close can also arrive between two callbacks. See [the decision](callback-boundary.md).

## Test

`GroupCallbackTest.callbackThatReturnsAfterItsTimeoutLeavesTheNewStateServing`. The script now exits with 0.
