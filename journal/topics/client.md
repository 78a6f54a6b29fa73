# The client

| Entry | Date | Result | Status |
|---|---|---|---|
| [client-hot-path](../client-hot-path.md) | 2027-01-06 | The first append path, with one frame per log, and the first limits on takeovers and reads | Superseded by [client-frames](../client-frames.md) and [read-scheduling](../read-scheduling.md) |
| [client-frames](../client-frames.md) | 2027-01-08 | The caller copies a record once, into a frame that all voters share | Partly superseded by [one-replication-path](../one-replication-path.md) |
| [client-overload](../client-overload.md) | 2027-01-08 | Six changes removed costs that grew during an overload; five have no measured gain | Partly superseded by [one-replication-path](../one-replication-path.md) |
| [overload](../overload.md) | 2027-01-06 | A stalled writer sends a probe instead of its whole tail | Partly superseded by [one-replication-path](../one-replication-path.md) |
| [one-replication-path](../one-replication-path.md) | 2027-01-08 | Only frames carry records. Recovery from a 10 s loss of quorum takes 3-4 s instead of 7-13 s | Holds |
| [event-driven-calls](../event-driven-calls.md) | 2027-01-08 | Calls wait for events and queued ones do not time out, which removes a livelock with many logs | Holds |
| [no-scans](../no-scans.md) | 2027-01-08 | No timer of the client visits all logs, because leases share one generation. It lists the visits that remain on a node | Holds |
| [overload-recovery](../overload-recovery.md) | 2027-01-08 | 17 of 20 runs on eight cores and 24 of 28 on two recovered from a loss of quorum in the time observed. A slow lease renewal, and the resending of thousands of tiny frames, had sustained overloads | Holds |
| [client-threads](../client-threads.md) | 2027-01-08 | System calls set the floor of the client's CPU time, above its target of 2.5 us per record | Partly superseded by [client-thread-count](../client-thread-count.md) |
| [client-thread-count](../client-thread-count.md) | 2027-01-08 | The client starts an I/O thread per 1,000 writers, whatever the load | Holds |
| [writer-affinity](../writer-affinity.md) | 2027-01-06 | Each I/O thread writes to one node per zone, and writers balance themselves without a coordinator | Partly superseded by [health-signal](../health-signal.md) and [slow-paths](../slow-paths.md) |
| [hedging](../hedging.md) | 2027-01-08 | Long stalls belong to single network paths, so frames were repeated on a second connection | Partly superseded by [one-replication-path](../one-replication-path.md), [read-window](../read-window.md) and [slow-paths](../slow-paths.md) |
| [slow-paths](../slow-paths.md) | 2027-01-08 | Writers leave a slow node or path by the measured wait of their commits. The hedging of frames is deleted | Partly superseded by [delay-estimator](../delay-estimator.md) |
| [delay-estimator](../delay-estimator.md) | 2027-01-08 | One estimator feeds flushes, the read window and moves. Short episodes on single network paths set the p99 of a zone loss, which still misses its target | Holds |
| [slow-path-traces](../slow-path-traces.md) | 2027-01-09 | The load limit keeps the busiest thread on a slow path. One run at 200,000 records/s did not recover from a dead node | Partly superseded by [iteration-shares](../iteration-shares.md) |
| [connection-liveness](../connection-liveness.md) | 2027-01-06 | A connection that loses all packets is replaced, which cuts the stall after a partition to 0.2 s | Holds |
| [fairness](../fairness.md) | 2027-01-06 | Hot logs must leave memory free for cold ones, which raised Jain's index under overload from 0.41 to 0.98 | Holds |
| [client-isolation](../client-isolation.md) | 2027-01-08 | An application's failing callback cannot change the outcome of an append | Partly superseded by [event-driven-calls](../event-driven-calls.md) |
| [blocking-client](../blocking-client.md) | 2027-01-08 | The client has blocking calls, a callback executor and an ownership check | Partly superseded by [truncation-in-segment](../truncation-in-segment.md) |
| [planned-handover](../planned-handover.md) | 2027-01-08 | With a warm client and standbys, a deploy pauses a log for a median of 26-29 ms instead of over 1 s. The p99 targets are missed | Figures superseded by [handover-floor](../handover-floor.md) |
| [handover-floor](../handover-floor.md) | 2027-01-08 | One handover costs its three round trips, and a mass takeover is bound by cold code. A longer warm-up gained nothing between machines | Holds |
| [cluster-identity](../cluster-identity.md) | 2027-01-08 | A client refuses endpoints that belong to two clusters | Holds |
| [host-names](../host-names.md) | 2027-01-08 | The client tries all addresses of a name, and survives changed addresses and DNS outages | Holds |
| [client-shading](../client-shading.md) | 2027-01-08 | The client's jar contains a relocated Netty, at no measurable cost | Holds |
| [leftover-state](../leftover-state.md) | 2027-01-08 | A closed client leaves no memory or threads, and a node closes the sessions of vanished clients | Holds |
| [testkit](../testkit.md) | 2027-01-08 | The test kit forces fencing, unknown outcomes and a lost majority without hooks in production code | Holds |
| [faulty-writers](../faulty-writers.md) | 2027-01-09 | Nodes refuse invalid entries. Attempts to confine two histories and announced records failed | Holds |
| [dropped-cancellation](../dropped-cancellation.md) | 2027-01-09 | A cancellation ignores the send queue's limit | Holds |
| [uncommitted-first-sequence](../uncommitted-first-sequence.md) | 2027-01-09 | A consumer skips to an import's first sequence only once it is committed | Holds |
| [unconfirmed-cluster](../unconfirmed-cluster.md) | 2027-01-09 | A stray endpoint selects no cluster | Partly holds |
| [unconfirmed-event-loop](../unconfirmed-event-loop.md) | 2027-01-09 | All event loops of a client use the cluster that one has confirmed | Holds |
| [ended-writer-calls](../ended-writer-calls.md) | 2027-01-09 | A writer frees calls that have ended | Holds |
| [blocking-append-admission](../blocking-append-admission.md) | 2027-01-09 | Blocking appends that wait for memory | Holds |
| [backpressure-count](../backpressure-count.md) | 2027-01-09 | The backpressure count matches the exceptions | Holds |
| [large-frames-on-slow-links](../large-frames-on-slow-links.md) | 2027-01-09 | A large record crosses a slow link | Holds |
| [histogram-omits-outage](../histogram-omits-outage.md) | 2027-01-10 | The latency histogram counts every committed append from its call | Holds |
| [blocked-callback-holds-reserve-slots](../blocked-callback-holds-reserve-slots.md) | 2027-01-09 | A blocked callback holds no reserve slot | Holds |
| [closed-client-class-loader](../closed-client-class-loader.md) | 2027-01-09 | A closed client releases its class loader | Holds |
| [foreign-refusals](../foreign-refusals.md) | 2027-01-10 | A refusal before the handshake's end is permanent only if the node has confirmed its identity; any other server is an unreachable node | Holds |
| [required-cluster-id](../required-cluster-id.md) | 2027-01-10 | Only the id tells a client's cluster from another one, so it is required off loopback, and the vote among endpoints is deleted | Holds |
| [storage-full-without-append](../storage-full-without-append.md) | 2027-01-10 | "Storage full" is a property of one pending append, so its commit ends the state without a callback | Holds |
| [unsent-appends](../unsent-appends.md) | 2027-01-10 | An accepted append is rejected only with a proof from the log, so no copy of a process rejects what another commits | Holds |
| [forwarding](../forwarding.md) | 2027-01-10 | A writer has 9 connections at 300 nodes instead of about 300. A forwarded mass takeover is three times slower, so forwarding starts above 16 nodes per zone | Holds |
| [gateway](../gateway.md) | 2027-01-10 | The caller assigns sequences and the gateway reports two sequences per writer, so a gateway can die at any time | Holds |
| [deletion-with-refused-appends](../deletion-with-refused-appends.md) | 2027-01-10 | After half of the operation timeout, `deleteLog` settles the refused appends by a recovery, and deletes the log without them | Holds |
| [gateway-full-window](../gateway-full-window.md) | 2027-01-10 | The gateway checks a writer's storage every 200 ms while over a quarter of its window is pending | Holds |
| [gateway-memory](../gateway-memory.md) | 2027-01-10 | One budget covers all callers, and the connection that holds the most pays when it is exceeded | Holds |
| [gateway-speed](../gateway-speed.md) | 2027-01-10 | All four targets are met. Python's appends first missed theirs, and now sustain 12,000/s with nearly a whole core | Holds |
| [voter-unreachable-for-a-writer](../voter-unreachable-for-a-writer.md) | 2027-01-10 | During a zone outage, a failed link between a writer and one voter stops the logs that have records in flight. KI-371 is open | Holds |
| [asyncio-termination](../asyncio-termination.md) | 2027-01-10 | Each access returns a future that reads its source on demand, and that the source references only during a wait | Holds |
| [bug-close-in-outage-exhausts-heap](../bug-close-in-outage-exhausts-heap.md) | 2027-01-10 | An unknown outcome stores no message | Holds |
| [bug-idle-iterators-slow-other-iterators](../bug-idle-iterators-slow-other-iterators.md) | 2027-01-10 | With an exhausted read-ahead budget, an iterator takes 2 to 2.5 times as long instead of 8 to 17 times | Holds |
| [bug-iterators-exhaust-heap](../bug-iterators-exhaust-heap.md) | 2027-01-10 | An iterator keeps the charge of its page | Holds |
| [bug-partial-batches-exhaust-heap](../bug-partial-batches-exhaust-heap.md) | 2027-01-10 | The part of a batch is charged or dropped | Holds |
| [bug-pending-batches-exceed-heap-limit](../bug-pending-batches-exceed-heap-limit.md) | 2027-01-10 | A stalled batch is on the heap once, in small arrays | Holds |
| [bug-queued-outcomes-exhaust-heap](../bug-queued-outcomes-exhaust-heap.md) | 2027-01-10 | Outcomes count towards `setMaxPendingBytes` until their callbacks start | Holds |
| [bug-recovery-assembles-batches](../bug-recovery-assembles-batches.md) | 2027-01-10 | The comparison keeps only a checksum between pages | Holds |
| [bug-slow-iterators-of-batches-exhaust-heap](../bug-slow-iterators-of-batches-exhaust-heap.md) | 2027-01-10 | Open as KI-520 | Holds |
| [bug-termination-checks-leak-heap](../bug-termination-checks-leak-heap.md) | 2027-01-10 | All calls share one future | Holds |
| [gateway-request-parsing](../gateway-request-parsing.md) | 2027-01-10 | Open as KI-466. One request of 4 MiB made the event loops allocate 343 MB | Holds |
| [gateway-requests-given-up](../gateway-requests-given-up.md) | 2027-01-10 | Opens and drops start only after a round trip to the caller | Holds |
| [hash-placement-fallback](../hash-placement-fallback.md) | 2027-01-10 | Both placements search for a usable partition | Holds |
| [idle-log-on-unreachable-voter](../idle-log-on-unreachable-voter.md) | 2027-01-10 | KI-371 is wider than its entry said, and is open | Holds |
| [leaked-clients-stop-a-writer](../leaked-clients-stop-a-writer.md) | 2027-01-10 | Their reconnections sustain themselves, and evict every connection within 0.1 s. KI-487 is open | Holds |
| [node-client-buffers](../node-client-buffers.md) | 2027-01-10 | It validates, copies and checks for closure before it assigns a sequence | Holds |
| [python-callback-strands-appends](../python-callback-strands-appends.md) | 2027-01-10 | One loop runs all callbacks and completions, whatever each raises | Holds |
| [python-deletion-at-a-limit](../python-deletion-at-a-limit.md) | 2027-01-10 | The gateway drains its own queue and applies Java's rule, and Python no longer waits by itself | Holds |
| [python-exit-and-fork](../python-exit-and-fork.md) | 2027-01-10 | An exit handler keeps the calls' destructors from running, and a child of a process with an open client gets an error | Holds |
| [python-interrupted-submission](../python-interrupted-submission.md) | 2027-01-10 | The acceptance has no point at which CPython runs a signal handler | Holds |
| [python-replay-ends-early](../python-replay-ends-early.md) | 2027-01-10 | The read owns its position, and an exception either keeps it or closes the read | Holds |
| [python-silent-unix-gateway](../python-silent-unix-gateway.md) | 2027-01-10 | A health call with a local count of ticks complements gRPC's pings | Holds |
| [python-unread-replays](../python-unread-replays.md) | 2027-01-10 | Each stream has a fixed window of 1 MiB | Holds |
| [python-waiting-deletions](../python-waiting-deletions.md) | 2027-01-10 | The client keeps requests beyond 3,000 to itself, and only the gateway ends a deleting writer | Holds |
| [queued-outcomes-deadlock](../queued-outcomes-deadlock.md) | 2027-01-10 | Outcomes that wait for the callback executor never refuse a log without pending appends | Holds |
| [read-memory](../read-memory.md) | 2027-01-10 | 3,000 concurrent iterators finish in a heap of 128 MiB, and no stream waits for memory while it holds part of a batch | Holds |
| [placement-shares](../placement-shares.md) | 2027-01-10 | Reverted. Beside a saturated node [at full size](full-size-0.4.1.md), the p99 was 774 ms, against 58 ms for moving whole threads by measured latency | Holds |
