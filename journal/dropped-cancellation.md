# A full send queue dropped the cancellation of a subscription

2027-01-09. Found by an independent tester (a model), by reading the code.

## How it showed

Only in the simulator: a consumer that closed while its send queues were full sent no `Cancel`, so the nodes kept its subscriptions until the connection closed.

## Cause

`PushSubscription` and `PartitionWatch` sent it like a request, which a full queue refuses.

## Fix

`NodeChannel.cancelStream` ignores the limit. The queue stays bounded, because each cancellation follows a request that it accepted.

## Test

`ConsumerProgressScenarioTest.cancelsItsSubscriptionsAlthoughItsSendQueuesAreFull`.

## Cost

None.
