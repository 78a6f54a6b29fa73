# Partitions waited again for a node that `trust-disks` had given up

2027-01-09

**Found by** an independent tester (a model), core part. Three zones of two nodes restarted without a1. `trust-disks` reported "0 remain blocked", but 137 of 1,024 partitions
stayed at one voter, and health named a1 again. A second command resumed them. No record was lost.

**Cause.** Only the zone's `Member` records a loss. The set for concurrent joins retains every node of the vacant zones (R18), so it retained a1. If a2 joined first, it replaced
that `Member`, and a1 was again an unread node in a quorum without a continuous source. A member that is lost by R20, and whose node then dies, had the same effect.

**Fix.** A substitute may join with a set that retains its zone's lost member only if that join completes a quorum of voters, which are sufficient sources for later joins.
Otherwise the controller proposes the other zones' joins first. If only such substitutes remain, it proposes one of them alone, and that set omits the lost member.

**Safety.** `canJoin` has one more condition, and the controller chooses among proposals that it could make before. So every history is one that R18 and R21 already permitted.
No stored or sent field changes. A joiner of 0.3.0 does not check the condition, but a controller of 0.3.1 does not name it early.

**Tests:** `LostMemberScenarioTest`, and `MembershipTest.letsASubstituteRetainALostMemberOnlyIfItCompletesAQuorum`.

**Cost.** Such a substitute starts after another zone's join. With three zones, the quorum needs that join anyway. With five or seven, a target that answers but cannot join
also delays the substitutes, until they can complete a quorum.

**Remaining.** After a join that completes a quorum, the lost node stays in the commit set until the next barrier, like any dead node. A further restart in that interval waits for it;
see [restart-after-trust-disks](restart-after-trust-disks.md) and [waiting-cases](waiting-cases.md).

**Rejected,** on paper:

- Removing the lost entry when the substitute's join completes. The installed set would then be one that was never pending. With five zones, a history in which the lost node counts as a witness
  and one without that node can then share only a node with a rolled-back disk.
- A loss flag in the commit set's entry. It changes the stored format and the state's hash, so it would protect no cluster below feature level 5.
