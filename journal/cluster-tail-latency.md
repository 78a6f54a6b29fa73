Superseded in part: these figures are of earlier builds, and [the manual](../docs/reference/performance-cluster.md) has the current ones.

# What sets the tail on separate machines

[cluster-scale.md](cluster-scale.md) reached the full rate at a p99 of 34 ms, and suspected the hosts. These runs test that. Every
machine recorded its steal time, retransmissions, TCP state and JVM pauses each second, and each writer's per-second histograms were
joined with its own samples and those of the nodes that it was writing to. Steal is in cores: 0.5 means that the machine's vCPUs
waited for the host for 0.5 s in that second. Latencies are in ms.

## Every nine-node run without faults

Two clusters ran side by side, each with 24 writers, 10,000 logs and 300,000 records/s of the `customer` workload, for 20 to 31 s.
The first ten rows are from one allocation of VMs and commit 5b7f2ef, the others from a second allocation and 753e03b.

| vCPUs: node, writer machine | Writers per machine | Variant | p50 | p99 | p99.9 | Median machine's p99 | Socket writes/s per node | Node's us per record |
|---|---|---|---|---|---|---|---|---|
| 8, 8 | 2 | Default; 13,540 records shed | 6.5 | 3,555 | unbounded | 14 | 6,200 | 9.1 |
| | | Default | 7.9 | 26 | 75 | 18 | 6,200 | 8.7 |
| | | CUBIC instead of BBR | 8.1 | 25 | 48 | 20 | 6,100 | 8.5 |
| | | Flush interval 1.25 ms | 5.9 | 40 | 762 | 15 | 8,600 | 9.4 |
| | | Flush interval 5 ms | 8.1 | 44 | 83 | 16 | 4,400 | 8.5 |
| 4, 4 | 1 | Default | 8.4 | 108 | 934 | 21 | 6,000 | 7.6 |
| | | Default | 7.4 | 20 | 34 | 19 | 6,000 | 7.4 |
| | | CUBIC | 6.8 | 20 | 958 | 17 | 6,100 | 7.5 |
| | | 1.25 ms | 7.4 | 21 | 56 | 18 | 7,700 | 7.6 |
| | | 5 ms; two writers started before the nodes and exited | 8.3 | 36 | 733 | 16 | 4,100 | 7.9 |
| 8, 4; first cluster | 1 | Default | 4.9 | 11.7 | 16 | 10.9 | 6,400 | 8.9 |
| | | 1.25 ms | 4.4 | 13.5 | 25 | 10.0 | 9,200 | 9.7 |
| | | No tailing readers | 5.0 | 11.1 | 16 | 9.7 | 4,400 | 8.5 |
| 8, 4; second cluster | 1 | Default | 4.7 | 10.3 | 15 | 9.0 | 6,400 | 9.1 |
| | | Default | 5.0 | 11.1 | 17 | 10.0 | 6,500 | 8.6 |
| | | 1.25 ms | 4.2 | 11.8 | 19 | 9.1 | 9,500 | 9.7 |

The allocation and the machine sizes changed together, so the share of each in the twofold difference is unknown.

## Causes

**Starved writer machines.** In the three default or CUBIC runs with a p99.9 above 900 ms, 83 to 99.7% of the appends slower than 50 ms
were scheduled in a second in which their own machine had at least 0.5 cores of steal. Those seconds held 4 to 24% of the records.
The kernel's own round-trip time on such a machine reached 170 to 250 ms to all three nodes at once, so the delay is below the
client. A quorum masks one slow node; nothing masks a slow writer.

In the three default runs of the second allocation:

| The writer's second | Records | p50 | p99 |
|---|---|---|---|
| Under 0.05 cores of steal on the writer, and under 0.2 on its nodes | 7-21% | 3.9-4.3 | 7.1-7.3 |
| One zone's node has at least 0.2 | 23-31% | 4.6-4.7 | 8.5-9.0 |
| Two or three zones' nodes have | 2-30% | 4.7-5.5 | 9.3-11.6 |
| The writer has 0.2 to 0.5 | 9-22% | 5.1-5.4 | 10.8-11.0 |
| The writer has more | 9-18% | 6.2-6.7 | 13.9-15.2 |

