# Consumers beyond the subscription limit received nothing

2027-01-09. Found by an independent tester (a model), consumers part.

## How it showed

On nodes with 1 GiB and 1,024 partitions, 56 of 200 consumers received no record and no error. No node logged anything.

## Cause

A consumer has one watch per partition, and each counts toward a node's limit on queued reads and subscriptions. `PartitionWatch` took a refusal for a lost connection, and retried for ever.

## Fix

When every responsive voter has refused a watch, and refusals at that limit have lasted for the operation timeout, the consumer fails with a `RequestRefusedException` that names the limit.
A node logs the first refusal of each connection. Tails do not displace a connection's share of watches ([subscription-limit-blocks-commits](subscription-limit-blocks-commits.md)).

## Test

`ConsumerProgressScenarioTest.failsWithTheLimitIfNoNodeAcceptsItsWatches`.

## Cost

The number of consumers that can run at once is unchanged: about 140 on three nodes with 1 GiB and 1,024 partitions, in proportion to the nodes' total heap.

## Rejected or failed

Not built: listing a partition periodically while its watch is refused would send tens of thousands of requests per second to nodes that are at their limit.
One watch per node and consumer would raise the number, but needs a second protocol beside that of 0.3.0.
