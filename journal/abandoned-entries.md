# Nodes recover abandoned metadata logs (2027-01-08)

## Problem

R25 recovered segments only. If a truncation's commit notice was lost, the next open failed after its seal, and a node restarted, then nobody
could prove the last metadata entry. Until a further open, `getRange`, `describeLog` and `resolveAppend` timed out, and reads returned records whose
truncation had been acknowledged. On real processes, writer kills during an outage left 36 of 3,000 logs so. The manual listed this as a limit, and the
simulator's progress check exempted such logs and always opened them first.

A second case of the same kind: R25 required a sealed quorum. With one sealed voter and another zone down, no relay could commit and no recovery started.

## Options

The ambiguity needs a ballot above the failed opener's, as [abandoned-opens](abandoned-opens.md) shows. In a metadata log the ballot was the log's epoch.

| Option | Assessment |
|---|---|
| The node uses the next epoch | An application that supplies consecutive epochs is fenced by nobody |
| Recovery epochs from 2^62, as in segments | Every later opener needs one too, and the promise no longer makes a log's epoch unique |
| The opener's entry names its donor, and replicas accept relays below their promise | Unsafe: a minority's later entry outranks the relayed one that a quorum holds |
| Truncation points merge by maximum, without a ballot | A fenced owner's truncation could take effect after its successor's open |
| A round in every position | Correct, but changes every stored position and the append path |
| **The entry's index is the round** (chosen) | A metadata log's indexes only order its entries, and its trim index was unused. No stored format changes |

## Rule

A node asks a quorum to **reserve** an end. A replica grants it if the epoch is not below its promise and the end is at least 2^32 above both its own end
and its last reserved one. It stores the end as its trim index, and from then on neither accepts nor acknowledges an entry below it. The node writes the
donor's entry at (promised epoch, reserved end), and a relay commits it. An opener or owner that is refused within its own epoch makes a reservation too. The
owner then repeats its entry; the opener repeats its entry if the donor is unchanged or is that entry, and otherwise loses its epoch as in a race.

## Why it is safe

This is Paxos with the ballot (epoch, end).

- **One sender per ballot.** A replica grants an end once, a join keeps the greatest, and ends that share a granting replica are 2^32 apart.
- **A reserved end exceeds every entry of the epoch that ignores it.** Such an entry follows its donor's or a committed one. The donor's end is a reserved
  one, which a quorum knows, or exceeds an end that a quorum knows by one per uncommitted open in between. An opener never takes its end from a minority's reservation;
  a first design did, and then the distance had no bound.
- **Only equal positions prove a commit.** A recovered entry need not include the opener's, although it is later in the same epoch. `CommitTracker` and the oracle
  therefore require equal ends in a metadata log. A joiner that merges an entry with a later reservation does not acknowledge it.
- **The owner needs no donor.** Its first entry is committed, so a recovery can only choose one of its own entries, and its latest includes them all.
- **An epoch has one first entry.** A first version let the opener build a second entry on the new donor. Both listed the same new segment, so its records seemed to prove the
  discarded entry committed, and a node reported a conflict that stopped the partition (one seed in 36,000).
- **EPOCH and P4.** The entry keeps its own epoch and ranges, and no promise exceeds one that an opener requested.

A recovery now starts when any voter refuses the relay and the relay does not commit. That voter's refusal stops the tail's writer anyway (R12). One cost remains: an open that
stalls for over 2 s, with only a minority sealed or with an entry that it has not seen, can lose its epoch to the recovery, and then fails as in a race.

The reader's workaround, which inferred a truncation from trimmed or deleted segments, is removed. `resolveAppend` waits for the recovery instead of reporting an acknowledged append as unknown.

## The clock of outcome expiry

The opener's clock alone stamped and expired the epochs' ranges. Two days ahead, it expired outcomes at once; two days behind, it shortened their retention; ten years ahead, it kept
them until the cap of 100,000. The opener now uses the median of its clock and those of the granting nodes, which are at least two, so no single clock decides. A stored expiry beyond the
longest retention is replaced. The nodes' minimum would have been safe against early expiry only.

## Tests

All cases of `AbandonedEntryScenarioTest`, and the three of `OutcomeExpiryScenarioTest` with a wrong opener, fail on release 0.2.0. The progress check now runs every kind of
query before it opens anything, and the oracle refuses a read of a record whose truncation was acknowledged.

With the fixed delay of 2 s and delayed metadata entries, 66 of 1,000 seeds reached a node's reservation and none a client's. Seeds now draw the delay from 1 ms to 2 s: 286 and 114 of
2,000 reach them, without a violation.

Two mutations were tried with that fault. Accepting an entry below the reserved end failed at seed 144. Counting a later entry as an acknowledgement of an earlier one survived 800 seeds, so
`CommitTrackerTest` now has that case.
