# A page of a replay exceeded the callback timeout

Topic: ownership. Date: 2027-01-10. Result: Each record counts as progress.

Found by an independent tester of 0.4.0 (a model): find 10 of the group tests of 0.4.0, `replay-page-exceeds-callback-timeout`.

## How it showed

With 2 ms per record and a callback timeout of 2 or 5 s, a log of some thousand small records was never served again.

## Cause

`SerialExecutor` counted progress per task, and a task applies a whole page.

## Fix

`SerialExecutor.invokeCallback` counts the return of each callback.

## Test

`GroupCallbackTest.replayMayTakeLongerThanTheCallbackTimeout`. The script now exits with 0.
