# A restart soon after `trust-disks` waits again for the lost node

2027-01-09. Open.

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

## What the loss flag needs

2027-01-10, from reading the code; nothing was built. `completeJoin` would set the flag on the replaced lost member's entry, from feature level 6 on, and `findUncoveredEntries` would count a flagged entry that is not continuous as lost.
The flag must also reach `MembershipCodec`, the entry's hash and `equals`, `HistoryMerger`, which keeps a loss only for members, and `DiskTrust`, which must be able to revoke it.
It must be cleared when the node joins or is named as a standby again, and `completeBarrier` rebuilds every entry. The simulator's `SourceRule` and the membership model need the same rule before their seeds are evidence.
