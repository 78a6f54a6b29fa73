# A restart soon after `trust-disks` waits again for the lost node

2027-01-09. Open.

**Found by** an independent tester (a model), core part, in 1 of 9 rounds. All nodes were killed 0.5 s after `trust-disks` had given up a1. After their start, 512 partitions reported `SOURCE_MISSING` for a1,
and health asked for a second `trust-disks`. No record was lost.

**Cause.** This is the remainder of [lost-member-replaced-first](lost-member-replaced-first.md). With zone b's voter back, the substitute a2 completes a quorum, so it may join with the set for concurrent joins, which retains a1.
Its join replaces the `Member` that recorded the loss. Until a later join or barrier installs a set without a1, it is an ordinary node of the commit set, and a restart of the voters waits for it.

**Test,** expected to fail: `LostMemberScenarioTest.partitionResumesAfterARestartBetweenTheSecondAndThirdJoin`. It delays zone c's join, and shows `SOURCE_MISSING` deterministically.

**Rejected,** on paper:

- Tightening R18, so that every substitute's set omits the lost member. Zone c's join must retain all nodes of the other vacant zones, so no set permits both joins, and the controller has to order them.
  If the first joiner answers but cannot join, the partition then has no quorum although two zones are healthy. `substituteCompletesAQuorumWhileZoneCCannotJoin` requires that availability.
  A timeout that alternates the order would be a new mechanism in the controller.
- A loss flag in the commit set's entry. It removes the cause, but changes the stored format and the sufficiency of sources (R21). There was no time to validate that in the membership model.
