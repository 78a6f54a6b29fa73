# Journal

Each entry records one decision or investigation: the problem, the options with their measurements, and what failed. Entries keep
their original text, so their figures, class names and constants are those of their time. The [manual](../docs/architecture.md) describes the
current product. A superseded entry says so in its first line.

Older entries call a metadata log a *directory* and a tombstone generation an *era*. F1, F2 and F3 are three fault cases: the loss of
a zone with a mass takeover, a writer that wakes after a 20 s pause, and one slow disk.

## Protocol

| Entry | Date | Result | Status |
|---|---|---|---|
| [protocol](protocol.md) | 2027-01-06 | Writers drive quorum logs, and a log is a chain of segments that a second quorum log lists | Partly superseded by [truncation-in-segment](truncation-in-segment.md) and [standbys](standbys.md) |
| [directory-snapshots](directory-snapshots.md) | 2027-01-06 | Every metadata entry is a complete snapshot, so a replica keeps only one | Partly superseded by [metadata-archives](metadata-archives.md), [truncation-in-segment](truncation-in-segment.md) and [abandoned-entries](abandoned-entries.md) |
| [metadata-archives](metadata-archives.md) | 2027-01-08 | Old segments and epochs move to archives. A takeover writes 16 KB instead of a growing history | Holds |
| [takeover](takeover.md) | 2027-01-08 | Overlapping seals cut an idle takeover from six round trips to four, without a measured gain in time | Holds |
| [tail-copies](tail-copies.md) | 2027-01-08 | In a mass takeover, voters fetch uncommitted tails from each other instead of through the client | Holds |
| [unresponsive-holder](unresponsive-holder.md) | 2027-01-08 | An opener chooses the tail again when its holder becomes unresponsive, instead of waiting 3 s | Holds |
| [racing-opens](racing-opens.md) | 2027-01-08 | An opener that keeps losing a race fails as fenced instead of timing out | Holds |
| [abandoned-opens](abandoned-opens.md) | 2027-01-08 | Nodes recover a segment whose opener vanished, at a recovery epoch | Partly superseded by [abandoned-entries](abandoned-entries.md) |
| [abandoned-entries](abandoned-entries.md) | 2027-01-08 | Nodes recover a metadata log through reserved ends. The median of several clocks expires outcomes | Holds |
| [outcome-retention](outcome-retention.md) | 2027-01-08 | An append's outcome stays resolvable for a day, and not only for 256 takeovers | Partly superseded by [abandoned-entries](abandoned-entries.md) |
| [truncation-in-segment](truncation-in-segment.md) | 2027-01-08 | A truncation travels in the append frames. A writer talks to 3 nodes instead of 12, but it still costs more than a record | Holds |
| [control-batching](control-batching.md) | 2027-01-08 | Truncations were batched in the client; one message for many would have saved at most 5% of a node's loop | Superseded by [truncation-in-segment](truncation-in-segment.md) |
| [tombstone-expiry](tombstone-expiry.md) | 2027-01-06 | Tombstones expire by a counter in the cluster state, not by a clock | Partly superseded by [lease-renewal](lease-renewal.md) |
| [lease-renewal](lease-renewal.md) | 2027-01-08 | One bitmap per partition renews all leases: 12 requests instead of 480,000 for 40,000 idle logs | Partly superseded by [no-scans](no-scans.md) |
| [lost-commit-positions](lost-commit-positions.md) | 2027-01-08 | Nodes derive a closed segment's lost commit position from the metadata entry | Holds |
| [deleted-logs](deleted-logs.md) | 2027-01-08 | The metadata of deleted logs moves from the heap to pages on disk | Holds |
| [cloned-processes](cloned-processes.md) | 2027-01-08 | A stream's state belongs to one connection, which keeps clones apart. A snapshot with an open writer remains unsafe | Holds |
| [unique-segment-ids](unique-segment-ids.md) | 2027-01-08 | A segment's id includes random bits, so two histories never share one | Holds |
| [message-schema](message-schema.md) | 2027-01-08 | Control messages use the Protocol Buffers encoding with a generated codec, because the libraries start too slowly | Holds |
| [feature-level](feature-level.md) | 2027-01-08 | One number in the cluster state selects the formats, so that later upgrades need no stop | Holds |
| [timestamps](timestamps.md) | 2027-01-08 | Replicas keep their greatest timestamp, so none decreases after a takeover. They cost 0.7% of the CPU time at 1 KB, and about 2% at 100 B | Holds |
| [upgrade-stop](upgrade-stop.md) | 2027-01-08 | A rolling upgrade and rollback had no failed append. The last full stop takes 13-23 s for 40,000 logs, and misses its 10 s target | Holds |

## Consumers

| Entry | Date | Result | Status |
|---|---|---|---|
| [consumers](consumers.md) | 2027-01-08 | Owners held records for consumers, whose registrations and cursors were registers in quorum logs | Superseded by [consumer-holds](consumer-holds.md) |
| [consumer-holds](consumer-holds.md) | 2027-01-08 | Nodes decide what to release. Beside 50 stopped consumers, append p99 fell from over 100 ms to 5 ms; commits became slower | Partly superseded by [format-2-cursor-migration](format-2-cursor-migration.md) |
| [consumer-delivery](consumer-delivery.md) | 2027-01-08 | Delivery of 300,000 records/s to one consumer saturates a node's loop, and misses its 10 ms target | Superseded by [frame-pushes](frame-pushes.md) |
| [frame-pushes](frame-pushes.md) | 2027-01-08 | Nodes push records from the frame that commits. The median delivery to a consumer of 10,000 logs fell from 600 ms to 4 ms; catching up is still slow | Holds |
| [consumer-cap](consumer-cap.md) | 2027-01-08 | An optional cap expires a consumer that holds too much of a node, and its opens fail until it is dropped | Partly superseded by [cap-mean-record-size](cap-mean-record-size.md) |

## Membership and the metadata store

| Entry | Date | Result | Status |
|---|---|---|---|
| [metadata-layout](metadata-layout.md) | 2027-01-06 | The cluster state is one value in ZooKeeper, changed by batched compare-and-sets | Holds |
| [state-deltas](state-deltas.md) | 2027-01-06 | Clients and nodes download only the changes of the cluster state | Holds |
| [state-spread](state-spread.md) | 2027-01-08 | A node fetches a new state from a peer, so a silent ZooKeeper server stops no commit | Partly superseded by [cluster-size](cluster-size.md) |
| [disk-identity](disk-identity.md) | 2027-01-06 | Every start vacates the node's voters and compares its disk with a mark in ZooKeeper | Holds |
| [commit-set](commit-set.md) | 2027-01-08 | A join needs sufficient sources, and no timeout relaxes that | Partly superseded by [standbys](standbys.md) |
| [standbys](standbys.md) | 2027-01-08 | Standbys and witnesses close a loss after two zone outages, and let a node be replaced while a zone is down | Partly superseded by [vacant-zone-standbys](vacant-zone-standbys.md) |
| [unreadable-tails](unreadable-tails.md) | 2027-01-08 | A join must wait for an unreadable tail, and health names the disk | Holds |
| [metadata-rollback](metadata-rollback.md) | 2027-01-08 | Nodes accept only cluster states that descend from their own, so ZooKeeper's data may be lost | Partly superseded by [standbys](standbys.md), [kept-histories](kept-histories.md) and [in-process-restart](in-process-restart.md) |
| [kept-histories](kept-histories.md) | 2027-01-08 | A node copies a disk that an operator has given up before it changes it | Partly superseded by [unique-segment-ids](unique-segment-ids.md) |
| [in-process-restart](in-process-restart.md) | 2027-01-08 | A node restarts within its process after a fork or a disk error, instead of exiting | Holds |
| [controller](controller.md) | 2027-01-06 | The controller replaces a stalled voter in 0.74 s of simulated time, and ignores short stalls and general overload | Partly superseded by [health-signal](health-signal.md), [standbys](standbys.md) and [cluster-size](cluster-size.md) |
| [health-signal](health-signal.md) | 2027-01-08 | One latency signal and one detector decide that a node is slow | Partly superseded by [slow-paths](slow-paths.md) and [cluster-size](cluster-size.md) |
| [join-order](join-order.md) | 2027-01-08 | Partitions that writers use are joined first | Holds |
| [restart-quorum](restart-quorum.md) | 2027-01-08 | Partitions without a quorum are joined first, and during the warm-up | Partly superseded by [commit-set](commit-set.md) |
| [node-restart](node-restart.md) | 2027-01-08 | The warm-up, not the journal's replay, dominates the restart of a loaded node | Holds |
| [zone-return](zone-return.md) | 2027-01-06 | Latency during a zone's return came from a lack of cores, needless moves and long tasks | Holds |
| [zookeeper-snapshots](zookeeper-snapshots.md) | 2027-01-06 | ZooKeeper's snapshots must be synced, or its servers do not start after a power loss | Holds |
| [zookeeper-operation](zookeeper-operation.md) | 2027-01-08 | ZooKeeper servers survive a zero-filled log, and have access control and monitoring | Partly superseded by [znode-acls](znode-acls.md) |
| [znode-acls](znode-acls.md) | 2027-01-08 | ACLs are restored after a backup, and work with any digest algorithm | Holds |
| [rebuild-promise](rebuild-promise.md) | 2027-01-09 | A rebuild could undo a state that a node accepted after its answer. Nodes now promise to accept none | Superseded by [rebuild-descent-and-order](rebuild-descent-and-order.md) |

