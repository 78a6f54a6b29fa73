# The order of joins after a slow disk

## Problem

`bench/run-scenario slow-disk` slows one node's disk to 50 ms, and then pauses a node of another zone four times for 300 ms.
The controller replaces the slow node after 0.7 s, so the pauses should be masked. Those that came within 3 s were not.

Writers with affinity use a handful of the 1,024 partitions for their segments. The substitute joined its 512 partitions
in the order of their numbers, which took 2.4 s, and until its join a partition has no spare voter.

The removed voter also ended its tails' subscriptions, and each of those tails then queried its log's quorum, although only the node
had changed.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| A writer's load declaration names its partition, and declared partitions join first | Rank of the loaded partition's first join read in `JoinOrderScenarioTest` | 449 | 1 |
| A tail that is refused as `NOT_VOTER` subscribes to the next voter without a query | p99 of delivery, ms | 1,827 | 623 |

The second row is one run each, with both changes, on tmpfs and 18 cores at 150,000 records/s. The first of those runs also had
a flight recording on, so the gain is overstated by an unknown amount.

## A mistake

The first version never queried after `NOT_VOTER`. Nodes that cannot hear each other also give that answer, so with every node isolated
a tail went from voter to voter forever, although the log was readable. `TailScenarioTest.receivesRecordsWhileNoNodeReachesAnother`
failed. A tail now queries once it has tried every zone.

## What remains

On that busy machine a pause 2 s after the disk had slowed still stalled about a quarter of the logs: a p99 of 230 ms in that second,
and 15.6 ms over 10 s. The cause was not found.
