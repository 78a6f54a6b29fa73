# Garbage collection in nodes and writers

## Problem

A node paused for 6 to 15 ms every 2.4 s at 200,000 records/s. Nodes with equal load pause within 100 ms of each other, and
during a zone outage the quorum hides no pause at all. In the writer, the p99 rose every third second.

An allocation profile showed 980 B of garbage per record in a node, with no site above 13%, and 1,830 B in the writer, 54% of
it the payload's copy and 8% positions in `computeCommit`. A pause's length follows the survivors, not the garbage: G1's phase
log showed 38,000 cards scanned and 15 MB copied, with 40,000 active logs.

## Nodes

Pauses in ms on 8-vCPU VMs with three nodes and 40,000 logs. The first ones after the logs are opened take 30 to 70 ms in
every row but the last two.

| Change | Later pauses | Verdict |
|---|---|---|
| None; 100,000 records/s | 9.0, 15.2, 20.0 on three VMs | |
| Protocol state in fields, instead of one retained object per append | 7.9, 9.7, 20.9 on the same VMs | Kept, but far less than expected |
| Also tenuring threshold 0; 80,000 records/s | 7-22 | Kept; see [warm-up-latency.md](warm-up-latency.md) |
| Eden of 128 MiB | 5-12, four times as often | Rejected. The collector's overhead made G1 grow the heap, and pre-touching that took 240-270 ms inside a pause |
| Adaptive eden with a 5 ms goal | 6-14, six times as often; the longest 15-44 | Rejected: more time paused in total |

The wrong guess was that the state objects were most of the survivors. In runs this short the index arrays of 40,000 logs are
still growing, and each new array survives. With the 3,300 active logs that a node has in the 36-node cluster, the median pause
is 3.7 ms and the longest in a minute 13 ms.

## Writers

Payload arrays are pooled in four size classes per power of two, up to 16 KiB. A slab with one reference count was not built:
one stalled log would pin whole slabs, and the memory limit would no longer hold.

The generator then moved from ZGC to G1, which reverses [jvm-settings.md](jvm-settings.md). On an idle 32-vCPU VM at 200,000
records/s, over the 17 seconds before the disk or the first compaction interfered:

| Writer | p99 of the worst three seconds, ms | Client CPU per record |
|---|---|---|
| ZGC, 512 MiB, a young collection every 3 s (three runs) | 12-19, 9-22, 10-15; mostly in a second with a collection | 13.2-14.2 us |
| ZGC, 2 GiB, no interval | 10-34 | 14.4 us |
| G1, eden of 768 MiB | 4.9-5.7 | 12.4 us |
| **G1 with the nodes' options** (five runs on another such VM) | 5-7, 7-10, 7-19, 9-41, 21-24; no period | 12.6-13.8 us |

ZGC does not pause, but after each change of phase the first access to every field takes a slow path, and a loop that visits
40,000 logs falls behind. G1 pauses for 8 to 12 ms, too rarely to reach the p99 by itself. The last row shows
that other spikes remain; what is established is that the periodic ones are gone.
