Superseded in part by [health-signal](health-signal.md) and [slow-paths](slow-paths.md): the detection of slow nodes and the pacing of moves have changed.

# Writer affinity

## Problem

The mean log gets 30 records a second, so batches must span logs. If segments are placed by hash, each of 100 writers
talks to all 36 nodes, and a network write carries about one record. Frames per second then bind long before bytes do.

## Decision

Each I/O thread keeps all its segments in one partition, which is one node per zone. What remains is to spread 100 such
choices evenly without a coordinator.

| Option | Result |
|---|---|
| Hash placement | Kept as `PlacementPolicy.HASH` for comparison. In the simulator every writer uses more than three nodes, against exactly three with affinity |
| A random partition, never changed | This is the starting point below; most writers then find a better one |
| Choose by a node's measured write rate | Not built. It is zero while writers open their logs, and shows a move only a second later, so writers would follow each other |
| The controller assigns partitions | Not built. It adds state per client, and stops without the controller |
| **Writers declare their load to nodes, and move when that evens it out (chosen)** | Below |

A node sums what its connections declare, which changes at the moment of a move. A writer surveys up to 36 nodes at random
times, every 1 to 16 s, and moves if it gains at least half its own load. Each such move lowers the sum of the squared
loads, so moving ends. No open waits for a survey: the first partition is that of the first log's directory.

Simulated, 100 equal writers starting together on 36 nodes with 1,024 partitions (`AffinityScenarioTest`, one seed):

| Survey times | Moves | Settled after | Writers per node |
|---|---|---|---|
| A random 50 ms tick | 541 | 6 s | 8 or 9 |
| Also a random time within the tick | 89 | 2 s | 8 or 9 |

The first row was a wrong guess. Processes that start together tick together, so several surveyed in the same instant and
all chose the same idle nodes. Four writers on nine nodes settle at one or two per node, and stay.

## Surveys that overlap

On 36 separate nodes, two of three runs at the full load had twice the packets and a p99 of 170 to 600 ms without any fault.
A node held 206,000 replicas instead of 10,000, and answered 4,400 deletions a second: every writer was moving all its logs
about once a second. The proof that moving ends assumes one move at a time. A loaded survey takes tens of milliseconds, so ten
writers chose the same idle nodes, and each move reset the survey interval to 1 s. The state sustains itself.

The simulator had missed it because its round trip is 2 ms. With 50 ms it shows the same, for 100 writers and one seed:

| Change, each alone | Moves in the first 20 s | In the next 10 s | Nodes' writers at the end |
|---|---|---|---|
| None | 3,174 | 1,610 | 11-27, counting those in transit |
| A random one of the partitions that gain half as much as the best (69f6195) | 3,106 | 1,627 | 13-23 |
| A move must gain 20% of a node's load, not 5% | 680 | 0 | 8-9 |
| A move does not reset the survey interval | 218 | 0 | 8-9 |
| **The last two** | 153 | 0 | 8-10 |
| All three | 141 | 0 | 8-9 |

The random choice was expected to matter most, and was removed. An intermediate version, with 10% and a reset after moves for
health, still made 873 moves in 105 s on the real cluster: writers left a node with a contended host, and others filled it again.

## Against hash placement

Nine nodes and 12 writer machines, 8 vCPUs each, 10,000 logs, 150,000 records/s, the `customer` workload, 15 s, one run each.
Latencies are in ms.

| Writers | Placement | p50 | Median machine's p99 | Writes/s per node | Busiest node over median | Takeover p50 | Replay p50 |
|---|---|---|---|---|---|---|---|
| 12 | Affinity | 6.0 | 12 | 3,900 | 1.07 | 27 | 13 |
| | Hash | 7.3 | 13 | 5,600 | 1.08 | 32 | 16 |
| 36 | Affinity | 6.3 | 12 | 7,100 | 1.02 | 36 | 17 |
| | Hash | 7.4 | 14 | 12,900 | 1.10 | 40 | 19 |
| 96 | Affinity | 10.2 | 23 | 12,800 | 1.06 | 64 | 35 |
| | Hash | 18.4 | 45 | 17,500 | 1.05 | 97 | 55 |

Affinity costs nothing in balance, takeover or replay here. Its gain is small because three nodes per zone allow hash placement
only three times the connections; 36 nodes were not compared.

## Health

