# The stages of abandoned requests ran on the heartbeat loop

Topic: ownership. Date: 2027-01-10. Result: They run on threads of their own.

Suspected by an independent tester of 0.4.0 (a model) from reading the code, and confirmed by the test below.

## How it showed

After a callback timeout, a blocking stage of a failed request stopped the whole member.

## Cause

`ServedLog.abandonCalls` completed the futures on the loop that had detected the timeout.

## Fix

A separate pool completes them. The callback executor would not do, because its lack of threads may be the cause of the timeout.

## Test

`OwnerGroupTest.stagesOfAnAbandonedRequestDoNotBlockTheMember`.
