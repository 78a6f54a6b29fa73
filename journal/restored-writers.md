Superseded in part by [unsent-appends](unsent-appends.md): no copy rejects an append that another one commits.

# A restored memory snapshot gave two records one sequence

2027-01-09. Found by a developer (a model) who read the code; see [cloned-processes](cloned-processes.md).

## How it showed

The original sends record x to zone a alone and dies. A copy from an earlier snapshot commits y at the same index in zones b and c. Readers in zone a then get x.
If the original had continued and a successor had opened the log, the copy acknowledged its own append, because its sequence was in the epoch's range.

## Cause

Both processes owned one segment, and a writer took its sequences for proof of its records.

## Fix (R29)

1. A writer sends only on confirmed connections. A new one is confirmed when an earlier confirmed one answers a ping that followed its handshake.
2. If none answers, the process may be a clone, and all writers of that event loop are suspended before the new connection is confirmed.
3. A suspended writer that has work reserves an end in the metadata log (R25), recovers its segment at a recovery epoch, compares the recovered tail with its
   pending appends, and commits an entry with a new segment. The records beyond that tail go to the new segment, with the same epoch and sequences.
4. A writer that finds another process's entry, record or truncation is fenced. It resolves its appends by comparing them with the log's records.

All messages and entries are those of 0.3.0, so no feature level is needed.

## Safety

The assumption is that a restored process cannot continue a connection that was established before its snapshot.

- **One process per segment.** A connection that a copy can use is newer than the snapshot. Its confirmation needs an answer on an older one, which the copy
  cannot get, or a suspension after the restore. So a copy never sends a record, truncation or entry for a segment that it had before.
- **One successor per entry.** Each end is reserved once, and the reserving process continues only if the donor is its own entry. The same check now follows an ordinary
  refusal, so the original stops as well. Two copies cannot take each other's entry for their own: each closes the segment with its own marker, whose recovery epoch a quorum granted to one owner id.
- **Nothing is lost.** The segment ends where R3 settles it. A pending roll or deletion may name a lower end, so it is sent only after the recovery has confirmed that end.
- **Outcomes.** An append is acknowledged by frames of its own segment, or if the log's record has its length and checksum. After a different record all later appends are absent: they were accepted after the snapshot, so no other copy has them.
- **Leases.** A renewal also fails at another process's entry. Otherwise the original could recreate a segment that a copy had closed and deleted.

## What no fix can cover

An epoch and a sequence do not identify an append, so another process can get a wrong `COMMITTED`. An error is no way out, as these two runs show:

1. The original accepts x at sequence n and dies before it sends it. A copy recovers, and commits y at n. The nodes and the copy see the same as if there had been no snapshot and all connections had been reset.
2. The original commits x at n and never loses a connection. A copy accepts y at n, and dies before it reaches a node. The nodes and the original see the same as in a run without any fault.

In each, `resolveAppend(epoch, n)` has the same arguments and the same responses as in a run without a snapshot, where P4 requires `COMMITTED`. Refusing every epoch that has recovered would break P4 after each restart of the cluster, and still miss run 2.
Only refusing every call, or an identity with a part that is drawn after the restore, covers both. The latter is the key in the record. The design in [cloned-processes](cloned-processes.md) missed this.

The client that accepted the append knows more, namely its checksum. One that has detected a clone refuses to resolve those sequences. A copy that was closed, or timed out, before its recovery had detected nothing, and resolved the other's record as its own.
A developer (a model) found that while checking this proof. A client now keeps the length and checksum of a writer's first unknown append, compares the log's record before it answers `COMMITTED`, and refuses if it differs.
The first one suffices unless it was pending in the snapshot, or both copies appended the same bytes in the same millisecond. The table is bounded at 16,384 writers, and such a call costs one more read.
Nothing can be compared if the record is truncated or the client may not read it. If the other copy's records also ended within its own appends, the client sees the same as after lost acknowledgements, and uses the range as P4 requires.
Likewise, a copy that is closed before it reaches a node rejects the unsent appends that were pending in the snapshot, which the other may commit.

A restore that continues the old TCP connections to a quorum, while the original's last frame reached only another node, equals a single writer that has lost one connection.
A snapshot in the middle of an open is covered only from the moment at which its entry was built.

## Tests

`RestoredWriterTest` runs copies of a production client that have had the same random numbers, clock and messages up to the snapshot. It has fixed cases, and random runs of three copies at once with cut links and rolls.
The simulator's ordinary seeds reach the recovery whenever a client loses all connections. Its oracle now accepts a record in a second segment, but only after a recovery epoch has ended the first one below it, and then counts only the new copies.

The earlier expected failure in `ContradictingWriterTest` sent two records as raw requests, which no client can any longer do.

## Cost

- Per flush and zone, one set lookup. Nothing per record.
- A new connection carries a writer's messages two round trips later, and costs a ping on each confirmed one. An open therefore connects the append channels at its start.
- After a client has lost all connections, as in a restart of the whole cluster, each active log needs four round trips, and a read if it had a recovered tail. It then needs its metadata log's quorum, and a new replica, which a node at its replica limit refuses.
- If the old connections are silent instead of reset, the writers wait up to 5 s more.

## Failed attempts

- With a ping timeout of 1 s, and every silent connection closed after 5 s, starved nodes made 8,000 writers recover at once, and the overload of `OverloadScenarioTest` did not end. While no confirmed connection is responsive, the last one to each node now stays open for 30 s.
- A status query before the recovery and a reservation after it cost one round trip too many for `LoadScenarioTest`. The reservation now does both.
