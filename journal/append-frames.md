# The frame as the node's unit of work

## Problem

Three nodes took 10 to 12 us per record, and a loop saturated near 350,000 records/s. Batching ended at the socket: each entry became
a request, several state objects, a full state entry in the journal and an acknowledgement entry. A bare prototype took 2.4 us. The
targets were 5 us and 800,000 records/s. **Both are missed**; see "Results".

## Design

[docs/protocol.md](../docs/internals/protocol.md#append-frames) has the messages.

| Decision | Alternative | Reason |
|---|---|---|
| Acknowledgements and watermarks per stream (writer and partition) | Per connection | Member id and generation belong to a partition, and a frame may take a second connection |
| Both are ranges that restart | One cumulative number, with exceptions sent once | A lost exception would turn a refusal into an acknowledgement |
| Slots are never reused | Reuse after an unbind | After a lost rebinding, a commit entry would reach the slot's earlier segment |
| Records are contiguous, and entries follow them | A header before each record | One copy into the journal, and chunks keep their encoding |
| A short journal entry per chunk | Deriving state from the frame in the data area | A damaged payload would lose state, not only a record |
| The node verifies record checksums; the frame's omits records | Only the frame's checksum | One faulty writer could store an acknowledged record that no zone can read |
| The batch's data checksum stays, so there are two passes, not one | Detecting a torn write by record checksums | Replay does not know a log's id before its snapshot. From the cache, the pass takes 28 ns per KB |
| Hot state and 8 pending chunks in a dense row (`LiveRow`) | Fields of the log's object, prefetched (c7586e5) | Fewer misses per entry; the gain was small |

## Safety

The live path takes an entry only if the partition is served, the tombstone generation is admitted, the store is not full, the
records are intact, promise = position's epoch = creating epoch, and the entry starts at the position's end. Every other entry is
expanded to its `Append` or `Commit` and takes the unchanged rules.

- **R1.** An acknowledgement waits for the store's write offset after its frame, also for a duplicate. A later one replaces it only
  once that is durable too. Other responses wait for the log's last write offset, which includes its pending chunks.
- **R4.** Under the conditions above, `applyAppend` only raises the position's end and the commit position, and so does the live
  path. Every other state change first takes over the row's chunks and then rewrites the row, so a seal closes it in the same call.
- **R5.** An accepted entry leaves the replica at or beyond its end while promised to its epoch, which is an acknowledgement of that
  end. A range contains only frames that this process executed without a refusal, besides the listed ones of its last frame. A
  watermark is one `Commit` per entry. It is clipped to the position, and ignored by a sealed replica; a prefix of a committed
  position is committed, and ignoring is a lost message. A handle includes its row's reuse count, so it cannot reach another log.
- **R6.** Each entry still carries its commit position. One beyond the replica's position fails the live test and skips by the
  general rule. The journal entry records the commit position, so the tail stays bounded after a restart.
- **R17.** An acknowledgement has the member id and generation at which its frames were executed, and a change of either restarts the range.
- **R15.** A binding creates a replica only if an append would be admitted, and leaves the state of an append with a gap.

## Mutation check

The oracle expands each frame, watermark and acknowledgement, and compares each live transition with `applyAppend`. Each mutation ran
alone on d7322b8, with at most 600 seeds.

| Mutation | First failing seed | Caught by |
|---|---|---|
| Acknowledgement before the fsync; range spans a missing frame; a status ignores pending chunks | 0; 0; 0 | `DURABLE_RESPONSE` |
| Range spans a refusal; refusals omitted; live path ignores the promise | 0; 0; 0 | `PROMISE` |
| Watermark's start ignored; its end inclusive; live path ignores admission | 0; 0; 28 | `QUORUM_COMMIT` |
| An entry commits its predecessors | 0 | `REPLICA_STATE` |
| Live path accepts a gap; a state change leaves chunks pending | 0; 0 | `NO_UNEXPECTED_ERROR` |
| Replay ignores the short entry | 0 | `STORE_RECOVERY` |
| A binding ignores admission | 116 | `TOMBSTONE` |
| A stale generation is reported; range spans a membership change; live path ignores a full store | **None** | `FrameServiceTest` |

## Results

Single runs: three nodes, 40,000 skewed logs, 1 KB, verified. CPU is us per record on all nodes; p99 is the worst 10 s, in ms.

`bench/run-scenario NAME`, e630943 unless stated. `cpu` keeps records for 3-13 s and `peak` for 1-3 s.

| Machine | Scenario | 5cb4566 | Now |
|---|---|---|---|
| Idle, 32 cores, 12 s | `cpu` | CPU 11.2, p99 3.8; loops 207% and journal threads 59% | CPU 13.3, **p99 598**, 2,726 appends refused; loops 162%, journal threads 34%, cache growth 69% |
| | `peak --rate 350000` | CPU 13.8, p99 2,056 | CPU 9.8, p99 7.4; loops 236% |
| | `peak --rate 500000`; 800,000 (as of 322cd8a) | | Saturated at 432,000/s; collapsed to 307,000/s |
| | `peak --nodes-per-zone 3 --processes 3`, in place of three loops per node | | 800,000/s, CPU 11.6, p99 39 |
| | `peak-tls --rate 280000` | | CPU 11.5, p99 7.0 |
| | `many-logs --rate 250000` (as of 322cd8a) | | Saturated: loops 291%, p99 10-76 in most seconds, then a disk stall |
| 8-vCPU VMs | `cpu --warm-up 30s`, two hosts | CPU 10.2, 10.2 and 14.1, with other warm-ups | CPU 7.4 and 10.5, p99 3.3 and 7.2 |
| | `cpu --rate 150000`, while the cache grows | CPU 14-18, p99 4.5-11 | CPU 19-22, p99 5.6-24; before the limit on growth and the deoptimization fixes 26-4,620 |
| | `hot-log`, three runs | 54,000-58,000/s, p99 2.0-2.4, CPU 22-27 | 51,000-61,000/s, p99 2.5-3.6, CPU 42-49 |
| | `single-append`, p50 (b04f71d) | 0.82 | 0.66 |
| | `large-records`, p50 and p99 (b04f71d) | 7.4, 20 | 7.4, 20, at three times the CPU |
| | `tailing --rate 50000 --logs 10000`, delivery p99 (b04f71d) | 11.6 | 5.6 |

All four runs of `cpu` on 32 cores had a disk stall about 19 s into the load, and the one run of 5cb4566 had none. The cause is not
established; it resembles the slowdown with blocks in use in [disk-footprint.md](disk-footprint.md).

### Deoptimization

`zone-pause` with `-Xlog:deoptimization=debug` first showed traps in the per-record loops on every node: the first entry above one
chunk after a stall and, on two nodes, the first archive extent in a fold. The warm-up now sends large entries, the fold has no branch on the
stream, and the loops are not inlined. One further run showed none in them. Per-frame methods still trap: `FrameAcknowledger` at a new
generation and `JournalWriter.finishWrites`; the first run also showed the session's and the loop's.

### Steps

`bench/run-scenario cpu` at 250,000 records/s. The VMs have 8 vCPUs on shared hosts, and run the writer too.

| Step | Result |
|---|---|
| Frames, with state in objects | One VM: 10.2 us before, 9.6 after |
| Commits at least 6 us per write apart, at most 1 ms | Four VMs: 9.6, 11.1, 9.8, 9.6 us without; 9.2, 11.1, 9.3, 9.6 with. Journal threads 45-56% to 40-49% of a core. p50 changed by +0.8, +0.6, 0 and -0.9 ms. It replaces the rule that waited for 40 KiB |
| The same with at most 2 ms | 9.0 us, p50 another 0.7 ms higher. Rejected |
| Dense rows | Lookup, prefetch, indexing and watermark went from 28% to 20% of the loop, but scans of all logs now pay 3% for pending chunks. No gain was visible in total CPU: 12.1 us before and 12.9 after on 32 cores, both with a disk stall |
| Checksum at the copy; one background slice per iteration | Not measured alone |
| Huge pages for the cache | First touch takes 2.4-3.8 s per GiB against 0.6-4.1. Rejected |
| Cache growth | Its first touch took up to 1.1 cores on three nodes, and 9% of a loop that had to allocate. The loop now reuses the oldest page instead, and the allocating thread uses at most a quarter of a core. On such hosts the cache therefore grows by only about 60 MB/s |

### Where a loop's 2.6 us go

| Part | Share |
|---|---|
| Receiving, sending, waking and submitting writes, with the batch checksum | 26% |
| Journal entries, index roots and folds | 18% |
| Checkpoints and the scans of the sorter and reclaimer | 12% |
| Record checksums and the copy | 11% |
| Slots, rows, digests and the watermark | 11% |
| Truncation, digest exchange and the rest | 22% |

The wrong guess was that objects and messages per record were the cost. On these machines each first access to a cache line costs
about 100 ns even in an 80 KB table, and a checksum of 1 KB costs 200 ns in place against 55 ns in a microbenchmark. The journal
thread adds 0.5 us.

Not built: folding, checkpoints and truncation off the loop; several loops in one node; receiving into the journal's pages; a second
journal write in flight, which would end the rule that a header proves all earlier batches complete. Overload still sustains
itself: refused entries and retransmissions took a quarter of a saturated loop.