The first row selects quiet seconds after the fact, so it is an estimate for dedicated hosts and not a result.

| Suspect | Finding |
|---|---|
| JVM pauses | A writer pauses for 8-31 ms every 25-50 s, and a node for 2-14 ms every 7 s. Seconds with a writer's pause and little steal held at most 3.4% of the appends above 15 ms |
| Disk | The median node's synced write took 0.4 to 0.8 ms. A data directory on a loop device took 1.2-1.4 ms at a third of the load, so the later runs avoid it |
| Congestion control | A wrong guess. BBR sizes its window by the minimum round trip, which should starve a sender whose round trip is inflated; but CUBIC showed the same stalls |
| Flush interval | 1.25 ms lowers p50 by 0.5 ms, raises p99 and p99.9, and costs 45% more writes. It stays at 2.5 ms |
| Tailing | 2,000 of a node's 6,400 writes a second, with no measurable effect on its CPU or on p99 |
| The window of 64 appends | At 2,000 records/s it binds only above 32 ms. It lengthens a stall that has another cause |

A light CPU probe does not predict steal: the machine that ranked second of 24 with none had 2.4 cores of it under load. A ranking
needs the real packet rate.

## During a zone loss

With nine nodes the lost zone's 3,328 logs were writable after 0.41 s, and after 0.29 s with ambiguous records. The median
machine's p99 per second rose from 10-19 to 33-135 during the replay. To find out why, six clusters of three nodes each ran at 100,000
records/s, with the same load per node. The table has each run's range of the median machine's p99 per second.

| Variant | First second | Next four seconds | Last replay ends |
|---|---|---|---|
| Default, four runs | 55, 75, 83, 92 | 38-62, 37-66, 71-102, 42-110 | 4.3-6.9 s |
| No replay | 27, 27 | 12-27, 11-18 | |
| The disk's read budget fixed at its minimum | 31, 46 | 12-53, 16-68 | 12-14 s |
| 2 bulk reads at once on the node instead of 16 | 31, 35 | 22-53, 29-52 | 4.3-6.0 s |
| 8 page reads at once in the client instead of 32 | 58, 136 | 11-95, 14-74 | 4.2 s |
| 2 page reads, four runs; the limiter's floor then rounds to 0, so this repeats "no replay" | 22-51 | 9-29 | |

So the replay is the cause, and no limit on concurrency removes it. With a zone down, every stall of either remaining node
reaches the writers. A wall-clock profile of four nodes showed three kinds:

- The event loop is busy for 60 to 240 ms at a stretch, with a flat profile, while the node reads 20,000 to 50,000 blocks a second.
- The journal thread stays in `writev` for 30 to 70 ms.
- Each node stalled once for 16 to 40 ms in `setMemory` under `RecordBatch.encode`, probably while zeroing a new chunk of Netty's pool.

