# Handler futures that never complete filled the request limit

Topic: ownership. Date: 2027-01-10. Result: Above half of the limit, such requests expire.

Suspected by an independent tester of 0.4.0 (a model) from reading the code, and confirmed by the test below.

## How it showed

After 4,096 such requests, the log was reported as served and refused every request.

## Cause

Only the completion of a handler's future removed its request.

## Fix

While more than 2,048 requests are pending, `PendingRequests` fails the oldest that have exceeded the callback timeout. Time in which the log waits for the cluster does not count. A timeout for every request would have broken handlers that wait on purpose.

## Test

`GroupCallbackTest.handlerFuturesThatNeverCompleteDoNotKeepTheLogFromAnswering` and `requestsAtTheLimitStayPendingDuringAnOutage`.
