Superseded in part by [one-replication-path](one-replication-path.md): detaching and the pool of backlog entries are deleted.

# The client under overload

This entry continues [client-frames.md](client-frames.md).

## Problem

An overload outlasted its cause: six seconds after a pause of two zones, p99 was still about 1 s. That happens whenever a record costs more
during an overload than before it. Each change below removes one such cost.

## Changes

No measurement of changes 1 to 5 was recorded. Their causes are taken from their commit messages, and **no gain is
established for any one of them**.

| | Cause | Change | Commit |
|---|---|---|---|
| 1 | A refusal, a reconnect, a new member or 150 ms without a commit copied every record in flight to the heap, and started a retransmitter per log | Frames stay in flight and are repeated. Only a refused or closed log is detached | 565fcecb |
| 2 | A waiting record outlived a young collection, so every collection copied the whole backlog, and its pause added to that backlog | `PendingAppendPool` reuses entries, in eight size classes per power of two. A waiting record keeps its checksum | aca1bc51 |
| 3 | With hash placement, each small message between two shared frames allocated a chunk of up to 256 KiB | A shared frame below 8 KiB is copied into the open chunk | fe4c7a78 |
| 4 | A frame belongs to one partition. Hashing to all 1,024 gave each record its own frame, which was an overload at 100,000 records/s | `HashPlacement` uses about two partitions per node | 83444349 |
| 5 | Choosing the traffic class walked the backlog, with a cache miss per record | The walk is skipped if the totals are below the limit | a26dd02a |
| 6 | In an overload nearly every record starts a backlog. Each allocated two lambdas and a binding, and read the segment, its lease, its id and its name | The appender is its own listener, and binds the queue only when the slot or the lease changes | |

Change 6 follows a profile of `bench/run-scenario cpu` that included a stall: allocating the lambdas was 233 of the backlog path's 790 samples.
The comparison with hash placement in [writer-affinity.md](writer-affinity.md) precedes change 4.

## Safety of change 1

- **R5.** A refusal detaches its log from all frames in flight before the zone's bit is set. The bit therefore means that the zone has every record of the
  frame that is not detached.
- A watermark covers whole frames. If the quorum of a frame needs a zone that refused one of its records, the watermark restarts after that frame,
  and its other logs get their own commit messages.
- **R17** is unchanged. A repeated frame is acknowledged again, and counts by member id.

`SendPolicyScenarioTest` checks that a frame with a fenced log commits only its other logs, and that a stalled quorum causes no message per log.
All logs are still detached after a lost frame, a permanent failure or 2 s without a commit, and when a stalled stream has exhausted its memory.
