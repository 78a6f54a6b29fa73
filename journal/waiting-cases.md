# Waiting with a healthy majority of zones

2027-01-09

**Found by** the developers, and shown on real processes: pause zone b for 3 s, and pause zone c as b resumes. Zones a and b are healthy, and every partition waits for c. **Still open.**

## Windows that were longer than the rule needs

| Window | Before | Now |
|---|---|---|
| A node is stopped cleanly, or much of its zone is down | 10 s, or as long as the limit on shares applied | [One barrier](vacant-zone-standbys.md) |
| A disk stalls | No limit | [About 3 s](stalled-disks.md) |
| A node keeps restarting, cannot reach ZooKeeper or cannot reach a source | No limit | [10 s](crash-loops.md), [250 ms](joins-without-zookeeper.md), [about 1 s](forwarded-join-reads.md) |
| A zone returns | Its warm-up of 2 s, then its joins | Its joins |

For the last row, a node now joins during its warm-up if a barrier has excluded a zone. Its cold code then votes 2 s earlier; the effect on latency was not measured.
`FailedNodeScenarioTest.zoneLossDuringWarmUpOfReturnedZoneDoesNotStopCommits` tests it.

## Why the rest must wait

The fault model lets one zone's disks return to any earlier time, together with ZooKeeper. In each case, two histories look the same to all running nodes.

**A restart beside a failed zone.** Zone c is unreachable, a has restarted, and b runs.

1. Nothing was lost.
2. A record was committed on a and c, and b never received it. Zone a then restarted on a copy from before that record.

If a and b resume in the first history, they resume in the second and lose the record. Only c can tell them apart, unless b has learned all of c's commits and c has stopped voting, which is the barrier. A barrier cannot
start before the failure is detected. A restart of the whole cluster without one node is this case.

**A zone returns while another is down.** Zone b was excluded and is back, c is unreachable, and a runs. If a has restarted since the exclusion, a and c alone held the commits, and the second history above applies.

If a has run throughout, it holds every commit, and b could copy them safely. The danger comes later. Suppose that a and b resume, and commit. Then b becomes unreachable, and zone a is restored with ZooKeeper to before b's return.
When c returns, a and c see exactly the state after b's exclusion, with both of its members present, and resume without those commits. So either b may not return without c, or a and c may not restart without b.
No protocol permits both. R21 permits the second, because a long zone outage otherwise stops the cluster at its first restart. Release 0.2.0 permitted both, and [lost records](standbys.md).

A zone that was excluded for a [stalled disk](stalled-disks.md#a-new-waiting-case) is in this case too.

**Tests that are expected to fail:** `zoneReturnsWhileAnotherIsDown`, `stalledDiskRecoversAsAnotherZoneFails` and `nodeRestartsAsAnotherZoneFails` of `FailedNodeScenarioTest`.

## An unreadable tail

[That wait](unreadable-tails.md) is also still open. It is necessary for the log with the unreadable tail, but not for the other logs of its partition. Those keep a quorum of two voters meanwhile. Freeing them needs a voter that abstains from one log,
with a durable flag that joins, relays and recovery all honor. `DiskScenarioTest.restartedNodeRejoinsDespiteAnUnreadableUncommittedTail` is expected to fail.

Without such a flag the whole partition must wait. Node a has the unreadable tail, b has restarted without it, and c never had it. A voter answers for every log of its partition, so b must join with some position for that log:

| b's position | The history that it gets wrong |
|---|---|
| Before the tail | a and b had acknowledged it, and b's disk lost it. A recovery on b and c declares a committed record absent |
| After the tail, as acknowledged | Only a received it, and its sector is bad. A recovery on a and b declares a record committed that no node can ever read |
| After the tail, under a higher promise, so that it is not acknowledged | b has invented an epoch and fenced the writer, and is itself the voter that abstains, with the promise as the flag |

All running nodes see the same in the first two histories, so no rule can choose between those rows.

The third row was then built, and discarded. If the sources were insufficient without the donor, b stored the donor's position without the records, under a recovery epoch. In the simulator b rejoined, but the wait became permanent:

- Opens of the log timed out, because every quorum now had a voter with that position and none had its record. Health reported only `RECORDS_MISSING`. No join was waiting, so it named no `trust-disks`.
- After a's disk was replaced, which is the usual remedy, a could not join the partition: its only donor was b, which lacked the tail too.

A position never decreases, so b cannot withdraw it later. A voter that abstains therefore needs a new state in the disk format and the protocol, and an operator's command to end it for the log, which must wait in any case.
The partition meanwhile commits on two voters, and health names the command that ends the wait.