Once per tick the writer notes a committed append that a voter has not acknowledged, and looks again at the next tick, so
the append path does no timing. Half a second of lag makes a node slow. In five seeds a writer had moved all its logs 0.6
to 1.4 s after a node's acknowledgements stopped; ten stalls of 300 ms moved nothing.

A move needs a partition with strictly fewer impaired voters, and a node that does not answer the survey is impaired. So a
zone outage moves nothing, without any rule about zones. The pause between such moves doubles up to 30 s, for a zone whose
nodes are all slow.

One writer of 40,000 logs had a p99 of 150 to 900 ms for 2 to 3 s after a node stalled, against 83 ms for 1 s with hash
placement. The suspected cause, not profiled, is that it rolled 10,000 logs a second just before the controller's
replacement made that unnecessary. Rolls are now limited to 2,000 a second, and a writer with many logs waits up to 3 s.
The gain has not been measured.

## Nodes that lack CPU time

On 36 machines, a few nodes with 20 to 45% steal time set the cluster's p99, most of all while a zone was down. Writers stayed on them
for two reasons. Lag was measured against the commit position, which without a spare voter follows the slower of the two. And it had to
last half a second, while a starved node stalls for tens of milliseconds at a time.

| Option | Result |
|---|---|
| Compare a writer's commit latency across its partitions | Not built. An I/O thread has one partition, and its own lack of CPU time would look the same |
| Move when the commit latency is high, and see if that helps | Not built. Under overload every writer would keep moving, as above |
| **Without a spare voter, measure lag against the fastest one** | With a zone down, a writer leaves a node whose acknowledgements are 150 ms late within 4 s, in 5 of 5 seeds; without it in none. Alone, it never leaves a node that stalls for 30 ms of every 100 |
| **Nodes report their event loop's delay in the survey** | A writer leaves that node within 8 s, in 5 of 5 seeds. Alone, it misses the late acknowledgements |

A node samples a timer's lateness, so the figure exists for nodes that the writer does not use. It counts as delayed above both 5 ms and
four times the survey's median. A writer whose every quorum includes such a node moves, with the backoff of the moves for health. Otherwise
the delay is only a cost, 1.5 times the mean load, so the argument that moving ends still holds. With 100 simulated writers, three starved
nodes of 36 lost all their writers within 10 s, in 26 moves, and no other node had more than 10.

Two rules prevent needless moves (`StarvedNodeScenarioTest`, five seeds):

| Scenario | Without | With the rule |
|---|---|---|
| One node of 12 is starved only while it has writers; 12 writers, 60 s | 32 to 38 moves: idle, it looks best again | None. Destinations are judged by a peak that halves in 70 s. The node keeps it, so writers that never used it know too |
| All nodes are starved at once | One move in one seed, probably because nodes report up to a second apart | None. A node in use must be an outlier in two surveys in a row |

The first "without" is an ablation; the second was a test failure. With real processes (`bench/run-healing SCENARIO --logs 2000 --rate 20000
--node-capacity 1GiB --set finalCheck.logFraction=0.1`; nine nodes and the writer on 10 cores of a busy 32-vCPU VM), a node is stopped for a
third of the time, in slices of 10 to 50 ms, for 22 s. Values are the median of the per-second p99 in ms, before the fault and in its last 10 s.

| Scenario | 6bceaf6 | With both changes | Moved after |
|---|---|---|---|
| `starved-node-zone-down` | 7.0 to 47.7; 5.9 to 49.2 | 4.7 to 4.3; 4.3 to 3.4 | 7 s |
| `two-starved-nodes` | 4.1 to 27.8 | 10.8 to 9.9 | About 7 s |
| `starved-node` | 9.4 to 4.7 | 29.0 to 8.4; 5.5 to 5.3 | Not needed |

One starved node of three had no measurable effect, because the quorum hides it. The runs that start at 10.8 and 29.0 ms had 4% steal time.
The `two-starved-nodes` run with the changes, and the second such run in the other rows, used 5b7f2ef, which also batches appends. The worst 10 s window is
unchanged, at 44 to 50 ms with a zone down, because detection takes most of it. **The effect on 36 machines was not measured**, nor whether
real steal time reaches the 5 ms limit. A starved writer machine gains nothing, and directories stay in their partitions.

## Moves that overload the neighbor

