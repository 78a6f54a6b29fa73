# A full send queue dropped the cancellation of a subscription

2027-01-09. Found by an independent tester (a model), client part, from a lead.

## How it showed

After a failover of 24,000 tails had filled a send queue, the application cancelled them. The node received 44,000 fewer cancellations than subscriptions, and pushed 22 MB that nobody read.

## Cause

`PushSubscription` and `PartitionWatch` sent it like a request, which a full queue refuses.

## Fix

`NodeChannel.cancelStream` ignores the limit. The queue stays bounded, because each cancellation follows a request that it accepted.

## Test

`ConsumerProgressScenarioTest.cancelsItsSubscriptionsAlthoughItsSendQueuesAreFull`.

## Cost

None.