## The append path

| Entry | Date | Result | Status |
|---|---|---|---|
| [transport-batching](transport-batching.md) | 2027-01-06 | State machines run on the I/O thread, and frames are encoded straight into socket buffers | Partly superseded by [flush-trigger](flush-trigger.md) |
| [flush-trigger](flush-trigger.md) | 2027-01-08 | A writer sends at once if nothing is in flight, and otherwise waits briefly for the acknowledgement | Partly superseded by [delay-estimator](delay-estimator.md) |
| [append-batches](append-batches.md) | 2027-01-06 | One message carried the appends of 64 logs, each of which the node handled by itself | Superseded by [append-frames](append-frames.md) |
| [append-frames](append-frames.md) | 2027-01-08 | The frame is the node's unit of work, from the socket to the journal and the acknowledgement | Holds |
| [append-loop](append-loop.md) | 2027-01-08 | A lagging voter must not cost more per record, or an overload outlasts its cause | Partly superseded by [node-deletions](node-deletions.md) |
| [commit-interval](commit-interval.md) | 2027-01-08 | A busy node spaces its group commits and defers socket reads, which saves 10 to 17% of its CPU time | Holds |
| [receive-threads](receive-threads.md) | 2027-01-08 | Receive threads raised the saturation rate by a quarter, and cost CPU time below it | Superseded by [node-deletions](node-deletions.md) |
| [node-deletions](node-deletions.md) | 2027-01-08 | Receive threads, prefetchers and early file release gain nothing at the designed load. Deleting them costs peak rate and 1.2 GB of disk | Partly superseded by [prefix-release](prefix-release.md) |
| [prefix-release](prefix-release.md) | 2027-01-08 | Exact low offsets restore the footprint of 0.2.0, and trims in time slices most of its p99 at 400,000 records/s. At 550,000 the loop is overloaded. Where a node's CPU time goes, and why reads keep four stages | Holds |
| [row-prefetch](row-prefetch.md) | 2027-01-09 | Loading the rows of a frame together saves 7% of the loop | Holds |
| [zone-loss-profile](zone-loss-profile.md) | 2027-01-09 | The first second of a zone loss stalls on page faults in writers, young collections and planning in the controller | Holds |
| [withdrawn-changes](withdrawn-changes.md) | 2027-01-09 | Four changes lack their verification. Each state change stalls a writer for 7 ms or more | Superseded: they are applied again |
| [lazy-routes](lazy-routes.md) | 2027-01-09 | A state change no longer visits the routes of all partitions. Its latency spike remains | Holds |
| [iteration-shares](iteration-shares.md) | 2027-01-09 | Joins starved in long iterations, so a dead node in a zone loss failed appends. Four designs trade the p99 against the speed of takeovers | Holds |
| [fixed-costs](fixed-costs.md) | 2027-01-08 | At a low rate, system calls set the cost of a record. Only a delay would lower it, and none was added | Holds |
| [many-logs](many-logs.md) | 2027-01-08 | Several pauses with 400,000 logs were removed, but 400,000 records/s were missed | Partly superseded by [event-driven-calls](event-driven-calls.md), [truncation-in-segment](truncation-in-segment.md) and [lease-renewal](lease-renewal.md) |
| [many-logs-profile](many-logs-profile.md) | 2027-01-08 | With 400,000 logs, truncations and checkpoints saturate a node's loop, and the target is missed. A truncation costs a node 7.3 us instead of 9.5 | Holds |
| [single-machine-speed](single-machine-speed.md) | 2027-01-06 | The first steps to 200,000 records/s: more client I/O threads, and less work in the node's loop | Partly superseded by [node-deletions](node-deletions.md) and [client-thread-count](client-thread-count.md) |
| [congestion-control](congestion-control.md) | 2027-01-08 | Sockets selected Reno, because BBR paced large frames on loopback | Superseded by [default-congestion-control](default-congestion-control.md) |
| [default-congestion-control](default-congestion-control.md) | 2027-01-08 | Reno showed no gain between machines and failed on some systems, so sockets use the system's default | Holds |

## The client

| Entry | Date | Result | Status |
|---|---|---|---|
| [client-hot-path](client-hot-path.md) | 2027-01-06 | The first append path, with one frame per log, and the first limits on takeovers and reads | Superseded by [client-frames](client-frames.md) and [read-scheduling](read-scheduling.md) |
| [client-frames](client-frames.md) | 2027-01-08 | The caller copies a record once, into a frame that all voters share | Partly superseded by [one-replication-path](one-replication-path.md) |
| [client-overload](client-overload.md) | 2027-01-08 | Six changes removed costs that grew during an overload; five have no measured gain | Partly superseded by [one-replication-path](one-replication-path.md) |
| [overload](overload.md) | 2027-01-06 | A stalled writer sends a probe instead of its whole tail | Partly superseded by [one-replication-path](one-replication-path.md) |
| [one-replication-path](one-replication-path.md) | 2027-01-08 | Only frames carry records. Recovery from a 10 s loss of quorum takes 3-4 s instead of 7-13 s | Holds |
| [event-driven-calls](event-driven-calls.md) | 2027-01-08 | Calls wait for events and queued ones do not time out, which removes a livelock with many logs | Holds |
| [no-scans](no-scans.md) | 2027-01-08 | No timer of the client visits all logs, because leases share one generation. It lists the visits that remain on a node | Holds |
| [overload-recovery](overload-recovery.md) | 2027-01-08 | 17 of 20 runs on eight cores and 24 of 28 on two recovered from a loss of quorum in the time observed. A slow lease renewal, and the resending of thousands of tiny frames, had sustained overloads | Holds |
| [client-threads](client-threads.md) | 2027-01-08 | System calls set the floor of the client's CPU time, above its target of 2.5 us per record | Partly superseded by [client-thread-count](client-thread-count.md) |
| [client-thread-count](client-thread-count.md) | 2027-01-08 | The client starts an I/O thread per 1,000 writers, whatever the load | Holds |
| [writer-affinity](writer-affinity.md) | 2027-01-06 | Each I/O thread writes to one node per zone, and writers balance themselves without a coordinator | Partly superseded by [health-signal](health-signal.md) and [slow-paths](slow-paths.md) |
| [hedging](hedging.md) | 2027-01-08 | Long stalls belong to single network paths, so frames were repeated on a second connection | Partly superseded by [one-replication-path](one-replication-path.md), [read-window](read-window.md) and [slow-paths](slow-paths.md) |
| [slow-paths](slow-paths.md) | 2027-01-08 | Writers leave a slow node or path by the measured wait of their commits. The hedging of frames is deleted | Partly superseded by [delay-estimator](delay-estimator.md) |
| [delay-estimator](delay-estimator.md) | 2027-01-08 | One estimator feeds flushes, the read window and moves. Short episodes on single network paths set the p99 of a zone loss, which still misses its target | Holds |
| [slow-path-traces](slow-path-traces.md) | 2027-01-09 | The load limit keeps the busiest thread on a slow path. One run at 200,000 records/s did not recover from a dead node | Partly superseded by [iteration-shares](iteration-shares.md) |
| [connection-liveness](connection-liveness.md) | 2027-01-06 | A connection that loses all packets is replaced, which cuts the stall after a partition to 0.2 s | Holds |
| [fairness](fairness.md) | 2027-01-06 | Hot logs must leave memory free for cold ones, which raised Jain's index under overload from 0.41 to 0.98 | Holds |
| [client-isolation](client-isolation.md) | 2027-01-08 | An application's failing callback cannot change the outcome of an append | Partly superseded by [event-driven-calls](event-driven-calls.md) |
| [blocking-client](blocking-client.md) | 2027-01-08 | The client has blocking calls, a callback executor and an ownership check | Partly superseded by [truncation-in-segment](truncation-in-segment.md) |
| [planned-handover](planned-handover.md) | 2027-01-08 | With a warm client and standbys, a deploy pauses a log for a median of 26-29 ms instead of over 1 s. The p99 targets are missed | Figures superseded by [handover-floor](handover-floor.md) |
| [handover-floor](handover-floor.md) | 2027-01-08 | One handover costs its three round trips, and a mass takeover is bound by cold code. A longer warm-up gained nothing between machines | Holds |
| [cluster-identity](cluster-identity.md) | 2027-01-08 | A client refuses endpoints that belong to two clusters | Holds |
| [host-names](host-names.md) | 2027-01-08 | The client tries all addresses of a name, and survives changed addresses and DNS outages | Holds |
| [client-shading](client-shading.md) | 2027-01-08 | The client's jar contains a relocated Netty, at no measurable cost | Holds |
| [leftover-state](leftover-state.md) | 2027-01-08 | A closed client leaves no memory or threads, and a node closes the sessions of vanished clients | Holds |
| [testkit](testkit.md) | 2027-01-08 | The test kit forces fencing, unknown outcomes and a lost majority without hooks in production code | Holds |

