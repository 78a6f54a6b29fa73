# A restart soon after `trust-disks` waits again for the lost node

2027-01-09. Partly fixed on 2027-01-10 by the [loss flag](#the-loss-flag). Its safety argument had [a gap](second-reading-0.4.md#the-loss-flag-lost-records), so the flag now ends when all zones vote.

**Found by** an independent tester (a model), core part, in 1 of 9 rounds. All nodes were killed 0.5 s after `trust-disks` had given up a1. After their start, 512 partitions reported `SOURCE_MISSING` for a1,
and health asked for a second `trust-disks`. No record was lost.

**Cause.** This is the remainder of [lost-member-replaced-first](lost-member-replaced-first.md). With zone b's voter back, the substitute a2 completes a quorum, so it may join with the set for concurrent joins, which retains a1.
Its join replaces the `Member` that recorded the loss. Until a later join or barrier installs a set without a1, it is an ordinary node of the commit set, and a restart of the voters waits for it.

**Test,** expected to fail: `LostMemberScenarioTest.partitionResumesAfterARestartBetweenTheSecondAndThirdJoin`. It delays zone c's join, and shows `SOURCE_MISSING` deterministically.

## Attempts

**The substitute joins first and alone.** R18 was tightened, so that every substitute's set omits the lost member, and the controller proposed the substitute alone if it completed a quorum. The test above passed.
But zone c's join must retain all nodes of the other vacant zones, so that set does not permit it. While the substitute answered and could not join, the partition had no quorum although two zones were healthy:
`zoneCCompletesAQuorumWhileTheSubstituteCannotJoin` failed in five of five seeds. The opposite order is excluded by `substituteCompletesAQuorumWhileZoneCCannotJoin`.
A timeout that falls back to concurrent joins would only narrow the window, and was not built.

**The substitute's join drops the lost member from the set that it installs,** if there are three zones and the set names all of them. All of `LostMemberScenarioTest` passed, and 300 seeds of outage sequences.
It is not released, because it relaxes R18: the installed set was never proposed. The wait costs one repeated command, and an error in that rule would cost records.

- The argument for it: a history without that join still has the lost member, which is not continuous. Its next change therefore needs answers from both other zones (R21), and those are witnesses of the smaller set too. This does not hold with five zones.
- The membership model, with more frequent losses, found no violation in 250,000 seeds with 26,000 such joins. That is weak evidence: it also passed the same change with five zones, in 40,000 seeds, for which
  [a counterexample is suspected](lost-member-replaced-first.md).

**Not built:** a loss flag in the commit set's entry. It changes the stored format and the sufficiency of sources (R21).

## The loss flag

From feature level 6 on, the join that replaces a lost member marks that node's entry in the commit set, and a marked entry counts as having answered. The mark ends with the entry, when the node joins or a barrier installs it as a standby,
and in a rebuild, because the node may have rejoined in another history. The sets themselves are unchanged, so R18 is not relaxed. The commit set's encoding gets a mask only while an entry is marked, and other states keep their bytes and checksums.

**Safety (R21).** A node that is not its zone's last voter answers a join with no replica. So the mark gives the joiner exactly what it would receive if that node started with an empty disk: the answer of a node that is not continuous.
R21 already accepts that answer, and no operator is involved in it. Such an answer is worthless, which R21 tolerates for the nodes of a faulty minority of zones, and this node's disk is known to be lost. Before the substitute's join it counted in the same way.
The mark does not count toward a lost quorum, because the substitute has merged sufficient sources. So it never causes `STATE_LOST`.

I first planned two more conditions: that the substitute has answered, and that no other zone has a lost member. The argument needs neither, and the rule for sources already requires the first wherever it matters.

**Evidence.** The former expected failure passes in five seeds. The membership model was no evidence at first: a counter showed that only 2 reads in its 50,000 seeds depended on a mark.
A second test now starts each seed with such a replacement and stops most nodes. In 2,000 seeds each, 611, 528 and 344 reads depend on it, with 3 x 2, 3 x 3 and 5 x 2 nodes, and none violates the invariant. The model's faulty zones are fixed, so it does not try a second fault in another zone.
The simulator's `SourceRule`, which decides when a wait is excused, has the same addition and so became stricter.

`mustExcludeLostMember` is now needed only at feature level 5, and can go with it.
