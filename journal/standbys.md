[first-quorum-witnesses](first-quorum-witnesses.md) and [cloned-witnesses](cloned-witnesses.md) close the first two cases under "Not covered".

# Membership with a zone down: standbys, witnesses and pending sets

2027-01-08

## Problem

The [commit set](commit-set.md) of 0.2.0 held zones, and had two faults with one cause: after a barrier, one zone alone could change the membership.

- **A loss.** Zone c fails and is excluded. Zone b fails. c returns, joins from a alone, and the two commit. c fails again, and a is restored with its
  ZooKeeper server from before c's return. When b returns, no running node knows of those commits. Only one zone's disks were faulty.
- **An outage.** With c down, the controller replaced no dead voter, so one more dead node stopped its partitions although its zone had healthy nodes.
  Simply allowing the substitute would have been the same loss, with the substitute in the role of c.

Both were reproduced on real processes. `ZoneOutageScenarioTest` scripts them. On 0.2.0 the first fails with "joined without the committed position", and the
second never commits again.

Implementing the fix found a third fault. A response named a generation, and counted in any membership with a number at least as great. Numbers repeat
after a restore. [Confirmed states](metadata-rollback.md#confirmed-states) did not close this: two nodes of different zones that are not members can confirm a state that is then lost.
`generationConfirmedByNonMembersLosesNoRecord` loses acknowledged records on 0.2.0 in five of five seeds, with no disk fault at all.

## Rule

The commit set holds nodes. It is the union of the installed set and of the pending sets proposed since.

1. A join or barrier runs at a generation whose latest set is its target, and installs that set. A join's target names the joiner, the voters and every
   node of the other vacant zones. A barrier's names the voters and no vacant zone. So one generation permits joins or a barrier, never both.
2. A node answers only while its disk holds that generation of that history. Each start of a node of the commit set raises the generation and ends its continuity.
3. Answers from a quorum of voters suffice. Otherwise **sources**: each quorum of the union has a continuous node that answered, or answered completely; and
   **witnesses**: each set has answers from a majority of zones.
4. While the set has only a quorum of zones, the controller names a standby in each. It stores nothing, and can be its zone's witness.
5. A response counts in a membership if it precedes that membership's last join, or follows the same join and knows of no further vacancy.

## Safety argument

States form a tree, because the metadata store can return to any of them. A process holds one branch. So does a disk, unless it is in the faulty minority of zones.

**After a fork, at most one branch completes a change.** Suppose X and Y are the first, on different branches, and X's generation was written first. X's installed set was
installed or pending at the fork, so X has a quorum Q of witnesses inside Y's union.
If Y read all of Q, one node of it is not faulty, and cannot hold both branches. Otherwise Y read a node of Q that is continuous. That process has run since before the fork and
still ran after Y's generation was written. X's witness had started before X's generation, by point 2, so it is the same process. If X or Y used a quorum of voters instead,
these are continuous and in every set, so they are witnesses, and the other change covers them in the same way.

**A completion can still be lost.** A change may run at a generation that both branches contain, and be recorded in one. Its set is then pending in the other, whose
changes therefore cover every quorum of that set. A node of it that answers has not stored the lost completion, and never will.

**No commit is lost.** Each operation that reached a quorum is on a quorum of the union, apart from faulty disks. Sources give it to the joiner, which may therefore replace its
own zone's nodes. It may also drop the standbys of a zone that has a voter: that voter joined after any lost completion in its zone, and so holds what that committed. It
must keep the nodes of other vacant zones, because it alone is not a quorum. A barrier gives every operation to a quorum of voters, and may drop anything else.

**Sources stop counting in other memberships.** A source has stored the vacancy. A membership in which that zone has a voter either has the same last join, and rejects
the further vacancy; or has an earlier one; or is a lost completion, whose generation the source has reached. Point 5 rejects all three, and accepts every true ancestor.

| Case | Treatment |
|---|---|
| Lost disk (R20) | The last voter counts as answered, because its zone is the faulty one. A lost standby is merely restarted |
| `trust-disks` | Drops the missing standbys and joiners first, and marks a member lost only if joins still wait. It trusts a disk's copy of the membership as it trusts its records |
| Drain, decommission | A draining standby is replaced by a barrier. Removal is refused while any set names the node |
| Rebuild (R23) | The proof and the rebuilt commit set include the standbys and joiners of every history. With last voters alone, a rebuild would have discarded an unreachable, promoted standby |
| History (R19) | Unchanged. With one complete peer, a substitute already copies without the grace period; a scenario now asserts it |
| Five and seven zones | "Two zones" becomes a majority of zones |
| Bounds | Beyond four pending sets the oldest two become their intersection, which is stricter. A zone has at most four nodes in the union; after that only those can join until a change completes |
| Format 2 | The zones' last voters become the installed set, and an unfinished barrier starts again. A state stored during an outage needs no excluded zone, and gets standbys by one barrier |

### Not covered

- A partition needs no witness until a quorum has joined it, so that a new cluster can start without one zone. A restore to before that moment is not protected.
- With five or seven zones, the first argument assumes that not two zones at once run clones beside their originals, in different branches. With three, any two changes share two nodes or a continuous one.
- Point 5 is exact for up to 255 changes between two joins; more count as a join. It takes 15 bits, so a rebuild now adds less than 2^38 to a generation, which allows over 1,000 rebuilds.

## Options

| Option | Assessment |
|---|---|
| Let one zone admit a node, as before | The loss |
| Require the other zone's voter as the witness | No substitution, which is the outage |
| Ask any node of the other zone | Two branches ask different nodes |
| Continuity per zone: the last voter answers after its zone's other nodes | The first design. It assumes that a zone is rolled back as a whole, needs two rounds, and blocks a substitution for good if a returning zone was proposed just before the voter died |
| **Continuity per node** (chosen) | One flag per entry. A standby's restart costs a barrier |
| Joins never drop nodes | No pending sets for joins, but every move would need a barrier, about four times its reads |
| Joiners propose | Competing proposals, and one more write per move. The controller proposes in the write that vacates the zone |
| Generations with a hash, and a list of ancestors | Needs a stored list, and responses beyond it must be requested again. The vacancy mask needs no stored field |

A side effect of point 5: a proposal or a standby's restart changes no vacancy, so commits do not wait for that state to reach the client.

## Model

`MembershipModel` runs the production `Membership` class. The store switches to any state ever written, clients count by any such state, and single disks of the faulty zones
are emptied or rolled back. Violating seeds, of 20,000 for each three-zone shape and 5,000 for the others:

| Rule | 3 x 1 | 3 x 2 | 3 x 3 | 5 x 2 | 7 x 2 |
|---|---|---|---|---|---|
| As built | 0 | 0 | 0 | 0 | 0 |
| No witnesses | 33 | 32 | 20 | 1 | 0 |
| Votes by generation number, as in 0.2.0 | 3 | 60 | 96 | 5 | 0 |
| Votes ignore vacancies | 1 | 24 | 40 | 2 | 0 |
| Votes ignore the changes since the last join | 7 | 98 | 97 | 6 | 2 |
| A standby stays continuous when it restarts | 0 | 1 | 0 | 0 | 0 |
| No witnesses for pending sets | 0 | 0 | 0 | 0 | 0 |
| A join drops other vacant zones' joiners | 0 | 0 | 0 | 0 | 0 |

The rule as built also passed ten times as many seeds, 700,000 in all. The model did not catch the last two mutations, so those two clauses rest on the argument above.

## Time until writable

`bench/run-healing zone-down-node-killed` and `zone-down-node-silent`, with `--logs 4000 --rate 10000 --duration 26s --node-capacity 1GiB`, 1,024 partitions. Zone c is killed
with its ZooKeeper server. Ten seconds later the controller's node gets SIGKILL or SIGSTOP, which is the worst case because the role must move first. All processes shared one
32-core machine with other work, at a load average of 45 to 109. No append failed and every log verified. On 0.2.0 these partitions never resume.

| Nodes | Fault | Seconds until every partition has two voters | Greatest append latency, seconds |
|---|---|---|---|
| 3 x 2 | Killed | 1.55, 1.47, 1.40 | 1.61, 1.52, 1.49 |
| 3 x 2 | Silent | 1.76, 1.64, 1.31 | 1.84, 1.64, 1.32 |
| 3 x 3 | Killed | 1.41, 1.68, 1.09 | 1.33, **2.34**, 1.12 |
| 3 x 3 | Silent | 1.17, 1.29, 1.35 | 0.20, 1.19, 1.32 |

The 2.34 s run had the load average of 109, and a median latency of 21 ms; it misses the target of 2 s. In the 0.20 s run the writer apparently had no segment on the failed node.
Detection takes 0.7 s, and a new controller about 0.2 s more. The rest is 342 or 512 joins. The time with 40,000 logs, and on separate machines, is not measured.

An upgrade during an outage was also run once on real processes: 3 x 2 nodes of 0.2.0 excluded zone c and stopped. The four survivors resumed on this version without it, then lost
one node and resumed again, and the cluster was healthy after c's return.

## Wrong guesses

- That the existing limits on substitution could stay. With three nodes per zone and two dead, the survivor's share exceeded the cap, and the second death waited 10 s as a
  "degraded zone". A partition without a quorum now ignores all limits.
- That "down" is known to every controller. A successor had not yet seen 0.7 s of silence from the lost zone, so it moved half of the partitions 0.6 s late: 1.97 s until
  writable. It now counts any silent node as absent. In the other direction, it proposes only nodes that it has heard from, because a dead node in a pending set can be awaited.
- That a node without counted silence answers. The controller counts none while it is isolated. When its only peer returned from a restart, it took the dead zone for healthy and proposed it;
  the restarted peer then waited for that zone for good. `NodeFaultIT` found this, after thousands of seeds had not. A proposal now needs a recent answer.
- That a new cluster's third zone could join like a returning one. It waited for a controller and a proposal, which shortened every warm-up. A first start now names its node.
- That a returning zone joins only after the controller has noticed a second failure. It can be proposed in the 300 ms before, and `trust-disks` then refused, because it took that zone's last voter for restarted.
