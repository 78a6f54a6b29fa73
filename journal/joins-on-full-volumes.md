# Joins on full volumes

Topic: capacity. Date: 2027-01-10. Result: A join or barrier copies a tail only if it fits, and otherwise waits; omitting the tail lost records and was removed.

## Problem

While two zones are full, the third stores every pending append, up to 4 MiB per log. R18 made each join and barrier store those tails, and
[they took the last files](join-filled-volume.md). The invariant is now that no copy takes the files for seals, truncations and checkpoints.
`AdmissionPolicy` enforces it, with the size of each tail. `JoinAdmission` decides what a join does about a refusal.

## Options

1. **Wait.** This is safe, but after restarts of both full nodes no quorum remains to truncate anything. It is what a barrier and a third voter do, because a quorum exists without them.
2. **Drop a tail that the sources prove uncommitted**, as the tester proposed. After a restart they prove nothing: the restarted disk may be an older copy, so a tail on one other node may be committed. Not built.
3. **Store the position without the records.** Release 0.4.0 would count it as an acknowledgement and commit with one copy, and the loss of the donor's disk would leave a position that nobody can complete. It needs a new format. Not built.
4. **Discard committed records that two other zones hold.** This needs an agreement among the full nodes, and gives up copies of acknowledged records for unacknowledged ones. Not built.
5. **Omit the tail if the donor is indispensable.** Built in 1e420b5d, and removed because [it lost records](omitted-tail-lost.md). Option 1 remains. The sections below describe that commit.

## The rule

A tail is copied if the volume then still has space for a takeover's tail (4 MiB, or a 24th of a small capacity). Otherwise:

- A barrier, or a join beside a quorum of responsive voters, waits. It still applies commits and trims, so truncations free its volume. It releases its slot and repeats once a second.
- A join omits the tail under the conditions below. It stores everything else: promise, commit position, trim index and timestamp.
- Any other join restores a quorum, so it may use the takeover's space too, and waits only beyond that.

A substitute with 1,024 replicas or more also adds none to an exhausted volume.

## The argument for the omission (R18), which is wrong

The conditions are: there are three zones; the joiner J is its zone's last voter; a voter D has the greatest position, and reports no damage; and in the membership *after* this join, no answers are sufficient without D's.

The last condition implies that J and D are the only voters. Let T be a tail that J omits and that is committed.

- J is an ordinary lagging voter. It acknowledges only what it stores, and has the greatest promise.
- Until the next join or barrier, every quorum includes D. A start of D removes its voter, so D is continuous in any such quorum, and has T.
- The next join or barrier reads D. Until one of them installs a set, proposals only add quorums and witnesses, and starts only end continuity, so D stays indispensable.
  If D's disk is current, that join finds T. If it is not, D is the faulty zone, so J's disk was current, and J never acknowledged T. Then T was committed by D and a node N of the third zone.
  J's join kept N in the commit set, because it names all nodes of the other vacant zones, and J is no substitute. The quorum of D and N must be covered as before, by N's answer.
- That next join either copies T or meets these conditions itself. A third voter and a barrier always copy, so T is on two nodes before a quorum can do without D, or N leaves the set.

If D's disk is lost and J's was rolled back, T is lost, as it would be had J waited. With five zones, two faulty disks are within the model, so no tail is omitted there.
Neither the wire nor the disk format changes, and a node of 0.4.0 applies the same test of sufficient answers.

## What the simulation found

`FullVolumeJoinScenarioTest` fills the blocks or inodes of two zones, sends 24 tails that do not fit, and applies one to four restarts or pauses, with one or two nodes per zone. It then opens and truncates every log.

| Version | Failed seeds |
|---|---|
| Joins ask no policy | 11 of 12 |
| The rule above | 12 of 300 |
| With `PartitionPlanner.returnVacancies` | 0 of those 12, and 0 of the first 32 |

All 12 had two nodes per zone. The controller had given both vacancies to substitutes whose volumes turned out to be full, and a substitute may omit nothing. A partition without a quorum now returns from a full substitute to its last voter.

`omittedTailIsNotLostWhileItsDonorIsUnreachable` commits tails on D and N, rolls N back undetected, lets a node omit them, and isolates D. It fails if the third voter omits them too.

## Costs and limits

- A full node that restarts under load stays out until its volume has space for the tails in flight, or the partition needs it. While a barrier waits, a further restart waits for the silent node.
- A takeover needs its tail on two nodes. While the third voter waits, logs can be opened only as fast as truncations free space.
- KI-460 remains: a join that may not omit a tail can be the one that a quorum needs. Option 3 would end that wait.
