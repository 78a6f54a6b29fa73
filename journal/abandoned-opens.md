Superseded in part by [abandoned-entries](abandoned-entries.md): metadata logs are recovered too, and a recovery needs no sealed quorum.

# Readers after an open that never finishes

## Problem

An opener seals a segment, and then crashes or times out. If the writer's last records are acknowledged but not provably committed, the
seal refuses the relay that would prove them. Until the next open, tail queries failed and tailing readers stopped short of acknowledged
records. Fault runs on real processes hit this, and the simulator exempted such logs from its progress check for streams.

## Why waiting or copying cannot work

A reader sees zone A with 6 records and zone C with 5, both sealed. B is down. Either B has 6 and the sixth was acknowledged, or B has 5
and a paused opener has chosen 5 from the grants of B and C. The first case requires the answer 6. The second forbids it, unless that
opener's choice is invalidated first. So progress needs a higher promise.

| Option | Assessment |
|---|---|
| Let a timed-out open continue in the background | Does nothing after a crash, and may fence a writer long after the call has failed |
| Keep acknowledgements on disk | Helps only while both acknowledging zones are reachable |
| A reader or node opens the log at the next epoch | Consumes an epoch, so an application that supplies consecutive epochs is fenced by a reader |
| A second marker in the opener's epoch | Unsafe: a later recovery that sees both cannot tell which one committed |
| **A node recovers the segment at an epoch that only the segment knows** (chosen, R25) | Below |

## Why R25 is safe

Recovery of a segment is single-decree Paxos on its end, and the log's epoch was merely a convenient ballot. Any ballot works if it has
one sender. Recovery epochs get that from R2: each attempt has a random owner id, and needs a quorum of grants to that id. An opener at an
ordinary epoch still accepts an equal promise as its own, because the metadata log made it unique.

- **No writer is fenced by it.** A node starts only when a quorum already has a higher promise than the tail's epoch, so no append of that epoch could commit.
- **No opener is fenced by it.** The opener repeats the segment's recovery above the promise. Whether it owns the log is decided by its entry, as before.
  If its earlier marker had committed, every later quorum contains it, and the end stays the same.
- **Tombstones.** A node's seal can recreate a deleted segment on a peer, as a relay can. The marker commits only through a relay, so the relay's check of the
  tombstone generation still hides the result from clients.
- **Termination.** A node's delay is 2 s plus a random time whose limit doubles up to 16 s. An opener retries within milliseconds, so it wins.

Recovery epochs start at 2^62, the greatest epoch that an application may supply, so the ordinary path is unchanged and a `FencedException` never reports one.

## What remains

Superseded by [abandoned-entries](abandoned-entries.md), as is the condition that a quorum must be sealed.

The metadata log has the same ambiguity if an entry was in flight, and there the ballot is the log's epoch. Separating them would change every stored position.
Records do not depend on that entry, so reads and tails proceed. Only answers that state the truncation point, the deletion or the epoch wait for the next open.
An entry is in flight for milliseconds per truncation, whereas a busy log always has records in flight.

## Tests

`AbandonedOpenScenarioTest` scripts the case above, an opener that wakes with a shorter or a longer tail, a collision of epochs, and a seal of a minority. The progress
check now requires every stream to catch up without a takeover. With the default delay, 2 of 300 seeds reach a node's recovery. With a delay of 1 ms, 35 of 300 do, and
2,500 such seeds violated no safety invariant.

One of those seeds found an older stall, which the exemption had hidden. A tail that had proved the last entry discarded every later query result that could not prove
it again. It thus never renewed its tombstone generation, and nodes refused its subscriptions. It now takes the generation from any result with the same open segment, and
also the entry from one with a later segment. The first fix lacked that second case, which seed 6244498 found.

Three of the next 100,000 seeds (6148928, 6162886, 6186423 on f92846af) found a second one. A truncation had committed and its records were discarded, but no voter
could still prove the entry, so a tail behind it retried forever instead of failing. Only a committed truncation discards records. A query in that position now asks the
segment's quorum, and takes a trim index, a tombstone or the absence of the committed position as a proven lower bound of the truncation point.
