# The append path

| Entry | Date | Result | Status |
|---|---|---|---|
| [transport-batching](../transport-batching.md) | 2027-01-06 | State machines run on the I/O thread, and frames are encoded straight into socket buffers | Partly superseded by [flush-trigger](../flush-trigger.md) |
| [flush-trigger](../flush-trigger.md) | 2027-01-08 | A writer sends at once if nothing is in flight, and otherwise waits briefly for the acknowledgement | Partly superseded by [delay-estimator](../delay-estimator.md) |
| [append-batches](../append-batches.md) | 2027-01-06 | One message carried the appends of 64 logs, each of which the node handled by itself | Superseded by [append-frames](../append-frames.md) |
| [append-frames](../append-frames.md) | 2027-01-08 | The frame is the node's unit of work, from the socket to the journal and the acknowledgement | Holds |
| [append-loop](../append-loop.md) | 2027-01-08 | A lagging voter must not cost more per record, or an overload outlasts its cause | Partly superseded by [node-deletions](../node-deletions.md) |
| [commit-interval](../commit-interval.md) | 2027-01-08 | A busy node spaces its group commits and defers socket reads, which saves 10 to 17% of its CPU time | Holds |
| [receive-threads](../receive-threads.md) | 2027-01-08 | Receive threads raised the saturation rate by a quarter, and cost CPU time below it | Superseded by [node-deletions](../node-deletions.md) |
| [node-deletions](../node-deletions.md) | 2027-01-08 | Receive threads, prefetchers and early file release gain nothing at the designed load. Deleting them costs peak rate and 1.2 GB of disk | Partly superseded by [prefix-release](../prefix-release.md) |
| [prefix-release](../prefix-release.md) | 2027-01-08 | Exact low offsets restore the footprint of 0.2.0, and trims in time slices most of its p99 at 400,000 records/s. At 550,000 the loop is overloaded. Where a node's CPU time goes, and why reads keep four stages | Holds |
| [row-prefetch](../row-prefetch.md) | 2027-01-09 | Loading the rows of a frame together saves 7% of the loop | Holds |
| [zone-loss-profile](../zone-loss-profile.md) | 2027-01-09 | The first second of a zone loss stalls on page faults in writers, young collections and planning in the controller | Holds |
| [withdrawn-changes](../withdrawn-changes.md) | 2027-01-09 | Four changes lack their verification. Each state change stalls a writer for 7 ms or more | Superseded: they are applied again |
| [lazy-routes](../lazy-routes.md) | 2027-01-09 | A state change no longer visits the routes of all partitions. Its latency spike remains | Holds |
| [iteration-shares](../iteration-shares.md) | 2027-01-09 | Joins starved in long iterations, so a dead node in a zone loss failed appends. Four designs trade the p99 against the speed of takeovers | Holds |
| [fixed-costs](../fixed-costs.md) | 2027-01-08 | At a low rate, system calls set the cost of a record. Only a delay would lower it, and none was added | Holds |
| [many-logs](../many-logs.md) | 2027-01-08 | Several pauses with 400,000 logs were removed, but 400,000 records/s were missed | Partly superseded by [event-driven-calls](../event-driven-calls.md), [truncation-in-segment](../truncation-in-segment.md) and [lease-renewal](../lease-renewal.md) |
| [many-logs-profile](../many-logs-profile.md) | 2027-01-08 | With 400,000 logs, truncations and checkpoints saturate a node's loop, and the target is missed. A truncation costs a node 7.3 us instead of 9.5 | Holds |
| [single-machine-speed](../single-machine-speed.md) | 2027-01-06 | The first steps to 200,000 records/s: more client I/O threads, and less work in the node's loop | Partly superseded by [node-deletions](../node-deletions.md) and [client-thread-count](../client-thread-count.md) |
| [congestion-control](../congestion-control.md) | 2027-01-08 | Sockets selected Reno, because BBR paced large frames on loopback | Superseded by [default-congestion-control](../default-congestion-control.md) |
| [default-congestion-control](../default-congestion-control.md) | 2027-01-08 | Reno showed no gain between machines and failed on some systems, so sockets use the system's default | Holds |
| [flush-spacing](../flush-spacing.md) | 2027-01-10 | A steady stream flushes every 1.05 to 2 ms instead of on each acknowledgement. That saves about a fifth of the writer's I/O thread for 0.1 to 0.7 ms at the median, and callers that wait for their appends lose nothing | Holds |
| [handshake-thread](../handshake-thread.md) | 2027-01-10 | With a zone down, the second in which a node receives 3,000 handshakes has a p99 of 6 to 7 ms instead of 10 to 13 | Holds |
| [append-memory](../append-memory.md) | 2027-01-10 | Queued outcomes share the budget of pending appends, and 50 MiB of stalled batches take 52 MiB of heap instead of 166 MiB | Holds |
| [node-loop-at-full-size](../node-loop-at-full-size.md) | 2027-01-10 | Nodes no longer rewrite records that fit in memory, which halves their disk writes and lowers the p99 by a third. Acknowledgements precede pushes. The CPU target of 25 us is missed, because wake-ups and socket writes set that cost | Holds |
