# Commits that do not wait for a new cluster state

Topic: membership. Date: 2027-01-10. Result: A writer counts the acknowledgements of voters that agree with each other, even if it lacks their state. No format changed.

## Problem

When the controller removes a lost zone's voters, the two others answer with a new generation at once. R17 let a writer count those answers only with the new state.
That state needed a confirmation by a second zone, a notice, a request, an encoding, a decoding and an adoption, all in code that had hardly run. Every commit of every writer waited for this chain.
In [the trace of a zone loss](zone-loss-remainder.md#where-the-slow-appends-are), it delayed 4,900 records by about 35 ms. That is 4% of a second's records, so it alone set the p99 of the loss's first second.
A rolling restart showed the same: its first stop had a second with a p99 of 27 and 31 ms, and the later stops had 9 or 10. Each join caused the wait again.

## Options

| Option | Assessment |
|---|---|
| A shorter chain: push the delta, and warm its code up | Two round trips between zones and a disk write remain, and on separate machines the slowest step of any of them |
| Nodes answer at the old generation until the new one is confirmed | A node would need two memberships, one for votes and one for joins. The writer would still wait for the state, only later |
| **The writer derives what it needs from the answers** (chosen) | An answer already names its node's last join and vacant zones. Only the writer changes, so it works at level 5 too |

## The rule

`Membership.selectAgreeingZones` accepts answers that meet three conditions. They come from members that the writer's confirmed state has as voters. They all follow the same join. None knows of a vacancy in the zone of another.
A frame commits if a quorum meets either the old conditions or these. The two sets are never mixed: a removed voter that has not heard of its removal meets the old ones, and the voter that has heard meets the new ones.

Only append streams use the rule. Opens and queries still wait for the state, because some of them reason about *all* voters (R9, R26).

## Safety argument

The old rule is needed because a voter that has served as the source of a join must not complete a quorum with the member that the join replaces. The joiner would lack that commit.

Take a quorum Q that meets the new conditions.

- **In one history,** all of Q answered between the same two joins. Between joins, voters are only removed. The latest membership that any of Q held has all of Q as voters, since its holder knows of no vacancy among them and the ids match.
  A writer with that membership would have counted Q by the old rule. The new rule thus commits nothing that could not have been committed before; it only omits the fetch.
- **That membership may be unconfirmed, and later lost** (R23). The known failure of an unconfirmed state is that its high generation makes a stale answer *precede* its last join. The new rule never uses that clause: it compares joins for equality.
  A voter on a lost branch behaves like one that has not received any state, except that it may name more vacancies, which only shrinks Q.
- **Across a fork,** equal numbers may name different joins. A branch that replaces a member of Q needs sufficient sources, and so a member of Q that knows of that vacancy, or of the join. Its answer then either names the vacancy, or has a join that the replaced member can reach only
  on another branch, on which a join has completed too. R23 permits that only for joins from one common state, in which the replaced member was already vacant. A rebuild gives every voter a new id, so the writer's state matches none.
- **A stream keeps one generation per member,** its latest, also for earlier frames. An answer from before a join is then counted as following it. The old rule permits the same, because that answer precedes the join and the member is still a voter.

The third point is the least obvious, so it was checked. `MembershipModel` already let a client count by any state that was ever written, with forks and rolled-back disks. It now also counts by the new rule, and raises the generations of earlier answers.

| Variant | Result |
|---|---|
| The rule | No violation in 10,000 seeds for each of five cluster shapes, or in 500,000 for each of the two with three zones and spare nodes |
| Without the vacancies | Violations at seeds 37 and 11 |
| Without the equal joins | Violations at seeds 25 and 1. The simulator's oracle also fails `replacedVoterFormsNoQuorumWithAVoterThatKnowsOfItsSubstitute` |
| Without the equal member ids | No violation in 20,000 seeds. The condition stays, because the argument above uses it for rebuilds, which the model lacks |

`commitsNeedNoNewStateWhileAVoterLeavesAndJoinsAgain` drops every request of the writer for a state, and fails without the rule.

## Cost

A writer that lacks the state does not send to a new voter, which then skips those records and copies them (R6). That already happens between a join's copy and its completion.
Because its commits no longer stall, such a writer asks for the state's version at every tick. The gain is in [the measurements of the first second](zone-loss-first-second.md).
