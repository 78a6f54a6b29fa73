Superseded by [append-frames](append-frames.md).

# One frame for the appends of many logs

## Problem

A message per record cost a node's loop 3.9 us at 200,000 records/s, against a target of 2 us for the whole replica. The profile was
flat ([single-machine-speed.md](single-machine-speed.md)). Decoding a log's name, comparing it, dispatching, and creating, queueing
and encoding a response were about a fifth of the loop. The client's I/O threads spent a third in socket calls, and most of the
rest in cache misses.

## Design

An `AppendBatch` holds up to 64 fixed-width entries for one partition, and one `AppendBatchResponse` acknowledges them. The
question was how an entry names its replica.

| Option | Verdict |
|---|---|
| The node assigns a handle | The three voters' handles differ, so the writer could not encode a frame once |
| A table per connection, indexed by the writer's stream id | With hash placement every connection's table spans all of a client's logs, about 1 MB each for 100,000. It needs cleanup, and a bound against a faulty client |
| **The replica stores the session and stream that last sent it a live append** | 16 B per replica and no cleanup. The entry carries the id's hash, which finds the replica in the existing index. A segment has one writer, so one binding suffices |

A missing binding is answered as a gap, which the writer already repairs with a full append. To avoid that round trip for every log,
it also sends a full append after any reconnect or change of membership.

A separate fast path for entries was planned and dropped. The rules, validation and state objects were 3% of the loop, so each entry is
expanded to the `Append` that it stands for, and R4 stays written once.

## Each change's own gain

`bench/run-summary --workload workloads/small-records.yaml --rate 400000 --warm-up 8s --duration 13s`, 40,000 logs, on 14 cores of a
shared VM with the data in memory. Values are percent of one core, for two runs in opposite order; each row includes those above it.

| Change | Three node loops | Client I/O threads |
|---|---|---|
| 452ba03 (one run) | 266 | 173 |
| Batches | 222, 227 | 164, 159 |
| Journal integers written straight to an array; a log's fanout selected at every eighth chunk | 206, 218 | 160, 158 |
| Truncations started in groups | 197, 197 | 147, 144 |
| Client prefetches its logs' state, and copies the id's hash and epoch | 194, 196 | 127, 132 |

With 1 KB records at 200,000/s, batches alone took the loops from 235-239 to 207-211, and left the client unchanged.

- **Integers.** `Wire.writeVarLong` sees five buffer classes, so each byte or pair cost two virtual calls: 10% of the loop.
  Fixed-width journal entries would have added 19 B per record, 14% for small ones.
- **Integers and fanout, each by itself.** Removed one at a time from `StorageBenchmark short` (400,000 records/s, data in memory, five alternating
  runs on a shared VM), the median loop time per record rose from 1,159 ns (1,082-1,170) to 1,185 (1,122-1,194) without the array writes and to 1,178
  (1,125-1,196) without the rarer selection. The ranges overlap. That benchmark has one buffer class and no network code to evict the extents, so it
  lacks both causes; how the node's 5% divides between the two remains unknown.
- **Truncations.** 4,000 a second are 2% of the requests, but each flushed the control connections twice, which made as many socket
  writes as all appends. The first version deferred the whole change, so a `deleteLog` that followed could overtake a truncation and
  fail it; now only the send is deferred.
- **Prefetching.** One short loop that walks each log's whole chain is enough for the CPU to overlap the chains.

## Wrong guesses and costs

- **The gain was expected to be 2x; it is 1.2x for batches and 1.36x in all.** A loop that has spare time wakes more often, and
  system calls take part of what was saved. At saturation more remains: offered 1,600,000 records/s of 100 B, three nodes now
  acknowledge 1,178,000; offered 800,000, 58fe92c acknowledged 684,000. Both hosts were contended.
- **Hash placement got slower.** Consecutive logs rarely share a partition, so every batch had one entry, and lost the prefetch across
  frames. At 100,000 records/s the loops used 186-196 before, 193-204 with batches, and 158-165 once the writer used full appends
  wherever routes alternate (the other changes included).
- **The simulator's check of R4 was vacuous for batched acknowledgements**, which carry no promise. An independent review found
  that by mutation; see [mutation-check.md](mutation-check.md).
- Single appends, 1 MiB records and mass takeovers did not change (one run each on an idle VM). One hot log went from 53,700 to
  47,300 records/s in that comparison, but reached 58,000 and 66,100 in later runs.

## Costs of later changes to the writer

`AppendBenchmark 40000 400000 8 500`, five alternating runs on a shared VM; median and range in us per record.

| Variant | I/O thread | Application thread |
|---|---|---|
| One `SegmentAppender` of 501 lines | 1.39 (1.32-1.70) | 0.88 (0.70-1.03) |
| Split into it, `SegmentStream` and `Retransmitter`, both prefetched | 1.41 (1.17-1.78) | 0.80 (0.66-1.02) |
| The same without the [fairness rule](fairness.md)'s pending bytes per log | 1.35 (1.22-1.73) | 0.78 (0.66-1.01) |

Neither cost is visible above the noise. Seeds 0-999 produce the same 27,912,106 events before and after the split. `WriterHandle` and
`AppendQueue` each keep a total of accepted bytes on purpose: one shared total would make the application's thread write the loop's cache line
for every record.

## Old and new code, alternately

The standard benchmark on an idle 32-vCPU VM, four runs each. The collapses end because of
[disk-footprint.md](disk-footprint.md), not because of this entry.

| Commit | Worst 10 s p99, ms | Node CPU, us | Client CPU, us |
|---|---|---|---|
| 452ba03 | 6.6, 1,950, 2,392, appends refused | 16.4-17.6 | 12.0-14.5 |
| 4b7cbfd | 3.7, 4.2, 4.3, 4.8 | 13.7-13.9 | 10.0-10.8 |

With 400,000 logs at 100,000 records/s, three runs each: 11.7, 12.7 and 36.6 ms before, and 10.3, 10.4 and 10.6 ms after.

Runs of 753e03b that failed, with 1 KB records and a retention of 1 s: three nodes at 400,000 records/s (loops saturated; a lagging node's
repair then adds 1.3 cores of reads), six at 600,000 (350 ms), and nine at 700,000 and 800,000 while the host withheld 130 to 260 CPU seconds.
Six nodes had 7.7 ms at 400,000 and 7.2 ms at 500,000.

The disk's limit had also been unfair to BookKeeper, whose runs wrote more than 12 GB. In shorter runs it carries 100,000 records/s within
7.5 ms, not 75,000.

## What limits it now

With 100 B records at 400,000/s, before the last three changes: system calls 25% of the loop, cache misses on the replica and its
index 20%, checksums 5%. With 1 KB records one loop saturates between 300,000 and 400,000 records/s: the kernel's copy, the page
copy and three checksum passes add about 0.7 us. A truncation costs each node about 10 us, 40% of it for the exchange of quiet
replicas. Beyond that rate a machine needs more nodes; a loop per group of partitions within one process was not built, because
the customer's nodes carry 100,000 records/s each.
