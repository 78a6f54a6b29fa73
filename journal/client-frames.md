Superseded in part by [one-replication-path](one-replication-path.md): records are no longer detached from their frames.

# Frames in the client

## Problem

The client copied a payload five times, checksummed it twice, allocated a queue node for it, and handled three acknowledgements
and up to three commit notices for it. Takeovers ran the same methods as live appends, and invalidated their compiled code.

## Design

The caller checksums its array and copies it into the open frame of its partition's stream, under the log's lock and then the
frame builder's. The loop adds the entry table and gives the one buffer to all connections. Each frame in flight has a bit per
zone, and the oldest frame commits when a quorum of bits is set. Per record the loop stores two positions and calls the callback.

| Question | Chosen | Not built, and why |
|---|---|---|
| Reserving space | A lock | A lock-free reservation still cannot send a frame while a preempted caller copies into it |
| Buffer | One per frame, 16-256 KiB by the size of recent flushes, allocated and released by the loop | A ring is pinned by its oldest record. Allocating in the caller leaves allocator state in the application's threads |
| A refusal, a lost frame, 100-150 ms without a commit, a new member | **Detach** every frame: copy its records to their logs, which then count acknowledgements and retransmit as before | Detaching one log needs per-log links through the frames, written for every record. A record is detached at most once, so the worst case is about the old cost |
| A stalled node | Its connection copies a frame that fills less than half of its buffer | Retaining them all could hold 256 times the queued bytes |
| Large records | A log above 256 KiB in flight moves to a second stream and connection, once nothing is in flight | Fragments on one connection need reassembly in the node, and still queue in the socket |
| Binding slots | Just before the first frame that uses one | Binding at the open creates replicas of dormant logs, and resends every log after a reconnect |

A record that cannot be sent at once, and every record of a bulk log, is copied to the heap first. So are those of a loop's
streams beyond the sixteenth: hash placement has up to 1,024, and empty frames for each would take 64 MiB. Hash placement was not
measured.

## Safety

- **R5.** An acknowledgement of a frame is one of each entry's end, which implies the log's earlier records. A frame's commit
  therefore also commits the log's detached records. A frame with a refusal sets no bit, and the watermark restarts after
  detached frames.
- **R17.** A zone's bits belong to one member id, at the highest generation that it has reported, and are cleared when the id
  changes. They count only while the membership accepts that pair.
- **R12.** A record counts as sent once it is in a frame, so it is rejected only through R13.
- **Out of memory.** The lists of frames and records are linked without allocation, and a cursor in the frame says which records
  have left it. Ending a failed client allocates one small node for each record in flight, and no payload.

| Mutation | Detected by |
|---|---|
| A frame with refusals counts as acknowledged | 21 of 60 seeds |
| An acknowledgement covers the frames below its start | 20 of 245 seeds |
| The watermark includes detached frames | 22 of 23 seeds |
| A refused entry of a detached frame counts | 20 of 37 seeds |
| Bits survive a change of member | None of 600 seeds; a test in `AppendPathTest` was added and fails |
| Bits count whatever the membership says | None of 600 seeds; `PuffinClientTest` has that case, but was not run with the mutation |

The oracle checked every frame of each cumulative range, and scenario tests that had taken seconds did not end in four minutes.
It now remembers which frames it has checked.

## Measurements

Single runs on shared 8-vCPU VMs that also ran the three nodes, with `bench/run-scenario`. The nodes changed between the rows too.

| `cpu --rate 150000`, 40,000 logs | I/O threads, cores | Generator thread with `appendRecord`, cores | Process, us per record |
|---|---|---|---|
| 5cb4566 | 0.94 | 0.52 | 10.2 |
| Flushing on acknowledgements (8b6a470) | 0.98 | 0.52 | 10.3 |
| Frames (514f50f) | 0.69, 0.65, 0.56 | 0.63, 0.57, 0.53 | 8.9, 8.7, 8.1 |

In the last two of those three runs the nodes stalled for seconds, which enlarged the batches.

