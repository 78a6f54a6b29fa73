# A query waited at a node's relay limit

2027-01-09. The first case was the known cost of [reader-relays-exceed-replica-limit](reader-relays-exceed-replica-limit.md). A developer (a model) found the second and third while fixing it,
and traced the fourth from a lead. All were reproduced in the simulator, not on real processes. No record was lost, and no answer was wrong. **Partly fixed.**

In each case zone A stores the writer's pending record, zone B refuses it, and the reader needs B to accept a relay.

## 1. The replica limit, during a zone outage

B refused a segment's first record to save a replica. With zone C down that saves none, because the next takeover has only A and B, and copies the record.
B now applies that limit only if a quorum of responsive voters exists without the sender. Test: `ReplicaLimitScenarioTest.queryCompletesBesideANodeAtItsLimitDuringAZoneOutage`.

**Open:** if only the reader cannot reach C, the query still waits. Accepting that relay would let a reader fill the heaps of B and C again.
Marking the relays that a query has requested would only move the threshold, so it was not built.

## 2. Relays created replicas without a bound

Even a refused relay created the segment at B, and so admitted the next takeover's seal. With C down, B reached 82 replicas at a limit of 40.
A relay now creates a segment only while joins and repair may. Test: `relaysCreateNoReplicaBeyondTheBoundOfCopiesDuringAZoneOutage`.
At that bound, queries and takeovers of such a segment wait for the third zone or for free heap, instead of exhausting it.
An independent tester (a model) saw that on real processes, and `takeoversCompleteAtTheBoundOfCopiesDuringAZoneOutage` is expected to fail. No fix was tried, because a takeover must store the tail on a quorum.

That node had 109 of 134 MB live with 105,750 replicas, or 1,030 bytes each where the bound assumes 768. The quotient includes the heap's fixed part: 768 bytes each leave 28 MB, and the bound reserves 48 MiB for that.
The node did not exit, so the bound is unchanged. The simulator cannot measure a node's heap, and larger index roots were not tried.

## 3. The bound on bytes stopped queries with a current writer

A regression of [reader-relays-exceed-capacity](reader-relays-exceed-capacity.md), which assumed that only a writer of 0.3.0 reaches 4 MiB of relayed records.
But a reader also asks for relays while the writer commits with A and a slow C, and B counts them as long as it is full. When C failed later, the blocked writer's retries kept the bound in force, and every query waited.

Retries at an unchanged commit position no longer count as activity, unless the writer's handshake shows a release before 0.3.1. The bound therefore ends 5 s after the writer has blocked.
That writer then sends no new record until a quorum has space, so B stores one more window. Exempting current writers altogether would let queries fill B while C is slow.
Test: `FullMajorityScenarioTest.queryCompletesAfterRelaysOfRecordsThatAQuorumWithSpaceHasCommitted`.

## 4. Two full nodes admit more than one bound (open)

`RelayLimitScenarioTest` saw five records of 1 MiB instead of four, in 4 of 40 seeds. B was ahead of A in the tombstone generation and refused one relay, which C stored. B skipped that record (R6), so its count stayed 1 MiB lower,
and it accepted a relay that C refused. Each node keeps its own bound, but a writer of 0.3.0 can commit their sum, and repair copies the rest to a node that is only at a log's limit.

B cannot tell such a record from one that C has accepted with space. Counting skipped or repaired records would put every full node beside a healthy quorum at its bound, so it was not built.
`relaysStopAfterOneMaximumWindowIfOneIsLost` is expected to fail. The other tests of that class now run the writer and the nodes with the old handshake. A new generation in their first window triggers the same bug, in 4 of 40 seeds, though not in the two that they use. Longer generations hid that, and a reviewer (a model) had that change undone.

## Cost

Four bytes per replica, and nothing for an accepted append. In case 3 a query still waits up to 5 s.
