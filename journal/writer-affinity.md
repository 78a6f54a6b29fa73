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
