# The cap charged a consumer for open segments

2027-01-09. Found by an independent tester (a model), consumers part.

## How it showed

10,000 logs each had one held record of 100 B in their open segment. The consumer expired for its share of the replica limit, although the node had as many replicas without it.

## Cause

Every segment with a held record counted as one replica, weighted by the mean heap size of the node's replicas.

## Fix

Only a closed segment that is wholly truncated counts, because only that one would be deleted without the consumer. The log's entry or archive says whether it is closed, and where it ends. The share is that
count divided by the replica limit.

## Test

`ConsumerCapScenarioTest.openSegmentsDoNotCountAgainstTheReplicaLimit`. `consumerThatHoldsTooManySegmentsExpires` still covers the other direction. One older assertion expected a count of 1 for an open
segment, and now expects 0.

## Cost

A node keeps the bounds of each held segment in memory, so that it reads an archive once.
