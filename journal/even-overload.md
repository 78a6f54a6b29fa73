# Overload that degrades evenly

Topic: capacity. Date: 2027-01-10. Result: The collapse under CPU overload was starved compaction. It now has priority, and appends wait for it. A busy disk is no longer taken for a faulty one.

## Problem

A tester (a model) offered four times the capacity. With disks or links as the limit, goodput held, but healthy nodes were replaced and takeovers timed out. With CPU time as the limit, goodput fell to 20%.

## Reproducing it

Six nodes ran on one or two pinned cores of a busy machine, with data on tmpfs. Each figure in this section and the next is one run.

*Wrong set-ups.* With 1 GiB per node on one core nothing collapsed, because the nodes never came near full. With the optimizing compiler, the six JVMs spent 40% of two cores compiling, even after a minute.
With 256 or 512 MiB, two cores and only the first compiler, 150,000 records/s fell to under 10,000 within 10 s, and stayed far below the capacity after the overload had ended.

## The causes

1. **Reclamation was starved.** It shared the lowest scheduling weight, and one queue, with repair and anti-entropy. A checkpoint of 540 KB took 5 s instead of 80 ms, and a pass that moved 1 MB took 6 s.
   One node was full with 3% live data.
2. **A pass freed a twelfth of the capacity at most**, although 70% was garbage in files that were nearly empty.
3. **A full node refused.** Writers retried and moved, the controller moved half of all partitions, and the joins took the CPU time that compaction lacked. That sustained the collapse.
4. **Control connections were read one per iteration.** With iterations of 50 ms and a dozen connections, each request of a takeover waited longer than its timeout of 400 ms.
5. **The controller planned on its loop**, and was declared down for that. That was [fixed separately](control-tasks.md).

| Cumulative change | Worst second, records/s | Marked full or down | Slowest takeover |
|---|---|---|---|
| None | 3,000 | 8 | 8.6 s |
| Reclamation has the weight of appends while space is short, and a pass takes all sparse files | 51,000 | 3 | 8.3 s |
| Iterations over 15 ms resume more control connections | 52,000 and 39,000 | 3 and 4 | 4.4 and 7.6 s |
| Appends wait up to 2 s for reclamation; the controller plans off its loop | 60,000 | 0 | 3.6 s |

The rows' offered loads were 250,000 to 300,000 records/s, and the later ones had twice the heap. The two changes of a row were not measured separately.
The share for control reads is the one that [lost earlier](iteration-shares.md) for its effect on the p99. It now starts only where an iteration alone exceeds the latency target.

*Wrong guess:* writers move because the third voter lags. Ignoring lags while commits are slow did not reduce the moves, and was reverted (b333261c has it). A trace showed that most were balancing moves of nodes that were half full.

*A mistake:* appends first waited whenever the live data was below the limit. A nearly full node then waited for garbage that it did not have, the uncommitted tails grew meanwhile, and their recovery used up the reserve. `FullMajorityScenarioTest` caught that.

## Saturated disks

At 25 MB/s, a group commit of 4 MiB takes 160 ms. When the backlog drained unevenly, the controller compared that with the idle nodes' median and replaced five healthy nodes.

| Option | Assessment |
|---|---|
| Compare only with equally loaded nodes | Used for lags with a fast disk. For disks it fails if one node is the hottest |
| Divide the latency by the size | A disk with 50 ms per write also has large commits, and the same rate as its peers |
| Compare with the disk's own best rate | A disk that was busy with small commits has shown no higher rate than its load |
| Smaller commits | Needs the fixed latency too, or a slow disk's throughput collapses |
| **Drain the journal and time an empty commit** | Only a saturated disk finishes it quickly. A stalled or slow one gives no such result, so its detection is not delayed |

The probe runs only after 100 ms of slow, large commits. It costs about 7% of the throughput in the first seconds on a disk with 100 ms per write, so later ones are 50 of their durations apart.
A saturated disk that writes less than half of the fastest node's rate still counts as faulty.

## Result

`bench/run-scenario overload` offers four times the capacity for 20 s, and half of it before and afterwards. Each row is one run on a busy machine; none ran on an idle one.
The capacity is measured with short queues, so larger batches can exceed it.

| Limit | Goodput | Nodes marked | Slowest takeover | Normal latency after |
|---|---|---|---|---|
| CPU, before, at 2.5 to 3 times | 74% | 10 | 8.6 s | |
| CPU, at 2.5 to 3 times | 117% | 0 | 3.6 s | 19 s |
| CPU | 99% | 0 | 6.5 s | Over 30 s |
| CPU, again | 96% | 0 | 11.1 s | Over 45 s |
| Disk, before the probe | 105% | 5 | 1.5 s | 28 s |
| Disk | 98% | 0 | 1.4 s | 26 s |
| Network, before all changes | 114% | 0 | 0.13 s | 19 s |

**Open:** after four times the CPU's capacity, the backlog drains too slowly. Goodput then was mostly 50% to 80% of the capacity, and 22% in one second, although appends were queued.
The machine's other work may explain that, or a backlog on few nodes. Repeat it on an idle machine, with `--recovery-seconds 90`.