## Storage

| Entry | Date | Result | Status |
|---|---|---|---|
| [storage-layout](storage-layout.md) | 2027-01-06 | One journal is also the record store, so a short-lived record is written once | Partly superseded by [commit-interval](commit-interval.md) |
| [storage-index](storage-index.md) | 2027-01-06 | Each log has a tree of extents with only its root in memory, and checkpoints bound the restart time | Holds |
| [compaction](compaction.md) | 2027-01-06 | Records were written once and not rewritten early, and the oldest files were compacted first | Superseded by [sorted-runs](sorted-runs.md) and [space-reclamation](space-reclamation.md) |
| [sorted-runs](sorted-runs.md) | 2027-01-08 | Long-lived records are rewritten in sorted runs, which raised cold replay from 25-40 MB/s to over 1 GB/s | Holds |
| [space-reclamation](space-reclamation.md) | 2027-01-08 | Compaction takes the emptiest files, and a full node keeps a reserve | Partly superseded by [full-volume-and-damaged-files](full-volume-and-damaged-files.md) |
| [disk-footprint](disk-footprint.md) | 2027-01-06 | A volume slowed down above 12 GB of distinct blocks, so files were released between checkpoints | Superseded by [node-deletions](node-deletions.md) |
| [repeated-load-footprint](repeated-load-footprint.md) | 2027-01-08 | The pages of deleted logs enlarged the footprint of a repeated load, so they count as long-lived | Partly superseded by [node-deletions](node-deletions.md) |
| [memory-tier](memory-tier.md) | 2027-01-08 | The memory tier grows with the journal, without a throttle | Holds |
| [storage-costs](storage-costs.md) | 2027-01-08 | Checkpoints and scans of all logs were made cheaper for the event loop | Partly superseded by [node-deletions](node-deletions.md) |
| [storage-faults](storage-faults.md) | 2027-01-08 | Read errors, batches of an earlier start and missing files no longer lose records | Partly superseded by [verification-evidence](verification-evidence.md) |
| [verification-evidence](verification-evidence.md) | 2027-01-08 | A checkpoint holds a stamp of each verified file, so health cannot pass on a damaged copy | Holds |
| [full-volume-and-damaged-files](full-volume-and-damaged-files.md) | 2027-01-08 | A node starts on a full volume and on damaged files, and refuses mounts without syncs | Holds |
| [export](export.md) | 2027-01-08 | An export succeeds only if its directories prove it complete and consistent. An import keeps the sequences | Partly superseded by [export-coverage](export-coverage.md) |

## Reads and repair

| Entry | Date | Result | Status |
|---|---|---|---|
| [replay](replay.md) | 2027-01-06 | A cold replay of scattered records is bound by the disk's requests, and delays live writes | Superseded by [sorted-runs](sorted-runs.md) and [read-scheduling](read-scheduling.md) |
| [replay-admission](replay-admission.md) | 2027-01-06 | Waiting replays no longer stood ahead of running ones and of tails | Superseded by [read-scheduling](read-scheduling.md) |
| [read-scheduling](read-scheduling.md) | 2027-01-08 | Reads are admitted by cost, shared by weight among scheduling groups, and can be cancelled | Holds |
| [read-window](read-window.md) | 2027-01-08 | The client's read window follows the least commit latency, so jitter does not shrink it | Holds |
| [repair](repair.md) | 2027-01-06 | Voters find and copy what they lack, and a former member stays until they have it | Partly superseded by [digests](digests.md) and [read-scheduling](read-scheduling.md) |
| [digests](digests.md) | 2027-01-08 | Voters compare digests of small buckets, so idle and healthy logs cause no messages | Holds |
| [skipped-bucket-turns](skipped-bucket-turns.md) | 2027-01-10 | A busy bucket stays due when a pass skips its round | Holds |
| [stopped-tails](stopped-tails.md) | 2027-01-08 | Tails stopped on a node with a stalled disk, which now ends its subscriptions | Holds |

## Operations and security

| Entry | Date | Result | Status |
|---|---|---|---|
| [health-check](health-check.md) | 2027-01-08 | A passing health check must mean that the next zone may be taken down | Partly superseded by [cluster-size](cluster-size.md) |
| [audit-log](audit-log.md) | 2027-01-08 | Every replica records opens and deletions as JSON lines; complete through 13,334 takeovers at once | Holds |
| [slow-logs](slow-logs.md) | 2027-01-08 | A writer samples one append per log, and the operator polls the writers on demand | Holds |
| [process-budget](process-budget.md) | 2027-01-08 | Memory, descriptors and connections have one budget per node, so one client cannot stop two zones | Holds |
| [replica-limit](replica-limit.md) | 2027-01-08 | Every replica counts against the heap, and long logs are refused first. A day's takeovers fit in 1 GiB with a zone down | Holds |
| [retention-limits](retention-limits.md) | 2027-01-08 | Logs have size limits, `log top` names the largest, and access rules are reloaded | Partly superseded by [truncated-configuration](truncated-configuration.md) |
| [truncated-configuration](truncated-configuration.md) | 2027-01-08 | A node refuses a configuration whose ambiguous end would remove a restriction | Partly superseded by [ignored-revocation](ignored-revocation.md) |
| [tls](tls.md) | 2027-01-06 | Mutual TLS separates nodes from applications, and reached 76 to 81% of the plaintext rate | Partly superseded by [certificate-validation](certificate-validation.md) and [retention-limits](retention-limits.md) |
| [certificate-validation](certificate-validation.md) | 2027-01-08 | A process adopts only certificates that its peers would accept | Holds |
| [faulty-peers](faulty-peers.md) | 2027-01-08 | Input from peers is checked where it arrives. Before, 266 of 300 random runs ended a node | Holds |
| [command-line](command-line.md) | 2027-01-06 | The commands' window for bulk input, their start time and their exit codes | Partly superseded by [export](export.md) |
| [deployment-files](deployment-files.md) | 2027-01-06 | Running the units, alerts and dashboard exposed faults such as a zone loss without a critical alert | Partly superseded by [alert-tests](alert-tests.md) |
| [alert-tests](alert-tests.md) | 2027-01-08 | Tests of all alerts on realistic series found six that stayed silent | Holds |
| [jvm-settings](jvm-settings.md) | 2027-01-06 | ZGC without huge pages was too slow, and nodes warm up before they vote | Partly superseded by [garbage-collection](garbage-collection.md) and [planned-handover](planned-handover.md) |
| [garbage-collection](garbage-collection.md) | 2027-01-06 | Nodes and writers use G1 and keep few surviving objects. A node with 3,300 active logs has a median pause of 3.7 ms | Holds |
| [warm-up-latency](warm-up-latency.md) | 2027-01-06 | Less allocation and limited inlining cut the p99 of a load's first seconds from 55 to 6 ms | Partly superseded by [fault-latency](fault-latency.md) |

