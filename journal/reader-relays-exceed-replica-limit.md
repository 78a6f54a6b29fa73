# Relays for a reader exceed the replica limit

**Found by** the author (a model) of [relayed-records-never-acknowledged](relayed-records-never-acknowledged.md), by reading. Reproduced in the simulator, not on real processes.

## How it shows

Zones B and C have a limit of 40 replicas, and zone A one of 200. A log is taken over 60 times, with one append each and no truncation. Without a reader, B stops at 31 replicas.
With a tail it reaches 62, and most appends are acknowledged. The limit on all new segments, 45 here, does not stop it, contrary to the first analysis.
By the code, only A's limit does, so a much smaller heap could be exhausted. No record is lost, and no answer is wrong.

## Cause

Node A accepts a segment's first record, and relays it for the reader. Such a relay is exempt from `ReplicaLimit.refusesRecords`, and no relay passes `ReplicaLimit.findRefusal`.
The segment then has a record at B and C, so they accept the writer's further records too.

## Fix

A relay may give a segment its first record only up to 1/16 above the usage at which the node refuses the writer's. The margin covers a peer with the same heap that has just accepted the record.
The highest threshold is 17/16 of the limit, so takeovers, which stop at 9/8, can still settle the tail and truncate.

## Cost, which is an open bug

The receiver cannot tell this record from one that a quorum has acknowledged ([reader-relays-exceed-capacity](reader-relays-exceed-capacity.md)). While the third zone is unreachable, a query therefore waits,
until that zone returns, the usage falls or the log is taken over. Before the fix it was answered, but two zones could exhaust their heaps.

No rule at the receiver avoids both, because each takeover brings another such record. Node A would have to refuse it, but learns of its peers' limits only from a relay's response, for one segment.

[query-waits-at-relay-limit](query-waits-at-relay-limit.md) ends the wait for a zone that the nodes cannot reach either.

## Tests

`ReplicaLimitScenarioTest.nodeWithASmallerHeapKeepsItsLimitWithATail` fails without the fix. `queryCompletesBesideANodeAtItsLimitWhileAZoneIsUnreachable` is expected to fail.
