# `trust-disks` did not last

Topic: membership. Date: 2027-01-10. Result: An isolated node no longer undoes the command, and from feature level 6 on neither does a restart. KI-342 and KI-16 each keep one narrower case.

**Found by** a reviewer and a tester of earlier releases (both models). [Zone witnesses](whole-zone-witnesses.md) make the command more frequent, so both bugs mattered more.

## A given-up node that still runs (KI-342)

**Symptom and cause.** A node that reaches ZooKeeper but no peer restarts when it is given up, and every start makes joins wait for it again.

**Fix.** A given-up node records its start only once it has reached nodes in a majority of zones, without which it could not join anyway. Postponing a start is a pause, so safety is unaffected.
It waits only if the nodes that are not given up span a majority of zones. Otherwise nodes with new addresses could wait for each other, because only a start records an address.

**Still open** for a node that can connect to its peers while they cannot connect to it. A starting node refuses its peers' handshakes, so asking a peer to probe it proves nothing. Waiting for an incoming connection fails for a node with a new address, and a fixed delay only narrows the window. Neither was built.

**Tests.** `LostMemberScenarioTest.trustDisksEndsTheWaitForAnIsolatedNodeThatStillRuns`, which was an expected failure. `trustDisksEndsTheWaitForANodeThatOnlyItsPeersCannotReach` is the new one.

## A restart before the barrier (KI-16)

**Symptom and cause.** The join that filled the last vacancy cleared the flag of a replaced, given-up member, so a restart before the next barrier waited for that node again.

**Fix.** The flag now lasts until the node starts or leaves the commit set. The clearing was the first answer to [a loss](second-reading-0.4.md#the-loss-flag-lost-records) in which the flagged node had started, and had rejoined in a lost history. Since [each start ends the flag](lost-member-after-restore.md), that loss is excluded twice.

**Safety (R20, R21).** A flagged state precedes the node's start, and so every generation at which it can vote or witness. A flagged entry is not continuous, so it is never the decisive witness: with any further silent zones that complete a quorum, the sources are insufficient.
The node's later join needs a quorum of voters or all other nodes, which store a later generation first. After a restore to the flagged state, one of them refuses it, or the join lacks zone witnesses.
The states before the last join and after the barrier already did without that node, so the remainder of the fault model does not grow. The encoding is that of 0.4.0.

**Evidence.** The model that replaces a given-up member and then moves its faults had no violation in 50,000 seeds each of 3 x 2 and 3 x 3 nodes. It was not run with five zones. The two scenarios of the earlier loss pass unchanged, and `partitionResumesAfterARestartBetweenTheLastJoinAndTheBarrier` is no longer an expected failure.

**Still open** at level 5, which cannot store the flag. Exempting every replaced entry of a given-up node would need no format, but it is unsafe: a statement about one partition would exempt that node in another, where it may have joined in a lost history.