`ReadThrottle` sees only the second. Next: limit the share of the loop's time that bulk reads take while appends wait, and grow the
buffer pool off the loop. Both were [tried on one machine](replay-admission.md#stalls-during-a-mass-replay), without a measurable gain.

**Leaving a starved node can overload its neighbour.** In the nine-node run on 4-vCPU nodes, with a zone down, one zone's load went
from 93,000, 135,000 and 90,000 records/s to 111,000, 190,000 and none. It then swung to the emptied node and back within 6 s.
The median machine's p99 per second was 20-35 before, up to 173 during the moves, and 23-43 afterwards. The causes and the fix are in
[writer-affinity.md](writer-affinity.md#moves-that-overload-the-neighbor).

## At the full size

### Comparison of the three allocations

The figures of the first release are from f28451a. Each commit ran on its own allocation of VMs, so the code's share
of any difference is unknown. Since 366ca98, each writer has its own 4-vCPU machine instead of half an 8-vCPU one, and the data
directories avoid the loop device. The fault runs of 366ca98 left out the machines with the most steal; those of f28451a did not.

| | 58fe92c | 366ca98 | f28451a |
|---|---|---|---|
| Five minutes: p50, p99, p99.9 | 6.2, 34, 313 | 5.2, 17.9, 236 | 7.1, 27.8, 1,262 |
| Worst 10 s p99; median machine's p99 | 122; 19 | 194; 12.5 | 655; 20.5 |
| Appends with under 0.2 cores of steal on the writer and its nodes | | 26% | 3.6% |
| p50 and p99 of those with under 0.05 on the writer | | 4.3, 8.4 | 4.8, 8.9 |
| Node's CPU per record | 8 us | 7.4 us | 7.5 us |
| Zone loss: writable; last replay | 0.47-0.55 s; 13-22 s | 0.42-0.44 s; 9.5-11.5 s | 0.46-0.49 s; 13.3-14.4 s |
| Zone loss: worst 10 s p99, without and with ambiguous records | | 7,209; 131 | 758; 1,933 |
| Zone loss: median machine's p99 per second during the replay | 37-66 | 26-108 | 31-100 |
| Zone loss: slowest ordinary takeover | About 20 s | 5.4-8.2 s | 10.2-10.8 s |
| Zone loss: tailing readers that stopped | 4 and 7 | 0 | 22 and 34 |
| Slow disk: cluster-wide p99 per second | 41-930 | 16-27 | 21-92 |

### Commit f28451a

Four runs followed each other on the same 138 machines: five minutes, zone loss, slow disk, ambiguous zone loss. Each had new processes
and empty data directories. Once a second, every machine sampled its steal and CPU time, every node its metrics, and every writer its
bytes sent per node. `bench merge` found no violation, failed operation or unfinished process in any run.

**Most latencies are worse than on 366ca98.** The hosts are the likely cause: CPU per record is unchanged, seconds with little steal have
nearly the same latency, and there are a seventh as many of them. A later [comparison on the same nine nodes](#4f6eacd-against-f28451a)
detected no regression. A node's mean synced write took 0.2 to 1.1 ms. Three of the four writers that fell behind did so in the first 80 s;
from second 70 on, the p99 was still 24.7 ms. Only 19 of the 102 writers had a p99 within 15 ms.

**Tailing readers stopped again, and the cause is not established.** All 56 got a `TruncatedException`. Their sequence numbers, divided by
their logs' rates, put the first missed record within about 7 s of the cut, during the mass replay.

| | Zone loss | Ambiguous |
|---|---|---|
| Stopped readers, by the writer of the first missed record | 18, 2, 2 | 33, 1 |
| Those writers' steal during the replay | 0.72, 0.49, 0.01 | 0.94, 0.20 |
| The first writer's p99 per second in the first 9 s | 1.7-2.6 s | 3.6-7.7 s |
| Readers with under 0.2 cores of steal on their own machine | 12 | 19 |

So the failures follow one starved writer per run, and not the readers' machines. Both writers were moving their traffic to other nodes
in those seconds. A tail whose segment closes catches up through bulk reads, which compete with the replay; that this took longer than
the 3 s retention is an untested guess. 1428f65 changed how writers move, but [readers also stop without it](#4f6eacd-against-f28451a).

**Shed records.** `failedCount` was 87,392 and 9,890 in the zone losses. Of those, 10,931 and 8,932 belong to the cut-off writers, which
ran for up to 0.4 s without a quorum. One surviving writer with 0.8 cores of mean steal, the one with the 18 readers, shed 60,423.

**Repair.** The reported time is until each returned node's `puffin_under_replicated_records` first reached 0. After the 35 s cut, eleven
nodes took at most 12 s and one took 18 s. The cluster's sum did not reach 0 before either run ended: a changing set of nodes, in all
zones, lacked up to 99,000 records in the first run and 8,500 in the second. It also rose in the five-minute run while writers were
behind, and 284 MB were copied there without any fault.

**Slow disk.** The node was chosen beforehand and stored 103,000 records/s. It was marked healthy 2.4 s after its 85 partitions left. One
partition returned after the recovery delay and left again 0.9 s later. That second had the run's highest p99, 92 ms; its four slowest
writers were all writing to the slow node.

### Commit 366ca98

The runs used 138 of 165 machines. The five-minute run's were in effect unselected; the later runs left out those with the most steal
in it. The four nine-node clusters ran at once on the same machines, each with 10,000 logs and 5 takeovers a second.

| Nodes, writers, duration | Acknowledged/s | p50 | p99 | p99.9 | Worst 10 s p99 | Median machine's p99 | CPU | Shed records |
|---|---|---|---|---|---|---|---|---|
| 36, 102, 5 minutes | 1,200,050 | 5.2 | 17.9 | 236 | 194 | 12.5 | 7.4 us | 2,678 of 360 million |
| 9, 24, 40 s | 299,953 | 4.4 | 10.0 | 15.0 | 10.7 | 9.0 | 7.9 us | 0 |
| | 299,963 | 5.1 | 11.8 | 17.8 | 12.1 | 10.3 | 8.2 us | 0 |
| | 299,963 | 5.2 | 12.5 | 19.2 | 14.0 | 10.8 | 8.8 us | 0 |
| One writer had 1.3 cores of steal | 299,689 | 5.3 | 602 | unbounded | 2,327 | 12.7 | 8.2 us | 24,304 |

A node made 8,400 socket writes a second in the large cluster and 6,400 in the small ones.

The long run's first three minutes had a p99 of 14.0 ms and a worst 10 s p99 of 18 ms. Then three writer machines had about two
cores of steal for 80 to 100 s. This table divides the run's appends by the steal in the second in which they were scheduled.

| Steal | Share of appends | Share of those above 50 ms | p50 | p99 |
|---|---|---|---|---|
| At least 0.5 cores on the writer | 9% | 97% | 7.5 | 254 |
| 0.2 to 0.5 on the writer | 14% | 0.8% | 5.7 | 15.3 |
| Less, but at least 0.2 on its nodes in two or three zones | 21% | 0.7% | 5.9 | 15.0 |
| The same in one zone | 30% | 1.0% | 4.8 | 11.4 |
| Under 0.2 on all its nodes, and 0.05 to 0.2 on the writer | 10% | 0.2% | 4.7 | 10.0 |
| The same, and under 0.05 on the writer | 16% | 0.5% | 4.3 | 8.4 |
| Other seconds with a JVM pause or a scheduling stall on the writer | 0.4% | 0% | 5 | 18-22 |

In the zone losses, the cut began about 0.6 s before the takeover order, and took 1 to 2 s to reach every machine.

| Zone loss | `workloads/zone-loss.yaml`, 47 s | `workloads/zone-loss-ambiguous.yaml`, 20 s, 64 records in flight per log |
|---|---|---|
| All of about 13,350 logs are writable after | 0.44 s (target 1 s) | 0.42 s (target 3 s) |
| Their last replay ends after | 9.5 s | 11.5 s |
| **Worst 10 s p99** | **7,209 ms**; two starved writers fell behind, and 172,597 records were shed | **131 ms**; none was shed |
| Median machine's p99 per second: before | 9-17 ms | 10-14 ms |
| In the first second, and the next 11 | 86, then 26-78 ms | 108, then 31-67 ms |
| In the rest of the loss | 11-23 ms | 16-32 ms |
| In the second of the return, and afterwards | 76, then 11-27 ms | 64, then 10-23 ms |
| The returned zone has every retained record within | 11 s (3.1 GB copied) | 13 s (2.3 GB) |
| An ordinary takeover through its replay and first append, p99 | 1.6 s | 2.9 s |

| One disk is limited to 100 operations/s for 30 s | Result |
|---|---|
| Its partitions start to move after | 0.9 s (target 2 s) |
| **Worst 10 s p99** | **21 ms**, against 17 ms before the fault. No append failed |
| Median machine's p99 per second | 9-14 ms, against 10-13 ms before |

The replay is twice as fast as on 58fe92c, and costs the appends more while it lasts. In the nine-node zone loss on 4-vCPU nodes, at 5b7f2ef, it
still took 20 s, and 10 tailing readers and one replay fell behind truncation.

**Screening machines does not work for five minutes.** The three writers that set the long run's tail had under 0.2 cores of steal for
its first 160 s, and about two cores later. Two of them rose and fell together, so they probably shared a host. The later runs left out
those three, and three of their seven clusters had another writer with a mean above 1.2 cores.

The screening before the long run also failed by itself: 50 of its 123 bare TCP senders started before their servers and exited, so
the ranking was mostly arbitrary. The other 73 had a p99 of 6.8 ms at the median and 44 ms at worst.

The slow disk's node was marked healthy 2.5 s after its partitions left, presumably because an idle disk is within the limit. Three partitions
returned after the recovery delay, and left again within a second.

## 4f6eacd against f28451a

**Six alternating runs on the same machines detected no regression, although the worst run was one of f28451a.** 4f6eacd is five commits
after 366ca98, and precedes the load limits of 1428f65.

Nine 8-vCPU nodes and 24 4-vCPU writer machines ran `workloads/zone-loss.yaml` with `--logs 10000 --rate 300000`, 5 takeovers a second and
the hottest logs limited to 2,000 records/s. Every run had newly formatted nodes and a new ZooKeeper ensemble. Zone a and its writers were
cut off from second 19.7 to 44.8, or to 45.9 in run 5. Moves are counted from `AffinityPlacement`'s debug log. No run or machine was left out.
Latencies are in ms, and steal is the mean in cores.

| Run, in order | 1 | 3 | 5 | 2 | 4 | 6 |
|---|---|---|---|---|---|---|
| Commit | 4f6eacd | 4f6eacd | 4f6eacd | f28451a | f28451a | f28451a |
| **The first 19 s, without a fault** | | | | | | |
| Steal: nodes, writers | 0.59, 0.22 | 0.83, 0.45 | 0.60, 0.26 | 0.94, 0.33 | 0.60, 0.19 | 0.69, 0.24 |
| p50 | 6.8 | 8.6 | 6.5 | 9.3 | 6.4 | 7.3 |
| p99 | 17.0 | 28.4 | 15.2 | 25.9 | 15.9 | 17.4 |
| Median machine's p99 | 13.5 | 16.4 | 13.8 | 18.5 | 13.6 | 14.1 |
| Node's CPU per record, us | 8.6 | 8.8 | 8.8 | 8.9 | 8.8 | 8.8 |
| **During the loss** | | | | | | |
| Steal: surviving nodes, writers | 0.43, 0.15 | 0.87, 0.46 | 0.77, 0.25 | 0.76, 0.33 | 0.85, 0.18 | 0.71, 0.18 |
| All logs are writable after, s | 0.27 | 0.43 | 0.27 | 0.25 | 0.27 | 0.27 |
| Median machine's p99, for logs that kept their writer | 89 | 80 | 162 | 75 | 62 | 64 |
| Writers' moves: for health, for latency | 3, 2 | 7, 11 | 16, 15 | 9, 0 | 2, 3 | 2, 0 |
| **The whole run** | | | | | | |
| Worst 10 s p99 | 115 | 852 | 297 | **6,095** | 75 | 82 |
| Records shed by surviving writers | 0 | 0 | 0 | **78,542** | 0 | 0 |
| Records shed by the cut-off writers | 8,095 | 9,350 | 6,654 | 8,991 | 7,785 | 8,180 |
| Delivery to tailing readers, p99.9 | 185 | 3,129 | 848 | 10,682 | 172 | 5,669 |
| Tailing readers that stopped | 0 | **2** | **1** | **5** | 0 | 0 |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 |

Without a fault, latency follows steal. 4f6eacd alone had a p99 of 15 to 28 ms, which spans the difference between the two 36-node results.

**Readers stop on both commits.** In each of runs 2, 3 and 5, all the stopped readers followed logs of one writer, which moved three times
in the first 10 s of the loss. Those writers had 0.94, 0.57 and 0.19 cores of steal, so a starved writer is not necessary. This fits the
guess that a tail catches up too slowly after its segment closes, but does not test it.

**In run 2, two writers with 0.8 and 0.9 cores of steal shed 6,959 and 71,583 records.** Both began on a node with 1.7 cores of steal. The
first stayed there for 12 s after the cut, and recovered after two moves. Refused moves are not logged, so the load limits may have
delayed it. The second moved five times during the loss, and was also behind on other nodes. Three runs per commit cannot compare the
frequency of such backlogs; 366ca98 had one in its 36-node zone loss. A regression that needs 36 nodes is not excluded either.

## With frames and hedging

[hedging.md](hedging.md) has the mechanisms. These are all the runs with an undivided set of writers. Values are the worst 10 s p99 before, during and after a zone's pause.

| Machines | Run | p50 before | Before | During | After |
|---|---|---|---|---|---|
| 9 nodes, 12 8-vCPU writers | Bare TCP; two senders failed | 2.5 | 7.3 | 328 | 11 |
| | 5cb4566, an early build and BookKeeper | 8.1, 8.3, 14.8 | 7,078, 1,769, 218 | Unbounded | Unbounded |
| 9 nodes, 24 4-vCPU writers | Bare TCP | 2.5 | 9.7 | 12.5 | 7.3 |
| | 5cb4566 | 5.7 | 12.9 | 91 | 17 |
| | 514f50f, frames without hedging; two runs | 6.4 | 14.7, 17.4 | 58, 54 | 18, 21 |
| | The first version of hedging | 6.0 | 13.7 | 9,503 | 1,712 |
| | Before 0bc7c71, with its mechanisms; TLS, 60 s of retention | 5.4 | 14.3 | 69 | 15 |
| | d4d92ee | 5.8 | 60 | 37 | 17 |
| | BookKeeper | 13.2 | 62 | Unbounded | Unbounded |
| 36 nodes, 102 writers | Bare TCP | 2.8 | 11.4 | 348 | 19 |
| | c0c546a | 9.2 | 55 | 4,784 | 367 |
| | c0c546a, ambiguous records | 7.2 | 220 | 11,010 | 5,800 |
| | c0c546a, five minutes without a fault | 7.6 | 106 | | |
| | 375abb32, slow disk instead of a pause; three writers missing | 7.0 | 27 | 24 | 21 |

The full-size zone losses are worse than the 758 and 1,933 ms of f28451a. Those had other machines, no TLS, 3 s of retention and hot logs of 2,000 records/s, which
diverge at 32 ms instead of 21. No run compares the two under equal conditions, so a regression at that size is not excluded. Some nodes' own result files are missing
from the c0c546a runs, all of them in the ambiguous one, because the nodes were stopped early; the latencies and checks come from the writers.

The median on nine nodes, at 514f50f: 2.5 ms of network, about 1 of waiting for the flush, 0.85 for the node's previous write, 0.84 for its own, and 0.7 until the acknowledgement is queued.
A node made 7,400 socket writes a second, about 2,600 of them acknowledgements. Next: a second journal write in flight, fewer packets for tails, and machines on
which the bare baseline holds during the loss.

## Nine nodes after the second round of speed work

TLS, 60 s of retention, 300,000 records/s, zone A paused from 60 to 90 s. Every run is listed. Each block had its own machines.

| Code | p50 | Worst 10 s p99: before; during; after | Replay p50; p99; longest, s | Shed |
|---|---|---|---|---|
| b4c68075 | 6.4 | 19.7; 1,417; 223 | 2.9; 7.0; 17.8 | 0 |
| Bare TCP | 3.0 | 11,403; 248 | | |
| | | | | |
| 444716e8 | 5.6 | 16.1; 104; 72 | 6.0; 21; 39 | 1,682 |
| Bare TCP | 2.5 | 27; 342 | | |
| 444716e8 | 6.2 | 537; 7,569; 28 | 3.3; 12.5; 21 | 13,004 |

- The first run's 1,417 ms was [a state that only one zone knew](state-spread.md). Neither later run has a second without commits.
- In the last run, one writer's `network` stage grew from 35 s on. The median writer's mean latency was 7 ms before the loss and at most 26 ms during it.
- The first two product runs have a spike of 700 to 1,500 ms at 102 to 104 s, with one slow writer each. Writers may move again from about 12 s after a zone's
  return, which fits but was not traced.
- An earlier build had 14.3 and 69 ms in one such run. The machines vary more than that, so **neither a gain nor a regression is established**.

One more run split the writers four ways, by the [read window's decay](read-window.md) and by Reno or BBR. The twelve writers that a temporary patch switched to BBR
gave no result, so the rest ran at half the load, and their checks failed on the missing logs. With four surviving writers in each half, the decay gave 36 ms during the loss
against 45, and a longest replay of 2.7 s against 5.6. It was kept on that thin evidence, although the replays at full load above are slower with it.
A further run was lost because its machines were released before it ended.
