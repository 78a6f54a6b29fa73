# Truncation inside the segment

2027-01-08. Changes R14, and the meaning of a position in R3-R8, R18, R19 and R25.

## Problem

A truncation was a listing of the consumer registry in partition 0, a metadata entry in the partition that the log's name hashes to, a
commit notice and a trim. It cost 8 us on each node and 15 us in the client, every writer talked to every node, and the loss of partition 0
filled healthy nodes. Batching the messages had saved 5% ([control-batching](control-batching.md)).

## Options

| Option | Result |
|---|---|
| A control record that takes an index | A sequence is no longer the start plus the index, so every read needs a map |
| A maximum on each replica that no marker settles | After an abandoned open, a reader that sees 5 on one replica and 0 on another cannot know whether 5 was acknowledged. If it writes 5 back, an opener that has seen 0 undoes it |
| The pair (record count, truncation point), ordered like a count | The first idea. A truncation then follows the records that were sent before it, and a full node refuses those: the truncation that would free the space never commits. Every record entry would also carry the point |
| A second register with its own epoch and commit position | Safe, but it repeats the tracker, the relay, the digest and the recovery |
| **A third field of the position, with its own maximum (chosen)** | Every message that carries a position carries the truncation. Record entries and the live path are unchanged |

The field is relative to the segment's start, because a replica does not know that start. It is signed, so that a new owner with an empty segment
can truncate its predecessor's records.

## Why it is safe

The end and the truncation index are two values that share one sequence of promises and markers. For each by itself the old argument holds word
for word: the creating epoch only raises it, a value is committed once a quorum acknowledges it in one epoch, a marker takes the greatest value
of the latest epoch among a quorum's grants, and a replica below its promise acknowledges nothing new. They need no common order: the owner
truncates only below its committed end, so every end that a recovery can choose is at least every truncation index.

- **An observed truncation is not undone.** A reader reports only a committed index. If a quorum shows a greater one that matters to the read, it
  waits for a relay or for R25. Every later quorum of grants contains the committed index, so every marker and the opener's entry do.
- **A truncation that the opener missed never takes effect.** The marker's later epoch supersedes it on every replica, join and relay. Without a
  marker, all zones are sealed and none has an index above the committed one.
- **A roll seals nothing,** and no later opener visits the old segment. Its entry therefore includes the greatest point that the owner has
  *sent*, not the greatest that it knows to be committed, and the old segment receives no further truncation.
- **A commit position in a marker's epoch must include the marker's index,** or a reader would take a replica's older, acknowledged index for superseded.
  Nodes also derive such positions from uncommitted entries. The opener therefore records the settled point as the entry's *committed* point, and
  `Segment.getCommit` takes only committed points.
- **A committed index is true in every epoch,** so commit positions merge it by maximum across epochs. That also lets a closed segment learn the
  truncations of its successors.
- **R25.** One voter may have the longest tail and another the greatest index, so that neither is a donor. The recovering voter needs only the records,
  and takes the index from its grants.

`verifyOwnership` is a truncation that changes nothing: a returned open has sealed a quorum of the segment, and one of them refuses it.

Formats 1 and 2 need no rewrite. Their states lack the flag for the new field, and their entries hold the truncation point, which remains a lower bound.

## What the simulator found

- A sealed replica reports its earlier acknowledgement with its refusal. That proves a truncation committed, but the first version also took it as proof of
  ownership (4 of 2,000 seeds). A truncation now counts only acceptances.
- The nodes may delete the segment as soon as the owner's deletion commits. A `verifyOwnership` in flight then met the tombstone and reported a
  takeover. A deletion now leaves the segment first, like a roll.
- The orphan collector applied the open segment's truncation to that segment itself, from an old entry. That claimed records as committed in their creating epoch
  although only a later marker had committed them (1 of 3,000 seeds).
- A writer's own replay uses the start that it knows. A reader can prove a truncation before its writer does, so the replay queries while one is pending.

The oracle now checks that a truncation index which any process treats as committed was acknowledged by a majority in one epoch, and that no
truncation of an earlier epoch is committed, before or after an open that reported a lower start.

## Measurements

**Messages.** In the simulator, one writer with 400 logs on 12 nodes and 16 partitions appends and truncates 2,400 times in 60 s, one log at a time.
Pings, load polls and state deltas are not counted; they still go to other nodes.

| | 0.2.0 | Now |
|---|---|---|
| Messages from the writer | 39,600 | 18,006, all but 6 of them frames |
| Nodes that receive them | 12 | 3 |

**CPU.** Three nodes and one client on one 8-core VM, 40,000 logs. The client alternates 320,000 appends of 1 KiB with 320,000 truncations of one record each, 2,000 logs
at a time, so that batching hides the cost per frame. The figures are the process CPU time per operation in microseconds: the range of passes 3-5 of three alternating runs.
They include the trim.

| | 0.2.0: record; truncation | Now: record; truncation |
|---|---|---|
| One node | 2.4-3.1; 7.8-11.2 (median 9.8) | 2.0-3.1; 6.6-11.2 (median 8.3) |
| Client | 2.7-5.5; 13.5-18.3 (median 17.2) | 2.6-4.3; 5.0-17.6 (median 10.4) |

The client's third pass took 14-18 us in every run, and the later ones 5-11; the cause was not isolated.

**The goal was the cost of one record, and it is missed.** A record passes a node once, on the live path. A truncation still visits its replica's objects three times, at different
moments: of 523 samples of a node, 69 were in its acceptance, 115 in its commit and 134 in the release. Two more fields in the live row would remove the first two visits. In the client, each call still has
a future, a timeout and a task.

A first attempt compared open-loop runs at 4,000 and 40,000 truncations per second. It could not resolve the cost: the nodes' loops were never idle, so more work only made their batches larger.
