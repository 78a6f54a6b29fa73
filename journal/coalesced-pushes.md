# Coalesced pushes to standbys

Topic: ownership. Date: 2027-01-10. Result: In one quiet pair of runs, a group's median fell from 7.0 to 4.5 ms, and a member's CPU time from 48.5 to 39.1 us per record.

## Problem

At full size, pushes to standbys were about 8,000 of a node's 14,000 socket writes per second. A member's reader loop took 23 us per record, and nearly every record was a page of its own that woke the callback threads.
A standby needs no record at once. A failover starts a second after the owner's last heartbeat, a takeover reads the rest itself, and an owner truncates 2 s after its snapshot.

## Options

| Option | Assessment |
|---|---|
| [Periodic delivery](periodic-delivery.md) | Not built. It needs a progress round on all voters, and a store read per log, which costs ten times as much as a push |
| Delay the connection's flush | Not built. It saves the writes but no pages, and the group's heartbeats share that connection |
| **The node buffers a subscription's copies** | Chosen. `Subscribe` has one more optional field, which a node of 0.4.0 skips, so it needs no feature level |

`PushCoalescer` keeps the copies that the node has made of a frame's entries, and sends a log's copies as one message. A flush takes the connection's oldest logs, up to about 64 KiB. The delay thus sets the size of a page, but not that of a burst.
Admission (R15) is checked when a record is buffered, so the buffer acts like a slow network. Every other response of the subscription flushes it first, and so does the end of its credit.

The buffers are reserved from the connection buffers. In the first version, a refused reservation sent each push by itself, which would have restored the small writes on a loaded node. It now flushes the oldest logs.

A successor in a planned move replaces its tail by an ordinary one before it reports that it has caught up. That costs a query and a read before the release, and nothing during the pause. A `LogStandby` exists for a planned handover, and is not coalesced.

The review proposed a demand of 2, so that `request(1)` would not wake the reader's loop. That doubles the pages that no budget covers. Instead, a stream that waits only for a push ignores new demand until that push arrives, which serves every tail.

## Measurements

`bench/run-scenario owner-kill --warm-up 28s --duration 17s`, with the kill at second 14, on a 32-core VM with tmpfs: six nodes, nine members and 108,000 records/s. The builds differ in the coalescing and the demand, and had a limit of 256 KiB per connection.

| | Before | After |
|---|---|---|
| p50 and p99 of the logs that kept their owner, ms | 6.97, 15.4 | 4.54, 12.5 |
| The library's CPU time per record, us | 48.5 | 39.1 |
| Of that, the reader loop and the callback threads | 11.9, 15.8 | 5.4, 12.5 |
| The nodes' CPU time per record, us | 45.1 | 42.8 |
| The nodes' loops alone, % of a core | 275 | 298 |
| Until the last log serves, s | 1.20 | 1.04 |
| The pause of the 70 planned moves that followed, p50 and maximum, ms | 56, 133 | 45, 70 |

**This is one pair of three.** In the other two, the host withheld 9 to 16 cores. Three of those runs exceeded their timeout of 100 s, and the fourth, with the change, had a p99 of 24 s. No rolling deploy was measured.
The loops' time rose, probably because a shorter round trip makes the writers flush more often: in the runs below, writers sent more when the median was lower. Each node here has only three connections with pushes, against 34 at full size.

On four cores of a shared machine, with three nodes, three members, 18,000 records/s and no delay between zones, in single runs:

| | Before | Coalescing alone | No standbys |
|---|---|---|---|
| p50 and p99, ms | 1.36, 11.5 | 1.14, 7.2 | 0.90, 5.5 |
| The library's and the nodes' CPU time per record, us | 79, 90 | 60, 82 | 49, 76 |
| The reader loops and the callback threads, % of a core | 31, 36 | 9, 25 | Below 8, 21 |

With both changes, the reader loops made 424 `epoll` calls per second instead of 4,124, and the nodes wrote 7,500 times per second instead of 10,300. The gain of the demand by itself is below that machine's noise.
So is the effect of the constants. The reader loops took 12.1% of a core at 50 ms, 13.1% at 200 ms with 256 KiB per connection, and 11.7% with 2 MiB. They took 8.1% at 500 ms, in a quieter minute. That delay would leave too little margin to the failure timeout.

## What remains

A profile of the reader loop is flat: system calls take 18%, TLS 11%, and the rest is mostly verifying and copying records and dispatching pages. On a node, copying and buffering take 6% of the loop, before TLS and the write.
**The targets of 25 us on the nodes and 35 us on a member are missed here.** The nodes missed theirs without standbys too, at 47 to 49 us in [earlier runs](standby-pacing.md).

Without a group, the reader loop's 10 us per record are probably the workload's ordinary tails. They follow a quarter of the logs over twelve connections, so each pushed record costs about 40 us, and nearly always has its own wake-up, read and TLS record.
That follows from the workload's definition, and was not profiled. Only a delay would lower it.

Not built: a writer still sends its watermark by itself to a voter whose subscribers are all coalesced, if no frame is pending. At 12,000 records/s per writer that should be rare.

## A slow coordinator

The new timing failed one seed of `failoverCompletesWhileTheCoordinatorIsSlow`. Without the change, 5 of 48 other runs at round trips of 850 and 950 ms also exceeded its 30 s.
A query of four round trips and a further 0.5 s counted as an outage. The grace period of 4.3 s then took 21 s, because each of the slow member's ticks counted as one heartbeat interval.
The grace period now counts elapsed time, which left 2 of 96 runs above the limit. With five round trips per query, the slowest took 21 s.