## Verification

| Entry | Date | Result | Status |
|---|---|---|---|
| [known-failures](known-failures.md) | 2027-01-06 | The failures of comparable systems, each with its test | Holds |
| [history-checker](history-checker.md) | 2027-01-06 | Opens sorted by epoch determine a log, so real histories are checked without a search | Holds |
| [old-state-faults](old-state-faults.md) | 2027-01-08 | The fault runner injects rollbacks, read errors and missing files, which exposed the losses of 0.1.0 | Holds |
| [multi-machine-faults](multi-machine-faults.md) | 2027-01-06 | Twelve fault runs on separate machines with real power loss, and the faults that they found | Holds |
| [promise-check-0.3](promise-check-0.3.md) | 2027-01-08 | Five independent checks, with fault runs on separate machines and upgrades, showed no violation in a history. The checks found a lease that let a fenced writer commit, and an audit log without fsync | Holds |
| [simulator-bugs](simulator-bugs.md) | 2027-01-06 | The bugs that the simulator found before version 0.3 | Holds |
| [simulator-bugs-0.3](simulator-bugs-0.3.md) | 2027-01-08 | The bugs that it found in version 0.3 | Holds |
| [simulator-fault-coverage](simulator-fault-coverage.md) | 2027-01-08 | 250,000 seeds had missed real losses because of missing faults and exemptions. It lists what is simulated | Partly superseded by [outage-sequences](outage-sequences.md) |
| [outage-sequences](outage-sequences.md) | 2027-01-08 | Overlapping outages with a progress check found 165 stalls and two losses in 3,000 sequences of the old membership rule | Holds |
| [mutation-check](mutation-check.md) | 2027-01-06 | The simulator catches deliberate mistakes in the production code, the first 39 within 800 seeds | Holds |
| [scale-simulation](scale-simulation.md) | 2027-01-06 | With 300 nodes and 1,000 writers, the first limit was the fan-out of cluster state changes | Partly superseded by [state-deltas](state-deltas.md) and [cluster-size](cluster-size.md) |
| [final-review](final-review.md) | 2027-01-06 | Reviews of the first release found faults with libraries and harmful requests, but no wrong answer | Holds |
| [speed-review](speed-review.md) | 2027-01-08 | A review and instrumented runs of the speed changes of 0.2 found two stalls of opens, but no wrong answer | Partly superseded by [node-deletions](node-deletions.md) and [client-thread-count](client-thread-count.md) |
| [flaky-tests](flaky-tests.md) | 2027-01-08 | The races behind tests that failed rarely, and what still depends on speed | Holds |
| [manual-trial](manual-trial.md) | 2027-01-08 | An application written from the manual alone worked, and showed gaps in the manual | Holds |
| [core-size](core-size.md) | 2027-01-08 | A search for code to delete found 700 lines. The rejected candidates, and the script that counts lines and tuning constants | Holds |

## Measurements

| Entry | Date | Result | Status |
|---|---|---|---|
| [load-generator](load-generator.md) | 2027-01-06 | The generator runs an open loop, counts failures as infinite latency and verifies what it reads | Holds |
| [bench-scripts](bench-scripts.md) | 2027-01-08 | One entry point and one list of faults for the scripts; why maxima were infinite without a failure | Holds |
| [benchmark-method](benchmark-method.md) | 2027-01-08 | The generator adds no pauses of its own, and each phase has a bare TCP baseline | Holds |
| [append-stages](append-stages.md) | 2027-01-08 | The client attributes an append's latency to its stages | Holds |
| [bookkeeper-comparison](bookkeeper-comparison.md) | 2027-01-06 | How BookKeeper is driven and tuned under the same generator | Holds |
| [baseline](baseline.md) | 2027-01-06 | The first version did not sustain 200,000 records/s | Holds |
| [release-figures](release-figures.md) | 2027-01-08 | The figures of 0.1 on one machine | Superseded by [figures-0.2](figures-0.2.md) |
| [figures-0.2](figures-0.2.md) | 2027-01-08 | The figures of 0.2 on one machine, with those of replay, repair and one store | Figures superseded by [the manual](../docs/performance.md) |
| [figures-0.3](figures-0.3.md) | 2027-01-08 | 0.3 alternating with 0.2.0, the first version and BookKeeper on one machine. Against 0.2.0 it leaves a slow path, but has a higher p99 at 400,000 records/s and at the start of a zone loss, and is usually overloaded at 550,000 | The last two sections hold |
| [healing-figures](healing-figures.md) | 2027-01-08 | The healing times of builds before append frames | Figures superseded by [the manual](../docs/membership.md) |
| [fault-latency](fault-latency.md) | 2027-01-08 | Heap growth, deoptimization and cluster states set the latency during faults. A zone loss still missed 10 ms | Holds |
| [cluster-scale](cluster-scale.md) | 2027-01-06 | 36 nodes carried 1.2M records/s, but the network's own floor was above the latency target | Partly superseded by [cluster-tail-latency](cluster-tail-latency.md) |
| [batched-transitions](batched-transitions.md) | 2027-01-08 | Another node writes starts, joins and barriers in batches. 288 real nodes still missed the target for their start | Partly superseded by [cold-start](cold-start.md) |
| [cold-start](cold-start.md) | 2027-01-09 | Timeouts multiplied the work of cold JVMs. With a fix, 288 nodes voted after 14.6 s, but 200,000 records/s overloaded them | Holds |
| [cluster-size](cluster-size.md) | 2027-01-08 | Fewer pings, probes and polls. CPU time per record is within 5% from 9 to 36 nodes, but 144 overloaded their writers | Holds |
| [full-load-0.3](full-load-0.3.md) | 2027-01-08 | 36 nodes carried 1.2M records/s through a zone loss, with a worst p99 of 145 ms beside a probe of 63. 288 nodes needed 72 s to start | Partly superseded by [cold-start](cold-start.md) |
| [cluster-tail-latency](cluster-tail-latency.md) | 2027-01-06 | Runs on separate machines, with each writer's latency set beside its hosts' stolen CPU time and retransmissions | Figures superseded by [the manual](../docs/performance-cluster.md) |

## Bugs of release 0.3.0

