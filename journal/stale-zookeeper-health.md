# Health passed for seconds after a ZooKeeper server had stopped

2027-01-09. Found by an independent tester (a model), membership part.

## How it showed

`cluster health` exited with 0 in 3 of 6 checks that started right after a server was paused or stopped.

## Cause

Nodes answered with the result of their last poll, which was up to 5 s old.

## Fix

When the controller or a zone's first node is checked, it polls every server again and answers after those polls. A server that has not passed within 1.5 s counts as unavailable, because the check itself waits for 2 s.
Concurrent checks share a poll. Other nodes still answer from their last poll, so the load on ZooKeeper does not grow with the cluster.

## Test

`ZooKeeperHealthIT.failsImmediatelyAfterAServerPauses`.

## Cost

A health check, and each progress query of a drain or rebalance, waits for a poll. A server that takes more than 1.5 s fails the check.