On nine machines with a zone down, writers left one node, [overloaded its neighbor and returned](cluster-tail-latency.md#during-a-zone-loss).
The simulator missed it because its nodes have unlimited capacity. `StarvedNodeScenarioTest` now charges CPU time per writer, and
delays a node's acknowledgements by its backlog. That reproduced the oscillation in every seed, and showed four causes:

1. Moves for health and latency ignored the destination's load. An overloaded destination lags, which is another such move.
2. The controller publishes a lagging node as slow even if it cannot replace it, and writers treated that like a failure. The first
   version of the fix exempted it, and all writers still left.
3. All writers of a node detect its lag in the same tick, so their surveys show the same free capacity.
4. One timer covered all zones, so during an outage every impairment counted as sustained. A node that missed one survey, for which a
   stall of 150 ms suffices, lost that writer.

| Option | Result |
|---|---|
| A fixed limit, such as 1.25 times the zone's mean load | Not built. With three nodes per zone, half of the writers would stay on a starved node even in an idle cluster |
| Move one writer at a time, and stop when the destination is delayed | Not built. The delay shows 3 s later, and only once the destination is overloaded |
| **Each node extrapolates its loop's CPU time to the declared load at 70%, and writers respect that limit** | Below |
| **A writer declares its load to the destination first, and checks the limit again in the response** | With a limit of 9 writers and a 30 ms round trip, the peak is 9; without it, 10 to 11 |
| **A timer per zone** | Twenty stalls of 250 ms during an outage cause no move; before, two. The test also passes without the limits |

A destination may also reach the mean of its own load and the source's, which lowers the maximum, and an idle node may take one writer.

The table has 24 writers on 3 x 3 nodes, a zone down, and five seeds. Capacity is in writers per node, and each node starts with about 8.

| Fault, capacity | Code | Moves in 20 s | In the next 40 s | Most writers on a node | Left on the slow node |
|---|---|---|---|---|---|
| Starved, 11 | Before | 69-74 | 68-75 | 17-24 | Varies |
| | After | 0-1 | 0 | 8-9 | 8 |
| Acknowledgements 150 ms late, 11 | After, without the limits | 79-96 | 44-57 | 17-20 | Varies |
| | After | 0-1 | 0 | 8-9 | 8 |
| The same, 14 | After, without the limits | 8 | 0 | 12-14 | 0 |
| | After | 2 | 0 | 9 | 6 |
| Starved, 20 | Before | 8-9 | 0 | 12-13 | 0 |
| | After | 8-9 | 0 | 12-13 | 0 |

The rows with a capacity of 14, which have the 30 ms round trip, are the cost: the neighbors could have carried everything at 86% or more,
 and six writers now stay on the
slow node. The 70% is a choice, not a measured optimum.

With real processes the gain remains. `starved-node-zone-down`, with the flags above, gave a median p99 per second of 6.7 ms before the
fault and 4.3 in its last 10 s. With `--processes 6` it gave 8.6 and 5.8, against 6.7 and 3.6 for the earlier code. Each is one run on a busy host, far below the nodes' capacity.

On separate machines, [three zone losses per commit](cluster-tail-latency.md#4f6eacd-against-f28451a) on the same nine nodes had 5, 18 and 31
moves before the fix, and 9, 5 and 2 after it. The median machine's p99 during the loss was 80-162 ms before and 62-75 ms after. One run with
the fix was the only one whose surviving writers shed records, and one of them stayed on a starved node for 12 s, possibly because of the limits.
In [fault run 8](multi-machine-faults.md#run-8-independent-run-on-f28451a), writers left a starved node and no load moved back. Neither
experiment was set up to saturate a destination, so **only the simulator shows that the limits prevent an overload.**

The estimate covers only the event loop. If a disk or a network link saturates first, only
the backoff bounds the moves.

## Space

The first version ignored free space. One heavy writer filled one node per zone while six stayed empty, and its appends
failed for about 7 s. A roll cannot help by then, because it must first commit the records that the full nodes refuse.

Treating a nearly full node as impaired would send every writer of a well-filled cluster to one new node. Space is a cost
instead: each 15% of capacity above 40% counts like one more writer. A lone writer now stores more than a node's capacity
with no refusal and no membership change.

## Connections

Surveys first drew a fresh sample each time, and a contacted node stays connected. With 300 nodes and 1,000 writers in the
simulator, connections per node grew from 128 to 678 within 3 s. Each client now keeps one sample.

## Open

One I/O thread cannot use more than one node per zone.