| 30,000 records/s on 3,000 logs, beside | p50; p99, ms | Client queue; socket at p99, ms |
|---|---|---|
| Nothing, and no tails | 1.27; 4.1 | 0.8; 0.1 |
| One log at 100 MiB/s | 1.37; 3.8 | 0.8; 0.1 |
| 2 MiB records at 50 MiB/s | 1.29; 6.1 | 1.3; 0.2 |

With 1 MiB records at 200/s, p50 and p99 were 5.9 and 13.8, then 5.2 and 12.8 ms; for 5cb4566, 6.0 and 13.2, then 5.6 and 11.5 ms.

**The target of 2.5 us per record was missed.** A profile at 250,000 records/s on a busy 32-vCPU machine, with four I/O threads and
13,000 truncations a second, three times the default, gave 5.5 us:

| Part | us per record |
|---|---|
| Socket writes; the kernel's copy is 0.2 | 1.6 |
| The append call: probably mostly cache misses, since the copy and checksum are 0.1 | 1.2 |
| Sleeping and waking | 0.8 |
| Truncation | 0.6 |
| Commits, with the generator's callback | 0.3 |
| Encoding frames | 0.2 |

Half is now a cost per flush. Fewer I/O threads would share it among more records: one instead of two used 0.55 instead of 0.65
cores at 150,000 records/s. The default was kept, because a thread also selects one node per zone. Merging the handle and the two
queues of a log into one object is untried.

## Direct memory

The limit on frames in flight was per stream, and hash placement has up to 1,024 streams on a loop. With 2,000 logs, 10-byte records
and nodes that acknowledged nothing, `DirectMemoryTest` measured 62.5 MiB of buffers with a budget of 8 MiB. The loop now counts each
frame's capacity when it is allocated, and logs wait in their backlogs while the total exceeds its share of the budget. With a budget
of 4 MiB the test measures 4.8 MiB, including the buffers of connections and stub nodes; the smaller first frames are part of that gain.

Counting at the flush instead would let one flush allocate a frame on every stream. Empty frames are supplied only below half of
the limit, because no acknowledgement would release them. The connections' send queues keep their own limit of 8 MiB each.

## Deoptimization

A writer's log of uncommon traps during a killed zone with takeovers showed two in methods that run once per frame, and none that
the fault caused in those that run per record. It also showed one every nine seconds without any fault: the memory budget
refreshed a cached total once per 256 MiB, so rarely that the compiler omitted the branch. The cache is gone.

## Recovery from a backlog

`SendPolicy` took the first zone with queued frames for the slowest voter, but new frames are queued for every voter. On a congested link it
therefore always deferred the first zone, and commits waited for the slower of the others. It now counts only older frames. A retransmission
also no longer detaches the stream if its own log has no record in a frame; no gain was measured for that.

`bench/run-scenario` on 8-vCPU VMs that also ran the three nodes; each figure is the p99 of one run. Other changes lie between the columns too.

| Scenario | Before | After | 5cb4566 |
|---|---|---|---|
| `cpu --duration 14s` | 8.1 s, 5.0 s | 19 ms, 78 ms | 18 ms |
| The same at 150,000 records/s for 16 s; two zones pause for 1 s, later the third | 1.9 s, 2.3 s | 3.6 s, on another VM | Not run |

**Recovery from a stall is still slow:** p99 was about 1 s six seconds after the last pause began. The time is spent in the windows of hot logs. The suspected
cause is the standing queue in the sockets, 16-84 ms at p99, with which 64 appends in flight barely exceed such a log's rate.
The client library used 4.6 and 5.0 us per record in the two later runs without faults, and 5.0 us in 5cb4566.

## Not done

Send queues are still bounded by bytes, 2 MiB before logs wait, and not by delay. A shorter queue helps only if logs with little
traffic then send first, and that would change the shares of [fairness.md](fairness.md).

[client-overload.md](client-overload.md) continues this entry, and replaces the detaching of all frames. [client-threads.md](client-threads.md) has the floor of the CPU time.
