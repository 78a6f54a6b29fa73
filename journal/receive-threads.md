Superseded by [node-deletions](node-deletions.md).

# Receive threads

## Problem

Socket reads, record checksums and the copy into the journal were a quarter of a saturated loop ([append-loop.md](append-loop.md)), and
decryption adds to that. None of them needs a replica's state.

## Design

Above 350 MB/s, append connections move to receive threads, and stay there. Such a thread reads, decrypts, and computes each record's
checksum and one over all records of the frame. The loop compares the former with the logs' identities, reserves the journal range, and
combines the latter into the batch's checksum. The receive thread then copies the bytes, while the previous batch is being written.

## Safety

- A connection's messages keep their order, also across the move. Different connections never had one.
- The journal thread completes all copies below the end of a write before it starts that write, so R1 is unchanged. A read of bytes that are not
  durable completes them too. Neither waits for a receive thread to become free.
- A page is reused only once it is durable, and by then its copies are complete.
- A frame of which any record is refused or expanded is copied by the loop.

The simulator has no receive threads. `OffloadedConnectionTest`, `PendingCopiesTest`, `CombinedCrcTest` and `FrameWriterTest` cover them.
One node that was killed at 420,000 records/s restarted without reporting damage, and the final check of all logs passed.

## Options

`bench/run-scenario peak --duration 10s` on idle 32-vCPU VMs, one run per figure. The first VM was overloaded in every row.

| Variant | `--rate 650000`: acknowledged/s | Second VM, `--rate 450000`: us per record; loops, % of a core; p99, ms |
|---|---|---|
| No receive threads | 514,000 | 6.5; 228; 4.4 |
| They read and checksum, and the loop copies (96224cc0) | 581,000 | |
| **They also copy** | 642,000 | 10.0; 204; 4.8 |

**They raise the saturation rate by a quarter, but below it they cost half as much CPU again and gain no latency.** Each frame, copy and
acknowledgement wakes a thread. The second column's runs had no deferred reads.

| Other option | Result |
|---|---|
| The journal thread copies and checksums (94454625) | That took half of the thread's time, 0.4 ms per MB, before each write. At 800,000 offered records/s on shared cores, the journal threads took 77% of a core, against 45% |
| Netty's adaptive allocator for receive buffers, because the pooled one zeroes new chunks for 1-2% of these threads' time | No gain shown, so dropped. The first column's runs used it; the one run without it reached 648,000/s and was the only one whose p99 stayed below a second, at 177 ms |
| One receive thread instead of two | `--rate 600000` on shared cores: 7.7 instead of 8.2 us per record, but a p99 of 15.6 instead of 10.8 ms, with a slower disk. Not adopted |
| Several append loops | Not built |
