Superseded in part by [node-deletions](node-deletions.md) and [client-thread-count](client-thread-count.md): the prefetching is deleted, and a thread starts per 1,000 writers.

# Speed on one machine

## Problem

Three nodes and one writer process did not sustain 200,000 records/s on 40,000 logs. `bench/run-summary`, which prints each
thread's CPU use, showed the client's only I/O thread at 97 to 99%. With that fixed, the node loops were the limit.

Figures are from an idle 32-vCPU VM at 200,000 records/s for 10 to 14 s, one run per value. "p99" is the worst window's, in
ms. "CPU" is us per record on all three nodes. Identical runs differ by 10x in p99 near saturation, so only the collector's
effect on latency is established.

## Kept

**Client I/O threads on demand.** A further thread is used per 2,000 writers, up to four, so a process with few logs keeps
one connection set and large writes. Acknowledged records went from 100,000-199,000/s to 200,000/s, together with a second
generator thread. It costs CPU: 12.0 us per record in the client with four threads, 9.1 us with two.

**G1 on nodes**, which reverses [jvm-settings.md](jvm-settings.md). ZGC gets neither huge pages nor compressed pointers
here. The rows include runs with the other options of this page.

| Nodes | Writer | p99 of each run | CPU |
|---|---|---|---|
| ZGC | ZGC | 28.5, 68, 152, 222, 436, 1,278, 2,441, 9,306 | 18.9-26.0 |
| Generational Shenandoah | The same | 1,868 | 26.0 |
| G1, pre-touched | G1 | 6.7, 7.2, 7.6, 8.0 | 15.6-18.0 |
| **G1, pre-touched** | **ZGC** | 6.5, 7.6, 9.9, 15.6 | 16.5-18.6 |

The price is a pause of 6 to 15 ms every 2.4 s at this rate, and up to 38 ms just after 40,000 logs are opened. The quorum
hides it unless a zone is down or two nodes pause together. The writer keeps ZGC, because G1 delayed its generator by up to
11 ms and nothing hides that; the runs above do not show that this choice is better. A collection for metaspace (15 to
29 ms) is avoided by a larger initial size.

**Prefetching replicas.** About 30% of a node's loop was dependent cache misses: hash slot, replica, log, state, extent
array. The transport now decodes up to 64 frames first, and `ReplicaPrefetcher` reads each link of the chain for all of
them. The three loops went from 246% to 227-230% of a core, and CPU from 18.6 to 16.5-17.4 us.

**Two causes of self-sustaining overload.** Collapsed runs had busy bulk-read threads: a node that lagged had skipped
records and was being repaired. Such a node recounted a replica's missing records on every append, in time proportional to
its extents (10% of its loop); a contiguous append now skips that. And backfill now runs one copy at a time while the
loop's timers are 2 ms late. Neither was measured alone, and overload still sustains itself at 300,000 records/s.

## Rejected

| Option | Result |
|---|---|
| The journal's page buffer in huge pages (`madvise` through the foreign function API) | CPU 17.4 with it and 16.5 without. No gain that justifies native calls |
| Journal batches wait for 256 KiB instead of 40 KiB, at most 1 ms | CPU 17.6 to 15.6, p50 2.27 to 2.48 ms. One log's window of 64 records never reaches that size, so it would wait on every round |
| No uncommon traps (`PerMethodTrapLimit=0`), against recompilation under faults | Loops 259% instead of 227%. At 300,000 records/s, p99 6,062 instead of 36 |
| Lower C2 thresholds | Better first seconds with ZGC (12 instead of 438 ms); no recovery of the loss in the previous row (p99 403). Not tested alone with G1 |

## Limits

- **The disk.** At 250,000 records/s it took 830 MB/s at 0.2 ms per write for about 18 s, then 490 MB/s at 5 ms. A 10 s
  run reached 373,000 records/s. One run at 200,000 records/s collapsed after 10 s with the loops only 65% busy, which fits
  the same cause, but the disk was not sampled in it.
- **The node loop.** At 120,000 records/s, before prefetching: appends 36%, system calls and wake-ups 24%, commit notices
  8%, anti-entropy about 9%, decoding 6%. It allocates about 1 KB per record.
- **The client.** At that rate, `send` and `epoll` were 43% of its I/O threads. Encoding and copying were about 10%, so pooled
  payload buffers, which were expected to matter most, were not built.
- **An unexplained spike.** Many runs have one second with a p99 of 8 to 28 ms, about 9 s after the load starts. It matches
  no class loading and, in the one run examined, no simultaneous pauses. All nodes checkpoint at the same byte count, so
  random jitter there is the next thing to try.

[warm-up-latency.md](warm-up-latency.md), [garbage-collection.md](garbage-collection.md) and [overload.md](overload.md)
continue this entry: they explain the spike and the collapses, and move the writer to G1.

## Distance from the roofline

The target is 2 us per record and replica. The transport alone costs 0.6 us with full batches, and five dependent cache misses
0.8 us if they do not overlap. A node's loop takes 3.9 us at 200,000 records/s and 2.8 us with 100 B records at 267,000, and its
journal thread 1.0 us. So one node ends near 300,000 records/s. The loop's own time with 100 B records:

| Part | Share |
|---|---|
| System calls and wake-ups | 15% |
| Finding and prefetching the replica | 15% |
| Varints, about 30 per record, through bounds-checked buffer calls | 13% |
| Checksums | 6% |
| Releasing responses after a group commit | 6% |
| Folding the index | 4% |
| More than 50 other methods | Below 2% each |

No single change can close a gap of 2.5x. The next design to try replaces the message per record with one frame per flush, whose
fixed-width entries name a replica by a connection-local index and are acknowledged together. It would remove the name lookup,
most varints, two of three checksums and the response objects. It changes the wire format, the journal entries and the
simulator's message checks; [append-batches.md](append-batches.md) has the result.

## Idle takeovers

A takeover and its first append are six round trips, five with a disk write, so the median is six times a single append's. On three
8-vCPU VMs the p99 was 5.8, 9.9 and 15.4 ms, in the order of their steal time. A warm-up of 40 s instead of 10 s gave 6.1 ms on the
first, so compilation is not the cause there. Two ways to save a round trip were examined and not built:

- **A seal that asks for the next epoch**, in place of the probe, is not idempotent. A delayed copy would fence a later owner.
- **Sending the directory entry together with the marker** is unsafe. If the opener dies with its entry on a minority and no marker,
  a second opener can commit a longer tail, a reader can return it, and a third opener can then adopt the first entry.

Further attempts on an idle 32-vCPU VM, one run each of `workloads/idle-takeover.yaml`, through the first append. The switches are in
commit bb8b6b4.

| Variant | p50, ms | p99, ms |
|---|---|---|
| Defaults | 4.5 | 10.9 |
| Control traffic not paced | 3.9 | 9.9 |
| Loops spin for 0.5 ms before they block (twice the CPU) | 5.0 | 9.3 |
| Both | 5.2 | 10.0 |
| First-tier compiler only | 5.3 | 8.1 |
| Compile thresholds at a tenth | 3.7 | 9.9 |
| 40 s of warm-up | 4.9 | 10.3 |
| Data in memory instead of on the disk | 2.9 | 6.2 |

None was kept: the differences between the first seven rows are within the range of repeated runs. The guess that wake-ups dominate
was wrong. Five synced writes on an idle disk take 1.6 ms, and each round trip 0.45 ms even without sleeping. Sealing the segment
in parallel with the directory would save one more of the six. It lets an opener that loses the directory fence the segment, changes
R15's proof of the era, and by these figures would still miss 5 ms, so it was not built.
