# The loads of a failover delayed the survivor's own logs

Topic: ownership. Date: 2027-01-10. Result: A member loads states on at most half of its threads.

Suspected by an independent tester of 0.4.0 (a model). Another tester wrote the script `failover-starves-healthy-logs`, with 1,200 loads of 1 s.

## How it showed

A member without standbys queued all loads of a failover on the callback executor, ahead of the requests of its served logs.

## Cause

Only the loads of standbys were paced.

## Fix

`LogHost.loadLimiter` admits one load per two callback threads. The wait for a permit is no callback, and so cannot time out. The cost is that a failover without standbys runs half as many loads at once. The reads from the store are not limited, because their latency would add up.

## Test

`GroupCallbackTest.takeoversCreateFewStatesAtOnce`. The script now exits with 0.
