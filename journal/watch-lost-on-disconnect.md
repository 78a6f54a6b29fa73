# A consumer without logs found none after a disconnect

2027-01-09. Found by an independent tester (a model), consumers part.

## How it showed

A consumer was paused for 45 s, or lost an unrelated right, and the nodes closed its connections. It then received nothing of 30 new logs, and no error.

## Cause

`NodeChannel` counted only `Subscribe` as a subscription. It took a channel with watches for unused, did not reconnect, and stayed responsive, so nothing ended the watches.

## Fix

`WatchLogs` counts too.

## Test

`ConsumerProgressScenarioTest.findsItsFirstLogAfterTheNodesHaveClosedItsConnections`.

## Cost

None.
