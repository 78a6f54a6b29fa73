# Membership and the metadata store

| Entry | Date | Result | Status |
|---|---|---|---|
| [metadata-layout](../metadata-layout.md) | 2027-01-06 | The cluster state is one value in ZooKeeper, changed by batched compare-and-sets | Holds |
| [state-deltas](../state-deltas.md) | 2027-01-06 | Clients and nodes download only the changes of the cluster state | Holds |
| [state-spread](../state-spread.md) | 2027-01-08 | A node fetches a new state from a peer, so a silent ZooKeeper server stops no commit | Partly superseded by [cluster-size](../cluster-size.md) |
| [disk-identity](../disk-identity.md) | 2027-01-06 | Every start vacates the node's voters and compares its disk with a mark in ZooKeeper | Holds |
| [commit-set](../commit-set.md) | 2027-01-08 | A join needs sufficient sources, and no timeout relaxes that | Partly superseded by [standbys](../standbys.md) |
| [standbys](../standbys.md) | 2027-01-08 | Standbys and witnesses close a loss after two zone outages, and let a node be replaced while a zone is down | Partly superseded by [vacant-zone-standbys](../vacant-zone-standbys.md) |
| [unreadable-tails](../unreadable-tails.md) | 2027-01-08 | A join must wait for an unreadable tail, and health names the disk | Holds |
| [metadata-rollback](../metadata-rollback.md) | 2027-01-08 | Nodes accept only cluster states that descend from their own, so ZooKeeper's data may be lost | Partly superseded by [standbys](../standbys.md), [kept-histories](../kept-histories.md) and [in-process-restart](../in-process-restart.md) |
| [kept-histories](../kept-histories.md) | 2027-01-08 | A node copies a disk that an operator has given up before it changes it | Partly superseded by [unique-segment-ids](../unique-segment-ids.md) |
| [in-process-restart](../in-process-restart.md) | 2027-01-08 | A node restarts within its process after a fork or a disk error, instead of exiting | Holds |
| [controller](../controller.md) | 2027-01-06 | The controller replaces a stalled voter in 0.74 s of simulated time, and ignores short stalls and general overload | Partly superseded by [health-signal](../health-signal.md), [standbys](../standbys.md) and [cluster-size](../cluster-size.md) |
| [health-signal](../health-signal.md) | 2027-01-08 | One latency signal and one detector decide that a node is slow | Partly superseded by [slow-paths](../slow-paths.md) and [cluster-size](../cluster-size.md) |
| [join-order](../join-order.md) | 2027-01-08 | Partitions that writers use are joined first | Holds |
| [restart-quorum](../restart-quorum.md) | 2027-01-08 | Partitions without a quorum are joined first, and during the warm-up | Partly superseded by [commit-set](../commit-set.md) |
| [node-restart](../node-restart.md) | 2027-01-08 | The warm-up, not the journal's replay, dominates the restart of a loaded node | Holds |
| [zone-return](../zone-return.md) | 2027-01-06 | Latency during a zone's return came from a lack of cores, needless moves and long tasks | Holds |
| [zookeeper-snapshots](../zookeeper-snapshots.md) | 2027-01-06 | ZooKeeper's snapshots must be synced, or its servers do not start after a power loss | Holds |
| [zookeeper-operation](../zookeeper-operation.md) | 2027-01-08 | ZooKeeper servers survive a zero-filled log, and have access control and monitoring | Partly superseded by [znode-acls](../znode-acls.md) |
| [znode-acls](../znode-acls.md) | 2027-01-08 | ACLs are restored after a backup, and work with any digest algorithm | Holds |
| [rebuild-promise](../rebuild-promise.md) | 2027-01-09 | A rebuild could undo a state that a node accepted after its answer. Nodes now promise to accept none | Superseded by [rebuild-descent-and-order](../rebuild-descent-and-order.md) |
| [first-quorum-witnesses](../first-quorum-witnesses.md) | 2027-01-09 | A partition's first joins read every member | Holds |
| [cloned-witnesses](../cloned-witnesses.md) | 2027-01-09 | With five or seven zones, witnesses must include enough continuous nodes | Holds |
| [failed-process-supersedes-replacement](../failed-process-supersedes-replacement.md) | 2027-01-09 | An in-process restart yields to a later process | Holds |
| [superseded-at-horizon](../superseded-at-horizon.md) | 2027-01-09 | A node recognizes a rebuild by the lineage's gaps | Holds |
| [foreign-disk-marks](../foreign-disk-marks.md) | 2027-01-09 | Nodes write no mark to another cluster's store, and replace foreign ones | Holds |
| [registration-migrated-the-state](../registration-migrated-the-state.md) | 2027-01-09 | Only a starting node migrates the cluster state | Holds |
| [stale-marks-stop-new-cluster](../stale-marks-stop-new-cluster.md) | 2027-01-09 | `cluster init` resets the disk marks of an earlier cluster | Holds |
| [orphans-block-removal](../orphans-block-removal.md) | 2027-01-09 | The missing records of orphans do not block the removal of a node that they wait for | Holds |
| [returning-disk](../returning-disk.md) | 2027-01-09 | A node asks the voters before it removes replicas | Holds |
| [stalled-disks](../stalled-disks.md) | 2027-01-09 | A disk that completes no write for 2.1 s makes its node down | Holds |
| [vacant-zone-standbys](../vacant-zone-standbys.md) | 2027-01-09 | A barrier keeps a standby in a vacant zone, so a clean stop is no worse than a kill | Holds |
| [crash-loops](../crash-loops.md) | 2027-01-09 | A node that keeps restarting is replaced after 10 s | Holds |
| [joins-across-an-mtu-fault](../joins-across-an-mtu-fault.md) | 2027-01-09 | Repeated stalls of a CONTROL connection start the forwarding of joins | Holds |
| [lost-member-replaced-first](../lost-member-replaced-first.md) | 2027-01-09 | A substitute does not erase a loss that later joins depend on | Holds |
| [drained-standbys](../drained-standbys.md) | 2027-01-09 | A drained node is the last resort for a quorum | Holds |
| [outdated-voters](../outdated-voters.md) | 2027-01-09 | A node that stores no new cluster state for 10 s is down | Holds |
| [stale-assessments](../stale-assessments.md) | 2027-01-09 | An assessment applies only to the observed incarnation | Holds |
| [decommission-beside-vacancy](../decommission-beside-vacancy.md) | 2027-01-09 | A drain ignores vacancies in other partitions | Holds |
| [waiting-cases](../waiting-cases.md) | 2027-01-09 | Four windows are shorter; the remaining waits follow from the fault model | Holds |
| [discarded-join-sources](../discarded-join-sources.md) | 2027-01-09 | A join restarts at once if only silent sources are pending | Holds |
| [damaged-snapshot-repeats-rollback](../damaged-snapshot-repeats-rollback.md) | 2027-01-09 | The repair renames skipped snapshots | Holds |
| [confirmed-votes](../confirmed-votes.md) | 2027-01-10 | An unconfirmed state let a node truncate committed records in the simulator. One class now counts votes, by the confirmed state | Holds |
| [slow-condition-after-recovery](../slow-condition-after-recovery.md) | 2027-01-10 | A node that has a normal latency under a normal load loses its `SLOW` condition after about 6 s, instead of 120 s | Holds |
| [control-tasks](../control-tasks.md) | 2027-01-10 | Planning and the state's codec run on other threads, and the loops visit only changed partitions, mostly in slices. The nodes' stalls in a zone loss fell from 420-680 ms to 0-25 | Holds |
| [voters-that-peers-report](../voters-that-peers-report.md) | 2027-01-10 | Peers report a voter that fails their repair requests, and the controller removes it for three tombstone generations. R15 is unchanged | Holds |
| [commits-ahead-of-the-state](../commits-ahead-of-the-state.md) | 2027-01-10 | A writer counts the acknowledgements of voters that agree with each other, even if it lacks their state. No format changed | Holds |
| [lost-zookeeper-session](../lost-zookeeper-session.md) | 2027-01-10 | A race in Curator left its connection flag false. The connection state now belongs to each handle, and Curator is only a test dependency | Holds |
| [second-loss](../second-loss.md) | 2027-01-10 | The target of 1.5 s is met. The longest wait is 1.11 to 1.24 s, from 1.47 to 1.94 s, and 0.7 s of it is the stall timeout | Holds |
| [delayed-voters-are-reported](../delayed-voters-are-reported.md) | 2027-01-10 | Late pings no longer exclude a voter. Repair requests that time out can still exclude every node of a zone (KI-370) | Holds |
| [health-omits-awaited-node](../health-omits-awaited-node.md) | 2027-01-10 | Fixed. Health takes the awaited nodes from the rule that joins use | Holds |
| [level-5-lost-member](../level-5-lost-member.md) | 2027-01-10 | Fixed without a new format, because the node's entry already records its start (was KI-341) | Holds |
| [mtu-fault-in-zone-outage](../mtu-fault-in-zone-outage.md) | 2027-01-10 | Reports of peers need two zones and feature level 6. KI-486 is open | Holds |
| [replaced-disk-hides-records](../replaced-disk-hides-records.md) | 2027-01-10 | Fixed by zone witnesses, except for nodes that the restored state lacks or has given up (was KI-343) | Holds |
| [silent-nodes-of-joiners](../silent-nodes-of-joiners.md) | 2027-01-10 | A blocked joiner reports the nodes that it cannot reach, and health and `trust-disks` count them as missing | Holds |
| [silent-voter-beside-slow-disk](../silent-voter-beside-slow-disk.md) | 2027-01-10 | Beside a slow or full voter, a silent one is removed only after the restart timeout | Holds |
| [slow-disk-in-zone-outage](../slow-disk-in-zone-outage.md) | 2027-01-10 | The limits on substitution forbid its removal. KI-472 is open | Holds |
| [substitute-without-heap](../substitute-without-heap.md) | 2027-01-10 | The planner ignores the heap, and returns no partition. KI-473 is open | Holds |
| [trust-disks-lasts](../trust-disks-lasts.md) | 2027-01-10 | An isolated node no longer undoes the command, and from feature level 6 on neither does a restart. KI-342 and KI-16 each keep one narrower case | Holds |
| [whole-zone-witnesses](../whole-zone-witnesses.md) | 2027-01-10 | A join without a continuous source also needs every node of a majority of zones. That closes KI-343 except for nodes that the restored state lacks or has given up, where no rule can, and it adds one waiting case | Holds |
| [evidence-for-verdicts](../evidence-for-verdicts.md) | 2027-01-10 | KI-370, KI-381 and both cases of KI-492 are fixed. A symptom counts only if load cannot produce it. Three of 80 random overloads still mark a node (KI-570) | Holds |
