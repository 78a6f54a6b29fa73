# Owner groups

Topic: ownership. Date: 2027-01-10. Result: A library on ordinary logs assigns hash slots with fencing tokens, and measures silence in a member's own committed heartbeats.

## Problem

The product exists for moving ownership, yet every application had to build it. A sharded ledger, written as a new user would, took 437 lines and had to handle eleven hazards: among them
detecting a dead owner, a resumed process that takes all its peers for dead, finding an owner, stale reads, and snapshots that exceed a record and reach every consumer.
Its heartbeats were appends, so when the cluster was full all three processes released all shards.

Fencing already makes any assignment safe. A group therefore needs only liveness, and no store but the cluster's own logs. No rule of the protocol changes.

## What the application writes

| Option | Why or why not |
|---|---|
| The group passes a `LogWriter`, and the application changes its own state | The most flexible. But the application must lock its state against snapshots, state the sequence that a snapshot reflects, and discard speculative changes after a fencing |
| The group applies every committed record, on the owner too, and runs requests in turn with that (chosen) | The state always equals a committed prefix, so a snapshot needs no coordination. It costs a copy of the payload and two hand-offs to an executor per append |

A request's response is released only after proof of the ownership. A record that was appended after the request began and has committed is such a proof, so a write pays nothing; anything else costs one
`verifyOwnership`. That includes exceptions: "insufficient funds" from a fenced owner is as wrong as an outdated balance. `applyRecord` gets no timestamp, because a writer does not learn the one that its record receives,
and the owner and the standby would diverge.

The client's event loop is relocated in its shaded jar, so the module has a three-method loop of its own, and uses only the client's public API. `LogStandby` was not usable: it takes no token, and its handler cannot apply backpressure from another thread.

## What is assigned

| Option | Why or why not |
|---|---|
| Each log | Simplest. But every member and router would read a table of 1,000,000 entries at its start and at each checkpoint |
| Each log, sent to its member's own inbox | A router still needs the whole table, and so does a new coordinator before it can replace anyone |
| 1,024 hash slots | One slot per member at 1,000 members, so no balance |
| 16,384 slots, weighted by their logs, with empty ones omitted (chosen) | A checkpoint stays below 256 KiB. A small group is balanced log by log, since its logs rarely share a slot |

Slots alone fail in two cases. If members list different logs, a slot can hold two that no single member lists. And one log that throws everywhere would drag its slot from member to member.
Both are solved by letting a single log have its own entry, which returns to its slot later. Members compare digests of their lists, and send a list only if the coordinator lacks it.

Tokens count per entry. One counter for the group would let a single log with a huge epoch raise all others.

## Detecting failures

- **The clock is the observer's own committed heartbeats.** While it is paused, or the cluster is unreachable or full, no silence accumulates, without a special case for each. After a stall the others get as long again to reconnect.
- **A quorum confirms silence**, because a tail can lag for seconds. The query also reads what the tail lacks.
- **The first candidate for coordinator follows all heartbeats**, and is in another zone. Otherwise the loss of the coordinator's zone would take two timeouts in a row.
- **A member whose heartbeat is refused for lack of space truncates one old heartbeat instead.** Truncations commit on full nodes, so a coordinator that still has space sees progress, for as long as the member has retained heartbeats: 100 to 200 s.
- **A new member appends to a join log, and the coordinator then lists the heartbeat logs.** Polling would query every partition each second. Names in the join log itself would serialize a mass start, since its writers fence each other.
  Numbered heartbeat logs, which members reuse, would need no listing and no deletion, but a delayed joiner could fence an admitted member.

A planned move passes through the coordinator: caught up, release, released, new owner. A successor that tails the old owner's heartbeats would save one append and one push, and was not needed for the target. It [was needed later](direct-handover.md).

## Snapshots

Each log's snapshot is one chunked message in a log under another prefix. A save opens that log, and appends only if the last complete message is older, so a paused owner cannot replace its successor's snapshot.
Using the end sequence as the fencing token would save that read. It was rejected because a failed save uses its token up, and a full cluster accepts no record that would raise it.

