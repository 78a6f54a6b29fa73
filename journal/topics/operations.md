# Operations and security

| Entry | Date | Result | Status |
|---|---|---|---|
| [health-check](../health-check.md) | 2027-01-08 | A passing health check must mean that the next zone may be taken down | Partly superseded by [cluster-size](../cluster-size.md) |
| [audit-log](../audit-log.md) | 2027-01-08 | Every replica records opens and deletions as JSON lines; complete through 13,334 takeovers at once | Holds |
| [slow-logs](../slow-logs.md) | 2027-01-08 | A writer samples one append per log, and the operator polls the writers on demand | Holds |
| [process-budget](../process-budget.md) | 2027-01-08 | Memory, descriptors and connections have one budget per node, so one client cannot stop two zones | Holds |
| [replica-limit](../replica-limit.md) | 2027-01-08 | Every replica counts against the heap, and long logs are refused first. A day's takeovers fit in 1 GiB with a zone down | Holds |
| [retention-limits](../retention-limits.md) | 2027-01-08 | Logs have size limits, `log top` names the largest, and access rules are reloaded | Partly superseded by [truncated-configuration](../truncated-configuration.md) |
| [truncated-configuration](../truncated-configuration.md) | 2027-01-08 | A node refuses a configuration whose ambiguous end would remove a restriction | Partly superseded by [ignored-revocation](../ignored-revocation.md) |
| [tls](../tls.md) | 2027-01-06 | Mutual TLS separates nodes from applications, and reached 76 to 81% of the plaintext rate | Partly superseded by [certificate-validation](../certificate-validation.md) and [retention-limits](../retention-limits.md) |
| [certificate-validation](../certificate-validation.md) | 2027-01-08 | A process adopts only certificates that its peers would accept | Holds |
| [faulty-peers](../faulty-peers.md) | 2027-01-08 | Input from peers is checked where it arrives. Before, 266 of 300 random runs ended a node | Holds |
| [command-line](../command-line.md) | 2027-01-06 | The commands' window for bulk input, their start time and their exit codes | Partly superseded by [export](../export.md) |
| [deployment-files](../deployment-files.md) | 2027-01-06 | Running the units, alerts and dashboard exposed faults such as a zone loss without a critical alert | Partly superseded by [alert-tests](../alert-tests.md) |
| [alert-tests](../alert-tests.md) | 2027-01-08 | Tests of all alerts on realistic series found six that stayed silent | Holds |
| [jvm-settings](../jvm-settings.md) | 2027-01-06 | ZGC without huge pages was too slow, and nodes warm up before they vote | Partly superseded by [garbage-collection](../garbage-collection.md) and [planned-handover](../planned-handover.md) |
| [garbage-collection](../garbage-collection.md) | 2027-01-06 | Nodes and writers use G1 and keep few surviving objects. A node with 3,300 active logs has a median pause of 3.7 ms | Holds |
| [warm-up-latency](../warm-up-latency.md) | 2027-01-06 | Less allocation and limited inlining cut the p99 of a load's first seconds from 55 to 6 ms | Partly superseded by [fault-latency](../fault-latency.md) |
| [restart-with-unusable-tls-file](../restart-with-unusable-tls-file.md) | 2027-01-09 | A restart waits for usable TLS files | Holds |
| [torn-zookeeper-transaction](../torn-zookeeper-transaction.md) | 2027-01-09 | A ZooKeeper server drops a torn transaction at its start | Holds |
| [zookeeper-log-gap](../zookeeper-log-gap.md) | 2027-01-09 | A ZooKeeper server drops the transactions after a gap | Holds |
| [zookeeper-leader-without-voter](../zookeeper-leader-without-voter.md) | 2027-01-09 | A new ZooKeeper leader resigns when its voter returns to the election | Holds |
| [chroot-without-read-permission](../chroot-without-read-permission.md) | 2027-01-09 | A rebuild accepts a chroot path that it may not read | Holds |
| [idle-fencing-without-zookeeper](../idle-fencing-without-zookeeper.md) | 2027-01-09 | An idle writer learns of its successor without ZooKeeper | Holds |
| [admin-endpoint-outlives-tls](../admin-endpoint-outlives-tls.md) | 2027-01-09 | A node closes its admin endpoint before it releases its TLS contexts | Holds |
| [full-node-checkpoints](../full-node-checkpoints.md) | 2027-01-09 | A checkpoint's own bytes count as a cost, not as a reason for the next | Holds |
| [joins-without-zookeeper](../joins-without-zookeeper.md) | 2027-01-09 | Peers record the joins of a node without ZooKeeper | Holds |
| [writer-lacks-zone](../writer-lacks-zone.md) | 2027-01-09 | Writers declare the voters that they cannot reach, and nodes compare the connections of older ones | Holds |
| [health-with-shared-host](../health-with-shared-host.md) | 2027-01-09 | Another writer's connection does not count for a writer of 0.3.0; one without a writer id still does | Holds |
| [health-under-load](../health-under-load.md) | 2027-01-09 | A single missed record restarts no wait for synchronization | Holds |
| [ignored-revocation](../ignored-revocation.md) | 2027-01-09 | A valid access list applies even from a refused file | Holds |
| [cut-limit-prefix](../cut-limit-prefix.md) | 2027-01-09 | A limit's unterminated prefix is refused | Holds |
| [cut-first-configuration](../cut-first-configuration.md) | 2027-01-09 | Only a required end marker protects a first start | Holds |
| [non-utf8-arguments](../non-utf8-arguments.md) | 2027-01-09 | Arguments are compared with their original bytes | Holds |
| [closed-standard-streams](../closed-standard-streams.md) | 2027-01-09 | The launcher leaves no standard descriptor free | Holds |
| [overwritten-authority-key](../overwritten-authority-key.md) | 2027-01-09 | Only a renewal replaces a key | Holds |
| [takeover-exit-code](../takeover-exit-code.md) | 2027-01-09 | A takeover that times out exits with 3 | Holds |
| [stripped-log-name](../stripped-log-name.md) | 2027-01-09 | Output keeps a name's trailing spaces | Holds |
| [follow-since-in-outage](../follow-since-in-outage.md) | 2027-01-09 | A follower repeats its search through an outage | Holds |
| [stale-zookeeper-health](../stale-zookeeper-health.md) | 2027-01-09 | A health check polls ZooKeeper's servers itself | Holds |
| [stalled-zookeeper-disk](../stalled-zookeeper-disk.md) | 2027-01-09 | A ZooKeeper server counts only after a fresh durable write | Holds |
| [custom-node-prefix](../custom-node-prefix.md) | 2027-01-09 | Clients and commands take the nodes' prefix | Holds |
| [reload-of-many-rules](../reload-of-many-rules.md) | 2027-01-09 | Rules are indexed off the loop | Holds |
| [unchecked-connection-claims](../unchecked-connection-claims.md) | 2027-01-09 | Only checked rights lift the control budget | Holds |
| [audit-external-rotation](../audit-external-rotation.md) | 2027-01-09 | The audit log follows a replaced file | Holds |
| [audit-write-during-stop](../audit-write-during-stop.md) | 2027-01-10 | A stop repeats a failed audit write | Holds |
| [takeovers-audited-twice](../takeovers-audited-twice.md) | 2027-01-09 | No entry was lost; an open needs only a majority of seals | Holds |
| [contradicting-documents](../contradicting-documents.md) | 2027-01-09 | Fifteen contradictions are resolved, one of them in the code | Holds |
| [blocked-audit-write](../blocked-audit-write.md) | 2027-01-09 | A write that blocks for 5 s counts as failing | Holds |
| [uncounted-refusals](../uncounted-refusals.md) | 2027-01-09 | The session counts every refusal | Holds |
| [zookeeper-secret-file](../zookeeper-secret-file.md) | 2027-01-09 | Comments are not secrets, and health checks the file | Holds |
| [node-command-messages](../node-command-messages.md) | 2027-01-09 | A drain names the nodes that it waits for; an unknown node remains an error | Holds |
| [incomplete-node-check](../incomplete-node-check.md) | 2027-01-09 | `node check` and a start share their checks | Holds |
| [top-omits-writer](../top-omits-writer.md) | 2027-01-09 | `log top` asks further voters for an unknown writer | Holds |
| [ownership-check-audited](../ownership-check-audited.md) | 2027-01-09 | An ownership check has its own truncation index | Holds |
| [interrupted-zookeeper-sync](../interrupted-zookeeper-sync.md) | 2027-01-09 | A start raises the epoch to that of the stored history | Holds |
| [outlived-certificates](../outlived-certificates.md) | 2027-01-09 | Connections end with their certificates, and metrics need a rule | Holds |
| [outlived-zookeeper-certificates](../outlived-zookeeper-certificates.md) | 2027-01-09 | Connections to ZooKeeper end with their certificates | Holds |
| [compatibility-boundary](../compatibility-boundary.md) | 2027-01-10 | Nodes and clients run only from feature level 5 on, and `puffin-migration` raises a stopped cluster of any earlier release as its nodes start | Holds |
| [connection-renewal](../connection-renewal.md) | 2027-01-10 | A connection is replaced while it still works, so a timely renewal costs no recovery and no segment | Holds |
| [node-security](../node-security.md) | 2027-01-10 | Data files are owner-only, only registered nodes are nodes, and unsafe ZooKeeper set-ups are refused. A cut file can still lose TLS where plaintext is permitted | Holds |
| [zookeeper-environments](../zookeeper-environments.md) | 2027-01-10 | Our processes give the JDK a resolver that falls back to the last known addresses, and health asks the leader about servers that the connect string does not list | Holds |
| [loop-stalls](../loop-stalls.md) | 2027-01-10 | One monitor gives both the production metric and the trace, for two clock reads per message and about one system call per 0.5 ms of work | Holds |
| [repeatable-set-up](../repeatable-set-up.md) | 2027-01-10 | `--bootstrap` is safe at every start, `cluster init` is idempotent, and probes need no certificate | Holds |
| [election-connections](../election-connections.md) | 2027-01-10 | After a firewall has dropped the election connections, a leader is elected in under 3 s, where there was none after 120 s | Holds |
| [backup-directory-modes](../backup-directory-modes.md) | 2027-01-10 | The store creates its files and directories for their owner only | Holds |
| [backup-noexec](../backup-noexec.md) | 2027-01-10 | Fixed: the launcher loads zstd from the installation | Holds |
| [backup-outlasts-sigterm](../backup-outlasts-sigterm.md) | 2027-01-10 | Fixed: the shutdown has a timeout of 10 s | Holds |
| [backup-refused-start](../backup-refused-start.md) | 2027-01-10 | Fixed: a timeline is published after every step that the cluster can refuse | Holds |
| [backup-start-unreachable-cluster](../backup-start-unreachable-cluster.md) | 2027-01-10 | Fixed: it waits | Holds |
| [call-with-the-handshake](../call-with-the-handshake.md) | 2027-01-10 | The handler that identifies a call's connection now follows the TLS handler | Holds |
| [connections-outlive-trust](../connections-outlive-trust.md) | 2027-01-10 | `PeerCheck` is the one rule for nodes, clients, ZooKeeper and the gateway | Holds |
| [debug-log-payloads](../debug-log-payloads.md) | 2027-01-10 | The levels of gRPC, the HTTP client and the AWS SDK are fixed at `warn` | Holds |
| [faulty-writer-escapes-quotas](../faulty-writer-escapes-quotas.md) | 2027-01-10 | Nodes trust that an append in a later epoch is a recovery. KI-483 is open | Holds |
| [gateway-local-callers](../gateway-local-callers.md) | 2027-01-10 | A gateway with a certificate refuses anonymous TCP callers unless a flag admits them | Holds |
| [new-secret-locked-out-old-nodes](../new-secret-locked-out-old-nodes.md) | 2027-01-10 | Open znodes get their ACL only when no node has last started with release 0.3 | Holds |
| [node-check-passed-wrong-zone](../node-check-passed-wrong-zone.md) | 2027-01-10 | The check compares the zone with the node's copy of the cluster state | Holds |
| [rollback-without-quotas-unhealthy](../rollback-without-quotas-unhealthy.md) | 2027-01-10 | The guide and the error name the end marker | Holds |
| [shared-root-authority](../shared-root-authority.md) | 2027-01-10 | A node also refuses a trusted certificate that one of the other file has signed | Holds |
| [backup-obsolete-candidate](../backup-obsolete-candidate.md) | 2027-01-10 | Partly fixed: a start drops the consumers of an obsolete candidate, and the other cases are KI-532 | Holds |
