# Placement by shares of a thread's logs

Topic: client. Date: 2027-01-10. Result: Reverted. Beside a saturated node [at full size](full-size-0.4.1.md), the p99 was 774 ms, against 58 ms for moving whole threads by measured latency.

## Problem

Release 0.4.0 keeps all logs of a writer thread in one partition, and limits moves by a capacity that it infers from the nodes' CPU time.
At full size, writers therefore stayed on a saturated node for a whole zone outage. This design moves parts of a thread's logs instead.
It competed with the prototype (7729b1ce) and with the measured placement of whole threads (849df0c4). Its code is in commit 163553f6.

## Design

- A thread hashes its logs to 64 shares, and measures each share's bytes. Normally all are in one partition, so no frame is added. The limit is four partitions.
- Each stream times one frame per voter. A node's delay is its recurring excess over the fastest node, or the queue delay that it reports.
- The busiest shares leave a delayed voter first, with 1/8 to 1/2 of the load. They measure the destination, and each further step doubles the load that has left.
  A failed voter loses all shares at once, as does one with a delay of 250 ms during an outage.
- A move needs a sum of delays over time, which each recent move in that zone multiplies by 4. The same sum permits a destination with more load than the source.
- Above 20% of a node's space, an uneven load divides shares. Shares are merged 5 s after the last move if that does not unbalance the nodes.
- Each move is logged, and the reason for staying at most every 2 s.

## Simulator

Latencies are in ms. Each cell is seed 1 unless it counts seeds. The saturation cases are those of `SaturatedVoterScenario`: 34 writers, a zone down, and one node's ingress at 80% of its load.
The columns of 0.4.0 and the prototype ran on 29de82bf, which lacks the faster drains of the other two.

| Scenario | 0.4.0 | Prototype | Whole threads | Shares |
|---|---|---|---|---|
| Saturated node, another one starved: p99 of the first 3 s; of the next 5 s | 1,147; 4,048 | 50; 4 | 48; 4 | 68; 4 |
| Logs moved in that case, in whole writers | 0 | 4 | 7 | 5 |
| Saturated node, loops 90% busy | 957; 3,522 | 957; 3,522 | 36; 4 | 58; 4 |
| Logs moved in that case | 0 | 0 | 6 | 3 |
| Saturated node of a single writer | 96; 3 | 96; 3 | 101; 3 | 121; 6 |
| KI-471: at most 9 writers on the first returning node | 12 | Passes | Not run | Passes |
| KI-380 at four times the capacity of 4 MB/s disks: goodput of the first 8 s; of the next 6 s | 52%; 90% | 51%; 95% | 100%; 96% | 91%; 102% |
| KI-380's own test, 15 MB/s disks, which requires 90% | 41% | Not run | Not run | 83% |
| KI-335 at 75% full, three and five threads: seeds with a refusal | 0 of 4 | 0 of 4 | 0 of 4 | 0 of 4 |
| The same with one thread | 1 of 2 | 1 of 2 | 1 of 2 | 2 of 2 |
| KI-335's own test at 81%: refused appends | 285 | Not run | Not run | 3 |
| KI-494: no move between equally pausing nodes | Fails | Fails | Not run | Passes; other seeds were not run |
| `RandomPathFaultScenarioTest`, to which shares were not tuned | Not run | Not run | Not run | 2 of 3 seeds pass |

Goodput is relative to that of evenly placed writers. In the last run, of ten scenario classes (`CrowdedWritersScenarioTest` in part), 52 test methods pass and 15 fail in at least one seed:

| Failures | Cause |
|---|---|
| 2 of `StarvedNodeScenarioTest` | Its nodes pay per writer, not per byte. Shares put 21 to 23 writers on a node that can serve 11. In an earlier version's trace the moves never ended. Real nodes also pay mostly per frame and wake-up, so this is the design's main risk |
| `RandomPathFaultScenarioTest` | A brief delay sent shares to an idle node with a slow path. The load limit then delayed their return by 2 to 3 s, and a hot log's median was 1.2 s |
| 2 of `StarvedHotLogScenarioTest`, 1 of `SlowQuorumMoveScenarioTest`, KI-380 | Too slow: moves after 3 s, a p99 of 17 ms instead of 15, 1.5 s instead of 1 s, and the goodput above |
| 4 of `StarvedNodeScenarioTest` | More rolls than the tests allow, or 12 writers on a node instead of 11. Writers also return to a node that starves only under load, once its reported peak has expired |
| 2 of `SaturatedVoterScenarioTest`, 1 of `StarvedNodeScenarioTest`, 1 of `SecondLossScenarioTest` | They expect that all logs have moved, and fewer have. The last one's seed was not traced |

