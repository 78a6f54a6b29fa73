# A clean stop was worse than a kill

2027-01-09

**Found by** an independent tester (a model), node part. a1 was stopped with SIGTERM, and zone c was lost 6 s later. Half of the partitions waited for zone c, although a2 and b1 were healthy.
After SIGKILL they resumed in 2 s.

## Cause

A stopped node has 10 s to return. Meanwhile a barrier left only zones b and c in the commit set, so a later join of a2 needed a witness in both. Every delayed substitution had that effect:
more than a third of a zone degraded, the limit of twice an even share, and a zone whose other nodes are draining.

## Fix

A barrier now names a standby in each vacant zone that has a running node. If another zone fails, the partition has no quorum, a substitute is chosen at once, and that standby is its zone's witness.

R21 demanded that a barrier's set name no vacant zone. It now demands that the set name no node that is to join. The conditions on sources and witnesses are unchanged.

## Safety argument

The [argument for standbys](standbys.md#safety-argument) uses the old condition only for this: one generation permits joins or a barrier, never both. That still holds. A join needs its node in the latest set,
a barrier needs every such node outside it, and a change of the node that is to join raises the generation.

- **No commit is lost.** The barrier gives every operation to a quorum of voters, all of which are in the installed set. A further entry only adds quorums that a join must cover.
- **One branch.** The argument holds for any installed set, and joins have always installed sets with nodes of vacant zones. With the set {a2, b1, c1}, one branch may use the witnesses a2 and b1, and another a2 and c1.
  The process on a2 holds one branch. To hold the other it must restart, which ends its continuity, and the quorum {a2, b1} then needs b1's answer.

`MembershipModel` now draws such sets, and finds no violation in 10,000 seeds of each of its five shapes.

Release 0.3.0 reads such a set and joins by it, but passes no barrier for it. The controller therefore names this standby only if all voters of the partition run a later release. It needs no feature level.

**Tests:** in `FailedNodeScenarioTest`, `zoneLossAfterCleanStopDoesNotStopCommits`, `zoneLossBesideZoneWithDelayedSubstitutionDoesNotStopCommits` and `rollbackOfStandbyInVacantZoneLosesNoRecord`.

## Cost

The standby's own failure needs a further barrier, and a restart in another zone before that barrier waits, as for every standby. A zone that fails or returns node by node causes more barriers.

**Rejected:** replacing a stopped node at once. A rolling restart would move every partition twice, and the other delays would keep their windows.