## What failed

- The grace after an outage was first kept per observed member, and any record reset it. A heartbeat from before the outage, delivered late, thus ended it: one of three seeds moved 20 logs. It is now kept once, by the observer.
- Standbys were chosen by least load, which looked balanced. After a zone loss, though, one of 66 survivors owned 799 logs against a mean of 606. My first guess, that owners and standbys were dealt in the same order, gained almost nothing: 783.
  The cause was the fixed order of ties, which gave a member up to 99% of its standbys from one zone. With random ties the maximum is 646.
- A log whose callback blocked moved to another member, but stayed in the first one's list of served logs, because the removal was queued behind the blocked call.
- Logs that failed on every member counted as load wherever they were being retried, so the balancer moved intact logs back and forth. They now count only when a new owner is chosen.
- With 1,000 members and 200,000 logs a join moved 293 logs instead of 200: each donor fell one slot below the others, who then refilled it. Members within one slot of the mean now exchange nothing.
- A plan visits every unit on the coordinator's loop, and delays the steps of moves meanwhile. With sorted maps and streams it took 45 ms of CPU time for 100 members and 40,000 logs, and 63 ms for 1,000 and 1,000,000. Hash maps and loops take 9 and 26-31 ms. The first plan of a cold JVM takes 0.35-0.4 s.

## Requests with several appends

A review found that a request passed on the failure of its last step as its own. After a committed debit, a refused credit or another log's `NotOwnerException` told the caller to send the request again,
which debited twice. An ordinary close caused it, because the drain refused appends as soon as the accepted requests had started. The simulation missed it because each of its requests appends once.

Each handler now gets its own view of the log, which remembers its first append that may commit, and one method translates the failure. Comparing the log's end before and after the request
needs no view, but would blame a request for the appends of concurrent ones. A request whose first append was rejected keeps that exact answer, since no later append can commit.
The drain now waits for the requests. It needs its own timeout, because a handler's stage may never complete.

## Measurements

`GroupScaleTest` with `-DmemberCount=1000 -DlogCount=1000000` runs the real client and three simulated nodes, with workers that open no logs. Traffic is the median member's, in both directions.
The coordinator and its first candidate also receive every heartbeat, so theirs grows with the members.

| 1,000 members | 200,000 logs | 1,000,000 logs |
|---|---|---|
| Idle traffic, bytes/s | 4,645 | 4,663 |
| Further bytes during one join | 2,434 | 4,602 |
| The new member's bytes until its admission | 648,953 | 647,620 |
| Logs that the join moved, all to the new member | 178 | 940 |
| From a member's death until its logs have new owners, simulated | 1.2 s | 1.2 s |

With real logs in the simulator, whose zones are 2 ms apart and whose processes use no CPU time, the scenarios hold these bounds: 2 s after a killed member or coordinator, 3 s after the loss of the
coordinator's zone, and 50 ms from an owner's `stopServing` to its successor's `startServing` in a deploy. Without the candidate that follows all heartbeats, a killed coordinator's logs took 2.44 s.

In one run of `LedgerIT`, with three processes and twelve small shards on a shared machine, a payment waited at most 1.27 s after the coordinator's SIGKILL and 1.10 s after another member's.
[Later measurements](owner-group-measurements.md) use the customer's load.

Each of these mutations fails a test: no proof of ownership before a response, an open without its token, no grace after an outage, no truncation in place of a refused heartbeat, no candidate that follows
the heartbeats, no backoff for a crashing member, an older snapshot that replaces a later one, a truncation before the save, a response from a state that has thrown, and no deletion of heartbeat logs.

## Split elections

Three replacements of a dead group needed 9.4 s instead of 3.8 s in one seed, after unrelated changes had shifted its schedule. Members that start together tick together, and their random delay
is rounded to those ticks. All three opened the assignment log with one token in the same millisecond, and each got a minority, twice in a row. A member without a rank now also delays the open itself by
a random part of one heartbeat interval.