| Entry | Date | Result | Status |
|---|---|---|---|
| [rebuild-descent-and-order](rebuild-descent-and-order.md) | 2027-01-09 | A rebuild descends from exactly what it merged, and durable promises order rebuilds | Holds |
| [rebuild-into-wrong-zookeeper](rebuild-into-wrong-zookeeper.md) | 2027-01-09 | Serving nodes verify their own store before a rebuild obtains promises | Holds |
| [rebuild-needs-admin-right](rebuild-needs-admin-right.md) | 2027-01-09 | Every rebuild sends the request that needs `admin` | Holds |
| [rebuild-after-address-change](rebuild-after-address-change.md) | 2027-01-09 | Waiting nodes announce their addresses to the rebuild | Holds |
| [first-quorum-witnesses](first-quorum-witnesses.md) | 2027-01-09 | A partition's first joins read every member | Holds |
| [restored-writers](restored-writers.md) | 2027-01-09 | A writer that has lost all connections recovers its segment and continues in a new one | Holds |
| [successor-taken-for-clone](successor-taken-for-clone.md) | 2027-01-09 | Only a later reservation attributes a truncation to a clone | Holds |
| [open-during-recovery](open-during-recovery.md) | 2027-01-09 | A donor of an earlier epoch does not fail an open | Holds |
| [recovery-at-greatest-epoch](recovery-at-greatest-epoch.md) | 2027-01-09 | A recovery starts above the segment's epoch | Holds |
| [unbounded-recoveries](unbounded-recoveries.md) | 2027-01-09 | Recoveries share the permits of opens | Holds |
| [recovery-at-replica-limit](recovery-at-replica-limit.md) | 2027-01-09 | Recovered segments use the spare heap, and an entry commits a refused truncation | Holds; open beyond that heap |
| [recovered-segments-exhaust-the-heap](recovered-segments-exhaust-the-heap.md) | 2027-01-09 | Recovered segments use at most 3/2 of the limit on small heaps too | Holds; opens can still wait |
| [refusals-overload-a-full-node](refusals-overload-a-full-node.md) | 2027-01-09 | A node logs a refusal once per generation, and keeps no frame that it has refused as full | Holds |
| [minority-promises](minority-promises.md) | 2027-01-09 | A minority's promise fences a writer only if the other voters do not answer | Holds |
| [faulty-writers](faulty-writers.md) | 2027-01-09 | Nodes refuse invalid entries. Attempts to confine two histories and announced records failed | Holds |
| [flag-during-rebuild](flag-during-rebuild.md) | 2027-01-09 | A rebuild repeats its write if the store has only been flagged | Holds |
| [cloned-witnesses](cloned-witnesses.md) | 2027-01-09 | With five or seven zones, witnesses must include enough continuous nodes | Holds |
| [failed-process-supersedes-replacement](failed-process-supersedes-replacement.md) | 2027-01-09 | An in-process restart yields to a later process | Holds |
| [superseded-at-horizon](superseded-at-horizon.md) | 2027-01-09 | A node recognizes a rebuild by the lineage's gaps | Holds |
| [foreign-disk-marks](foreign-disk-marks.md) | 2027-01-09 | Nodes write no mark to another cluster's store, and replace foreign ones | Holds |
| [restart-with-unusable-tls-file](restart-with-unusable-tls-file.md) | 2027-01-09 | A restart waits for usable TLS files | Holds |
| [registration-migrated-the-state](registration-migrated-the-state.md) | 2027-01-09 | Only a starting node migrates the cluster state | Holds |
| [oversized-consumer-migration](oversized-consumer-migration.md) | 2027-01-09 | An oversized change fails alone, and an upgrade that cannot fit is refused | Holds |
| [delayed-rebuild-write](delayed-rebuild-write.md) | 2027-01-09 | The oracle treats a delayed rebuild as a restore, and a repeated initialization as another cluster | Holds |
| [rebuild-ends-earlier-release](rebuild-ends-earlier-release.md) | 2027-01-09 | A node of 0.3.0 keeps its incarnation in a rebuild, or the rebuild waits for its restart | Holds |
| [rebuild-ends-restarted-node](rebuild-ends-restarted-node.md) | 2027-01-09 | A rebuild waits for a node of 0.3.0 that has restarted in a fork | Holds |
| [rebuild-ends-unreachable-node](rebuild-ends-unreachable-node.md) | 2027-01-10 | A rebuild uses the latest start of an unreachable node in any history | Holds |
| [rebuild-keeps-unsupported-node](rebuild-keeps-unsupported-node.md) | 2027-01-10 | A rebuild ends a process that does not support the feature level | Holds |
| [simulated-initialization](simulated-initialization.md) | 2027-01-09 | The simulated operator initializes again only on the advice of the rebuild command | Holds |
| [stale-marks-stop-new-cluster](stale-marks-stop-new-cluster.md) | 2027-01-09 | `cluster init` resets the disk marks of an earlier cluster | Holds |
| [cursors-after-a-fork](cursors-after-a-fork.md) | 2027-01-09 | Giving up a history gives every consumer a new id | Holds |
| [cursors-beyond-the-end](cursors-beyond-the-end.md) | 2027-01-09 | An open resets a consumer whose cursor exceeds the settled end | Holds; three cases are open without tags |
| [cursor-epoch-tags](cursor-epoch-tags.md) | 2027-01-10 | From level 5 on, a cursor has a tag of its last record's epoch | Holds; a repeated epoch is open |
| [consumer-in-repeated-epoch](consumer-in-repeated-epoch.md) | 2027-01-09 | A running consumer detects an epoch with two openers. Consumers, tails and standbys query their logs after `trust-disks` | Holds; open if a takeover precedes that query |
| [cursors-after-a-lossless-fork](cursors-after-a-lossless-fork.md) | 2027-01-09 | Keeping cursors after a fork by comparing member ids made consumers skip records | Open; the attempt was reverted |
| [unverified-consumer-reset](unverified-consumer-reset.md) | 2027-01-09 | A node resets a consumer only after quorum reads show its cursor beyond the end | Holds |
| [ambiguous-segments](ambiguous-segments.md) | 2027-01-09 | After an accepted fork, joins compare the records of 0.2.0 | Holds |
| [conflict-after-empty-takeovers](conflict-after-empty-takeovers.md) | 2027-01-09 | Epoch ranges and open segments reveal conflicts that segment lists hide | Holds |
| [conflict-in-archives](conflict-in-archives.md) | 2027-01-09 | Nodes compare archived ranges, and the end of a segment that was closed without a marker | Holds; one case is open |
| [deferred-archive-comparisons](deferred-archive-comparisons.md) | 2027-01-10 | A node repeats a comparison of archived ranges that cannot run at once | Holds; four cases are open |
| [segments-of-given-up-disks](segments-of-given-up-disks.md) | 2027-01-09 | Unlisted segments stay while a given-up disk or a kept copy exists | Holds |
| [archived-segments-of-deleted-logs](archived-segments-of-deleted-logs.md) | 2027-01-09 | The collector reads a released archive while unlisted segments stay | Holds |
| [orphans-block-removal](orphans-block-removal.md) | 2027-01-09 | The missing records of orphans do not block the removal of a node that they wait for | Holds |
| [large-tail-copies](large-tail-copies.md) | 2027-01-09 | Joins and relays reserve a tail's memory, and a queued read does not time out | Holds |
| [large-record-repair](large-record-repair.md) | 2027-01-09 | Repair charges each response with its real size | Holds |
| [relays-beyond-capacity](relays-beyond-capacity.md) | 2027-01-09 | A full node stores a relayed tail only for a reader, and does not let its writer continue | Superseded in part |
| [relayed-records-never-acknowledged](relayed-records-never-acknowledged.md) | 2027-01-09 | Full nodes acknowledge relayed records, and the relay's sender refuses the next ones | Holds |
| [reader-relays-exceed-capacity](reader-relays-exceed-capacity.md) | 2027-01-09 | A writer waits until a quorum has space, and a full node bounds the relays for a writer that does not | Holds |
| [reader-relays-exceed-replica-limit](reader-relays-exceed-replica-limit.md) | 2027-01-09 | A relay for a reader adds segments only up to 1/16 above a node's thresholds | Holds, except in a zone outage |
| [query-waits-at-relay-limit](query-waits-at-relay-limit.md) | 2027-01-09 | A relay passes the replica limit in a zone outage, and the bound on bytes once a current writer is blocked | Holds; open if only the reader is partitioned |
| [uncommitted-records-in-limit](uncommitted-records-in-limit.md) | 2027-01-09 | Another zone's uncommitted records do not count toward a log's limit | Holds |
| [returning-disk](returning-disk.md) | 2027-01-09 | A node asks the voters before it removes replicas | Holds |
| [torn-zookeeper-transaction](torn-zookeeper-transaction.md) | 2027-01-09 | A ZooKeeper server drops a torn transaction at its start | Holds |
| [zookeeper-log-gap](zookeeper-log-gap.md) | 2027-01-09 | A ZooKeeper server drops the transactions after a gap | Holds |
| [zookeeper-leader-without-voter](zookeeper-leader-without-voter.md) | 2027-01-09 | A new ZooKeeper leader resigns when its voter returns to the election | Holds |
| [export-range](export-range.md) | 2027-01-09 | An export has the range that readers saw | Holds |
| [deleted-log-after-import](deleted-log-after-import.md) | 2027-01-09 | An export states the end of each deleted log, and an import continues there | Holds |
| [restored-epochs](restored-epochs.md) | 2027-01-09 | A restore reserves its source's epochs, which resolve as expired | Partly superseded by [second-import-token](second-import-token.md) |
| [first-sequence-of-existing-log](first-sequence-of-existing-log.md) | 2027-01-09 | `setFirstSequences` starts a reservation only in a new log | Holds |
| [import-onto-prefix](import-onto-prefix.md) | 2027-01-09 | An import also reserves the source's epochs in an existing prefix | Holds |
| [import-onto-complete-log](import-onto-complete-log.md) | 2027-01-09 | An import also reserves the source's epochs in a log that has all records | Holds |
| [second-import-token](second-import-token.md) | 2027-01-09 | A reservation states the source's last epoch, so an import writes in low epochs | Holds; one case is open |
| [export-last-epoch](export-last-epoch.md) | 2027-01-09 | Every line of an export states its log's last epoch | Holds; open for files of 0.3.0 |
| [restore-after-repeated-imports](restore-after-repeated-imports.md) | 2027-01-09 | The first epoch after a restore stays at the time-based value | Holds |
| [import-above-greatest-token](import-above-greatest-token.md) | 2027-01-09 | An export with an epoch above 2^62 can be imported | Holds |
| [restores-without-reservation](restores-without-reservation.md) | 2027-01-09 | Writers of 0.3.0 keep a restore's epochs expired. Omitted logs and undeclared restores reuse them | Partly open |
| [chroot-without-read-permission](chroot-without-read-permission.md) | 2027-01-09 | A rebuild accepts a chroot path that it may not read | Holds |
| [import-input](import-input.md) | 2027-01-09 | An import reads its whole file, and names the cause of a refusal | Holds |
| [export-coverage](export-coverage.md) | 2027-01-09 | An export is complete only with every directory of the commit set | Holds |
| [tombstones-across-restarts](tombstones-across-restarts.md) | 2027-01-09 | A tombstone's stamp is stored, and joins copy it | Holds |
| [repeated-segment-deletions](repeated-segment-deletions.md) | 2027-01-09 | An opener waits for four or more deletions, so that its entry drops the segments | Holds |
| [stamps-from-a-restored-store](stamps-from-a-restored-store.md) | 2027-01-09 | A stamp includes the generations of the voters that confirm leases | Holds |
| [costs-0.3.1](costs-0.3.1.md) | 2027-01-09 | What the fixes of 0.3.1 cost in speed, availability and formats | Holds |
| [cap-mean-record-size](cap-mean-record-size.md) | 2027-01-09 | The cap and the limits measure held records instead of estimating them from a mean | Holds |
| [cap-stale-cursors](cap-stale-cursors.md) | 2027-01-09 | An expiry rests on cursors and trim indexes that a quorum confirms | Holds |
| [cap-open-segments](cap-open-segments.md) | 2027-01-09 | Only segments that would otherwise be deleted count against a consumer | Holds |
| [cap-overlapping-consumers](cap-overlapping-consumers.md) | 2027-01-09 | Each consumer is charged for what it alone would hold | Holds |
| [format-2-cursor-migration](format-2-cursor-migration.md) | 2027-01-09 | Nodes copy the cursors of 0.2.0 before the cap applies | Holds |
| [consumer-without-owner](consumer-without-owner.md) | 2027-01-09 | An admin assigns a consumer that several principals may have registered | Holds |
| [cursor-heap-limit](cursor-heap-limit.md) | 2027-01-09 | Cursors count toward the replica limit, and a drop frees them | Holds |
| [cursor-page-size](cursor-page-size.md) | 2027-01-09 | A page of replica states counts its cursors | Holds |
| [refusal-during-repair](refusal-during-repair.md) | 2027-01-09 | Lower bounds from all zones end a log's refusal | Holds |
| [standby-wait-during-replay](standby-wait-during-replay.md) | 2027-01-09 | A standby's waits fail only after its tail and its replay have ended | Holds |
| [cursor-limit-deadlock](cursor-limit-deadlock.md) | 2027-01-09 | Held segments do not count against the cursors that release them | Holds |
| [cursors-after-upgrade](cursors-after-upgrade.md) | 2027-01-09 | Cursors have their own budget beside the replica limit | Holds |
| [refused-first-cursor](refused-first-cursor.md) | 2027-01-09 | Stored cursors do not wait for a refused first cursor | Holds |
| [shared-commit-group](shared-commit-group.md) | 2027-01-09 | A commit does not wait for another commit's refused cursor | Holds |
| [join-copies-cursors](join-copies-cursors.md) | 2027-01-09 | A join copies one range at a time, and waits where the heap is full | Holds |
| [ledger-stale-error](ledger-stale-error.md) | 2027-01-09 | The ledger reports an out-of-order number only after it has verified its ownership | Holds |
| [ledger-request-encoding](ledger-request-encoding.md) | 2027-01-10 | The ledger reads and prints only UTF-8 | Holds |
| [ledger-large-snapshot](ledger-large-snapshot.md) | 2027-01-09 | Snapshots span records, and an unresolved payment is UNKNOWN, not ERROR | Holds |
| [feed-partial-character](feed-partial-character.md) | 2027-01-09 | The feed decodes only complete rows | Holds |
| [feed-after-a-fork](feed-after-a-fork.md) | 2027-01-09 | The feed skips a repeated payment only if its file has the same row | Holds |
| [blocking-release](blocking-release.md) | 2027-01-09 | A takeover starts beside its release, which may block | Partly superseded by [skipped-releases](skipped-releases.md) |
| [skipped-releases](skipped-releases.md) | 2027-01-09 | An owner that answers after a failed release gets every further release | Holds |
| [handover-running-handler](handover-running-handler.md) | 2027-01-09 | A handover fails only after its last handler call | Holds |
| [closed-standby-fences](closed-standby-fences.md) | 2027-01-09 | Closing a standby aborts an open that has not started to fence | Holds |
| [handover-remaining-turns](handover-remaining-turns.md) | 2027-01-09 | A release's failure or timeout itself starts the remaining turns | Holds |
| [release-holds-open-permit](release-holds-open-permit.md) | 2027-01-09 | An open that waits for a release holds no permit | Holds |
| [scope-leaks-permits](scope-leaks-permits.md) | 2027-01-09 | Ending a scope releases the resources of its descendants | Holds |
| [watch-lost-on-disconnect](watch-lost-on-disconnect.md) | 2027-01-09 | A channel with only watches reconnects | Holds |
| [watch-without-right](watch-without-right.md) | 2027-01-09 | Nodes refuse a consumer's watch or listing instead of filtering it | Holds |
| [watch-limit](watch-limit.md) | 2027-01-09 | A consumer whose watches are refused fails and names the limit | Holds |
| [subscription-limit-blocks-commits](subscription-limit-blocks-commits.md) | 2027-01-09 | Calls, subscriptions and watches have separate shares of a node's limit | Holds |
| [commit-beyond-end](commit-beyond-end.md) | 2027-01-09 | A commit is accepted only up to a proven end | Holds |
| [expired-tombstone-stalls-streams](expired-tombstone-stalls-streams.md) | 2027-01-09 | A stream queries its log again when a quorum lacks its page | Holds |
| [unknown-lag-shown-as-zero](unknown-lag-shown-as-zero.md) | 2027-01-09 | A lag query fails for an expired consumer or an unreadable prefix | Holds |
| [dropped-cancellation](dropped-cancellation.md) | 2027-01-09 | A cancellation ignores the send queue's limit | Holds |
| [page-list-aliasing](page-list-aliasing.md) | 2027-01-09 | A page copies its record list | Holds |
| [uncommitted-first-sequence](uncommitted-first-sequence.md) | 2027-01-09 | A consumer skips to an import's first sequence only once it is committed | Holds |
| [uncommitted-entries-in-listings](uncommitted-entries-in-listings.md) | 2027-01-09 | A listing uses only committed entries | Holds |
| [slow-open-clock](slow-open-clock.md) | 2027-01-09 | A slow open does not shift an epoch's time | Holds |
| [running-clocks](running-clocks.md) | 2027-01-09 | Open writers compare their clocks with the nodes | Partly superseded by [held-appends](held-appends.md) |
| [held-appends](held-appends.md) | 2027-01-09 | Appends wait for the nodes' time while the local clocks diverge | Holds |
| [clock-fault-during-open](clock-fault-during-open.md) | 2027-01-09 | An open ignores a jump of the monotonic clock, and adopts a later correction | Holds |
| [two-wrong-clocks](two-wrong-clocks.md) | 2027-01-09 | An epoch takes the time of a majority of nodes | Holds |
| [uncommitted-timestamps](uncommitted-timestamps.md) | 2027-01-09 | Discarded records do not raise later timestamps | Holds |
| [fenced-writer-replay](fenced-writer-replay.md) | 2027-01-09 | A fenced writer replays no truncated records | Holds |
| [unconfirmed-cluster](unconfirmed-cluster.md) | 2027-01-09 | A stray endpoint selects no cluster | Partly holds |
| [unconfirmed-event-loop](unconfirmed-event-loop.md) | 2027-01-09 | All event loops of a client use the cluster that one has confirmed | Holds |
| [executor-read-ahead](executor-read-ahead.md) | 2027-01-09 | Pages for a callback executor count as read-ahead | Holds |
| [push-read-ahead](push-read-ahead.md) | 2027-01-09 | Pushes count as read-ahead | Holds |
| [ended-writer-calls](ended-writer-calls.md) | 2027-01-09 | A writer frees calls that have ended | Holds |
| [capacity-wait-order](capacity-wait-order.md) | 2027-01-09 | A large wait for capacity delays no smaller one | Holds |
| [blocking-append-admission](blocking-append-admission.md) | 2027-01-09 | Blocking appends that wait for memory | Holds |
| [import-outcome-limit](import-outcome-limit.md) | 2027-01-09 | Imports respect the limit on queued outcomes | Holds |
| [backpressure-count](backpressure-count.md) | 2027-01-09 | The backpressure count matches the exceptions | Holds |
| [large-frames-on-slow-links](large-frames-on-slow-links.md) | 2027-01-09 | A large record crosses a slow link | Holds |
| [recovery-on-slow-links](recovery-on-slow-links.md) | 2027-01-10 | A writer's recovery compares a large record over a slow link | Holds |
| [histogram-omits-outage](histogram-omits-outage.md) | 2027-01-10 | The latency histogram counts every committed append from its call | Holds |
| [full-logs-block-moves](full-logs-block-moves.md) | 2027-01-09 | Full logs do not block other moves | Holds |
| [idle-fencing-without-zookeeper](idle-fencing-without-zookeeper.md) | 2027-01-09 | An idle writer learns of its successor without ZooKeeper | Holds |
| [blocked-callback-holds-reserve-slots](blocked-callback-holds-reserve-slots.md) | 2027-01-09 | A blocked callback holds no reserve slot | Holds |
| [two-wrong-clocks-and-a-slow-voter](two-wrong-clocks-and-a-slow-voter.md) | 2027-01-09 | A clock query waits for the deciding voter | Holds |
| [slow-link-repeats-pushes](slow-link-repeats-pushes.md) | 2027-01-09 | A tail leaves its last voter only for a new delay | Holds with the next fix |
| [tail-stays-on-a-slow-voter](tail-stays-on-a-slow-voter.md) | 2027-01-09 | A tail on a saturated connection uses up its credit and tries the next voter | Holds |
| [large-push-on-a-slow-link](large-push-on-a-slow-link.md) | 2027-01-09 | A tail keeps a push that is still arriving | Holds |
| [closed-client-class-loader](closed-client-class-loader.md) | 2027-01-09 | A closed client releases its class loader | Holds |
| [admin-endpoint-outlives-tls](admin-endpoint-outlives-tls.md) | 2027-01-09 | A node closes its admin endpoint before it releases its TLS contexts | Holds |
| [eviction-storm](eviction-storm.md) | 2027-01-09 | Evicted busy clients back off | Holds |
| [trimmed-large-records](trimmed-large-records.md) | 2027-01-09 | A clipped extent is measured in the background, so truncated bytes become free whatever their neighbors' sizes | Holds |
| [large-record-reads](large-record-reads.md) | 2027-01-09 | A read that exceeds its reservation queues again at its real size | Holds |
| [stale-format-1-manifest](stale-format-1-manifest.md) | 2027-01-09 | Differing manifests of format 1 are both replayed | Holds |
| [packed-replay](packed-replay.md) | 2027-01-09 | A replay that is too long for the heap keeps its chunks encoded until it may fold | Holds |
| [index-roots-on-small-heaps](index-roots-on-small-heaps.md) | 2027-01-09 | Roots, walks, replays and the replica limit scale with the heap | Holds |
| [full-node-checkpoints](full-node-checkpoints.md) | 2027-01-09 | A checkpoint's own bytes count as a cost, not as a reason for the next | Holds |
| [full-xfs-start](full-xfs-start.md) | 2027-01-09 | A failed allocation counts only for a file with holes | Holds |
| [raised-capacity-descriptors](raised-capacity-descriptors.md) | 2027-01-09 | Descriptors are counted at the formatted file size | Holds |
| [scrub-progress](scrub-progress.md) | 2027-01-09 | The manifest stores the scrub's position and pause | Holds |
| [restored-storage-bounds](restored-storage-bounds.md) | 2027-01-09 | Two tests have their original bounds, and short-lived records are not compacted for headroom | Holds |
| [large-batch-replay](large-batch-replay.md) | 2027-01-09 | A replay checksums a batch without holding it | Holds |
| [backlog-exceeds-reserve](backlog-exceeds-reserve.md) | 2027-01-09 | The reserve holds the appends that a node has accepted | Holds |
| [memory-tier-after-restart](memory-tier-after-restart.md) | 2027-01-09 | A restart within the process frees the previous memory tier | Holds |
| [reflink-reserve](reflink-reserve.md) | 2027-01-09 | Shared blocks void the reserve, and no complete fix exists | Open |
| [stalled-disks](stalled-disks.md) | 2027-01-09 | A disk that completes no write for 2.1 s makes its node down | Holds |
| [stalled-reads](stalled-reads.md) | 2027-01-09 | A read that takes 10 s makes its node slow | Holds |
| [full-voters](full-voters.md) | 2027-01-09 | A full voter is replaced if its partition has no quorum for appends | Holds |
| [vacant-zone-standbys](vacant-zone-standbys.md) | 2027-01-09 | A barrier keeps a standby in a vacant zone, so a clean stop is no worse than a kill | Holds |
| [crash-loops](crash-loops.md) | 2027-01-09 | A node that keeps restarting is replaced after 10 s | Holds |
| [joins-without-zookeeper](joins-without-zookeeper.md) | 2027-01-09 | Peers record the joins of a node without ZooKeeper | Holds |
| [forwarded-join-reads](forwarded-join-reads.md) | 2027-01-09 | Joins read through a third zone across a failed link | Holds |
| [tombstones-across-a-failed-link](tombstones-across-a-failed-link.md) | 2027-01-09 | The requests that tombstones wait for go through a third zone | Holds |
| [tombstones-across-an-mtu-fault](tombstones-across-an-mtu-fault.md) | 2027-01-09 | Repeated stalls of a BULK connection also start the forwarding | Holds |
| [tombstones-across-a-node-mtu-fault](tombstones-across-a-node-mtu-fault.md) | 2027-01-10 | A bound on the wait of tombstones for anti-entropy let a fenced writer's truncation remove records | Open; the attempt was reverted |
| [joins-across-an-mtu-fault](joins-across-an-mtu-fault.md) | 2027-01-09 | Repeated stalls of a CONTROL connection start the forwarding of joins | Holds |
| [restart-after-trust-disks](restart-after-trust-disks.md) | 2027-01-09 | A restart before the last join waits again for a lost node | Open |
| [lost-member-replaced-first](lost-member-replaced-first.md) | 2027-01-09 | A substitute does not erase a loss that later joins depend on | Holds |
| [drained-standbys](drained-standbys.md) | 2027-01-09 | A drained node is the last resort for a quorum | Holds |
| [outdated-voters](outdated-voters.md) | 2027-01-09 | A node that stores no new cluster state for 10 s is down | Holds |
| [stale-assessments](stale-assessments.md) | 2027-01-09 | An assessment applies only to the observed incarnation | Holds |
| [lag-near-capacity](lag-near-capacity.md) | 2027-01-09 | Other nodes' lag raises the limit, which ends the cascade | Holds |
| [archive-reads](archive-reads.md) | 2027-01-09 | Archive reads continue with the node that answered | Holds |
| [decommission-beside-vacancy](decommission-beside-vacancy.md) | 2027-01-09 | A drain ignores vacancies in other partitions | Holds |
| [drain-without-space](drain-without-space.md) | 2027-01-09 | A drain names the nodes on which no remaining partition fits | Holds |
| [rebalance-without-space](rebalance-without-space.md) | 2027-01-09 | A rebalance ends and names the nodes without space | Holds |
| [small-node-blocks-rebalance](small-node-blocks-rebalance.md) | 2027-01-09 | Balancing skips a node on which no partition fits | Holds |
| [small-nodes-block-drain](small-nodes-block-drain.md) | 2027-01-10 | The share limit of a drain excludes nodes without space | Holds |
| [partitions-stay-on-full-substitutes](partitions-stay-on-full-substitutes.md) | 2027-01-10 | A full node returns uncopied partitions regardless of the eviction and share limits | Holds |
| [waiting-cases](waiting-cases.md) | 2027-01-09 | Four windows are shorter; the remaining waits follow from the fault model | Holds |
| [overloaded-substitutions](overloaded-substitutions.md) | 2027-01-09 | In a small simulation, substitutions under overload do not outlast it | Holds |
| [full-clusters](full-clusters.md) | 2027-01-09 | Partitions move by their measured sizes | Holds |
| [writer-lacks-zone](writer-lacks-zone.md) | 2027-01-09 | Writers declare the voters that they cannot reach, and nodes compare the connections of older ones | Holds |
| [health-with-shared-host](health-with-shared-host.md) | 2027-01-09 | Another writer's connection does not count for a writer of 0.3.0; one without a writer id still does | Holds |
| [full-voter-keeps-tombstones](full-voter-keeps-tombstones.md) | 2027-01-09 | Tombstones do not wait for replicas that exceed a voter's heap | Holds |
| [health-under-load](health-under-load.md) | 2027-01-09 | A single missed record restarts no wait for synchronization | Holds |
| [discarded-join-sources](discarded-join-sources.md) | 2027-01-09 | A join restarts at once if only silent sources are pending | Holds |
| [ignored-revocation](ignored-revocation.md) | 2027-01-09 | A valid access list applies even from a refused file | Holds |
| [cut-limit-prefix](cut-limit-prefix.md) | 2027-01-09 | A limit's unterminated prefix is refused | Holds |
| [cut-first-configuration](cut-first-configuration.md) | 2027-01-09 | Only a required end marker protects a first start | Holds |
| [non-utf8-arguments](non-utf8-arguments.md) | 2027-01-09 | Arguments are compared with their original bytes | Holds |
| [closed-standard-streams](closed-standard-streams.md) | 2027-01-09 | The launcher leaves no standard descriptor free | Holds |
| [overwritten-authority-key](overwritten-authority-key.md) | 2027-01-09 | Only a renewal replaces a key | Holds |
| [takeover-exit-code](takeover-exit-code.md) | 2027-01-09 | A takeover that times out exits with 3 | Holds |
| [stripped-log-name](stripped-log-name.md) | 2027-01-09 | Output keeps a name's trailing spaces | Holds |
| [follow-since-in-outage](follow-since-in-outage.md) | 2027-01-09 | A follower repeats its search through an outage | Holds |
| [stale-zookeeper-health](stale-zookeeper-health.md) | 2027-01-09 | A health check polls ZooKeeper's servers itself | Holds |
| [stalled-zookeeper-disk](stalled-zookeeper-disk.md) | 2027-01-09 | A ZooKeeper server counts only after a fresh durable write | Holds |
| [custom-node-prefix](custom-node-prefix.md) | 2027-01-09 | Clients and commands take the nodes' prefix | Holds |
| [reload-of-many-rules](reload-of-many-rules.md) | 2027-01-09 | Rules are indexed off the loop | Holds |
| [unchecked-connection-claims](unchecked-connection-claims.md) | 2027-01-09 | Only checked rights lift the control budget | Holds |
| [audit-external-rotation](audit-external-rotation.md) | 2027-01-09 | The audit log follows a replaced file | Holds |
| [audit-write-during-stop](audit-write-during-stop.md) | 2027-01-10 | A stop repeats a failed audit write | Holds |
| [takeovers-audited-twice](takeovers-audited-twice.md) | 2027-01-09 | No entry was lost; an open needs only a majority of seals | Holds |
| [contradicting-documents](contradicting-documents.md) | 2027-01-09 | Fifteen contradictions are resolved, one of them in the code | Holds |
| [blocked-audit-write](blocked-audit-write.md) | 2027-01-09 | A write that blocks for 5 s counts as failing | Holds |
| [uncounted-refusals](uncounted-refusals.md) | 2027-01-09 | The session counts every refusal | Holds |
| [zookeeper-secret-file](zookeeper-secret-file.md) | 2027-01-09 | Comments are not secrets, and health checks the file | Holds |
| [node-command-messages](node-command-messages.md) | 2027-01-09 | A drain names the nodes that it waits for; an unknown node remains an error | Holds |
| [incomplete-node-check](incomplete-node-check.md) | 2027-01-09 | `node check` and a start share their checks | Holds |
| [moving-logs-in-a-memory-test](moving-logs-in-a-memory-test.md) | 2027-01-09 | A test waited for records that a moving log does not send | Holds |
| [top-omits-writer](top-omits-writer.md) | 2027-01-09 | `log top` asks further voters for an unknown writer | Holds |
| [oracle-after-an-undone-rebuild](oracle-after-an-undone-rebuild.md) | 2027-01-09 | A rebuild's requirement applies only to its own history | Holds |
| [two-failing-seeds](two-failing-seeds.md) | 2027-01-10 | Two of 105,000 fresh seeds fail, for unknown causes | Open |
| [ownership-check-audited](ownership-check-audited.md) | 2027-01-09 | An ownership check has its own truncation index | Holds |
| [reused-address-blocks-rebuild](reused-address-blocks-rebuild.md) | 2027-01-09 | Another cluster's node counts as unreachable | Holds |
| [interrupted-zookeeper-sync](interrupted-zookeeper-sync.md) | 2027-01-09 | A start raises the epoch to that of the stored history | Holds |
| [damaged-snapshot-repeats-rollback](damaged-snapshot-repeats-rollback.md) | 2027-01-09 | The repair renames skipped snapshots | Holds |
| [outlived-certificates](outlived-certificates.md) | 2027-01-09 | Connections end with their certificates, and metrics need a rule | Holds |
| [outlived-zookeeper-certificates](outlived-zookeeper-certificates.md) | 2027-01-09 | Connections to ZooKeeper end with their certificates | Holds |
| [revived-segment-truncation](revived-segment-truncation.md) | 2027-01-10 | The orphan collector applies a segment's truncation only while a quorum lists it as open | Holds |