## Real processes

These ran on four cores of a busy machine, with only the first compiler, so the CPU times are high and the latencies are noisy. Each value is one run.
The first four rows have six nodes, three writers, 600 logs and 12,000 records/s. Nodes of 192 MiB cause the split.

| | Whole threads | Shares |
|---|---|---|
| Healthy: µs per record in the nodes; in the library | 190; 65 | 195, 195; 70, 67 |
| Split by space: the same | 199; 66, without a split | 196, 202; 67, 66 |
| Median latency in ms: healthy; split | 2.9; 3.4 | 2.6, 3.1; 4.1, 3.5 |
| Nodes' socket writes per stored record: healthy; split | Not measured | 0.222; 0.227 |
| Nine nodes, four writers, a zone paused, one node's link capped for 8 s: p99 of that time in ms | 643 | 684, 733 (earlier versions) |

No metric counts frames. By construction, a split adds one frame per flush, and one socket write for each node that differs. These splits were one or two moves among three writers.

On a capped link, real TCP stops the acknowledgements altogether. Five of the six moves observed under a cap were therefore moves of all remaining shares from a failed voter.
The gain over 0.4.0's stall of several seconds came from [moves that need no quorum](moves-without-quorum.md): without them, shares stalled for 5.9 s in a run with one writer, although the decision came within a second.

## What failed

| Attempt | Result |
|---|---|
| Move by latency alone | A queue drains later than its load falls, so all writers left the saturated node and saturated the next one. With a follow-up change, the p99 was 177 ms five seconds later |
| A further step every 300 ms | The source was emptied before the first step had an effect. Steps now wait for four times the delay |
| One rate limit for all zones | After delays in two zones, a writer stayed on a voter of 600 ms in the third for 20 s |
| Correct space only above 40%, in proportion to the difference | Space follows load one retention period later, so each correction recurred. Three threads had 57 to 763 refusals at 81%. Evening out the load from 20% gives 3 to 9 |
| Count a node's whole peak delay as a cost | On real processes all peaks were 57 to 168 ms, and their noise outweighed the loads. Only the excess over twice the zone's lower tercile counts now |

## Verdict

The placement of whole threads stays. At full size, shares left the saturated node in steps, and the p99 stayed above 200 ms for eleven seconds instead of reaching 140 ms for two.
Shares move fewer logs, and only they spread one thread over several nodes. But they recover later, and do not close KI-335 or KI-380.
They are not small either: 1,720 new lines and 140 shared ones, against 1,450 in 0.4.0. Failures, restarts, declarations and polls need the same code in both designs, and partial moves need a controller with damping.

To become the only placement, they would need:

1. A return to a partition in use that ignores the load limit, and a probe of a destination's path before the busiest logs go there.
2. A limit on splits when nodes pay per connection, with a simulator model that charges per frame and per byte.
3. A space rule for a single thread, and new assertions for the tests that count whole moves.
4. The removal of `AffinityPlacement` and its helpers, except `DelayEstimator`'s round trip, which the flush trigger and the read window use. Unit tests, random seeds and the manual are also missing.

## The third option: a second voter in each surviving zone

This is an estimate; nothing was built. During an outage a partition would have four voters, two in each remaining zone. A commit must still reach two zones.

| Commit quorum | Recovery quorum, which must intersect every commit quorum | Slow nodes that commits tolerate |
|---|---|---|
| One voter of each zone | Both voters of one zone | One per zone, but recoveries tolerate only those of one zone |
| Any three of four | Any two to fence, and three to commit the recovered tail | One |

R17 counts one voter per zone, so memberships, joins and the safety argument would change, behind a feature level.

Each surviving node would store twice the bytes. At 1.2 million records/s of 1 KB on 12 nodes per zone, mean ingress rises from 100 to 200 MB/s, and the observed 111 to 180 MB/s become 222 to 360.
One node's path was saturated within the first range. Frames, disk writes and space double too, on loops that are 70% to 94% busy, and a writer sends four copies instead of two while it carries 1.5 times its load.

Adding a voter only to a slow node's partitions costs that zone's other nodes 9% more ingress. That is the whole load of the node, as with a move, but the slow node keeps its load too, and the controller must detect it first.
Its one advantage is that no log rolls, and that it also hides pauses of tens of milliseconds, which no move can. It suits a cluster with more than half of its capacity idle.
