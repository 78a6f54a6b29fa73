# A node with a stalled disk counted as alive

2027-01-09

**Found by** two independent testers (models), membership part and node part.

## How it showed

- The disk of c1 stalled, and a1 restarted 20 s later. No log was writable, although zones a and b were healthy.
- With zone c down, a node with a stalled disk kept its partitions beside a healthy substitute.
- An idle node with a stalled disk received 32 partitions from a healthy one.
- A controller with a stalled disk kept its role, and an idle node with a pending fsync of 70 s was published as healthy.

## Cause

The controller derived `DOWN` from silence alone. A node with a stalled disk answers probes from memory, so it stayed `SLOW`, or healthy if it was the only node
with a latency sample. No barrier excluded it, and joins waited for its answer, which needs a durable write. A stalled write of the cluster state was not observed at all.

## Fix

- `WriteStallDetector` reports a disk that has completed no write for three stall timeouts, 2.1 s. The report ends when a later write completes in time.
- `FailureDetector` marks such a node `DOWN` and silent, so substitution, barriers and proposals treat it as a dead node. It gives up the controller's role, and does not claim it.
- An idle node rewrites its copy of the cluster state once a second. A late write of that copy starts a journal write too.
- Balancing and drains wait until every node that is not down has stored the last change of a node, so a drain's own write tests the receivers.
- A shutdown waits for the barrier that excludes such a node.

**Tests:** in `FailedNodeScenarioTest`, `restartDoesNotWaitForStalledDisk`, `restartDoesNotWaitForDiskThatStalledWhileIdle`, `stalledDiskIsReplacedWhileZoneIsDown`,
`drainMovesNothingToStalledSpare` and `controllerWithStalledIdleDiskLosesItsRole`. `slowDiskWithoutSubstituteKeepsVoting` guards the other side.

## Cost

A disk that stalls for 2.1 s loses its voters and needs a join, also in a zone with one node. An idle node writes two copies of the cluster state per second. A stalled disk is
excluded after about 3 s, or 4 s if it was idle, against about 1 s for a dead node; a restart before that is a [waiting case](waiting-cases.md). Appends do no further work.

### A new waiting case

An independent tester (a model), membership part, stalled the disk of c1 for 5 s, and killed b1 as it recovered. Release 0.3.0 commits on a1 and c1 at once. Now every partition waits for b1, or for `trust-disks`.
**Still open:** `FailedNodeScenarioTest.stalledDiskRecoversAsAnotherZoneFails` is expected to fail.

That test and `restartDoesNotWaitForStalledDisk` are identical until the second fault. If c1 is still a voter then, a crash of a1 waits for c1's disk. If it has been excluded, its return
[needs both other zones](waiting-cases.md#why-the-rest-must-wait). Excluding it only once a join waits is too late: the barrier needs a quorum of voters that can write, and after a1's crash only b1 is one.
The exclusion stays, because its window ends when c1 has rejoined, and a node that is silent for 5 s has the same one.

A second attempt considered three ways to pass both tests, and built none:

- **The stalled node stays a voter, and answers joins from memory.** It is then a witness that forgets. Let a1 replace a0 with the answers of b and the stalled c, and commit with b. Then c restarts, zone b is restored with ZooKeeper,
  a0 returns and a1 is unreachable. No running node knows of a1, so they resume without its commits. Only the rejoin of the same node is free of this, and it needs a second, weaker form of R18 and R23.
- **An exclusion that c can end with one zone,** while restarts of a and b ask c whether it has. That is a new kind of membership, with its own format, and its own barrier for the death of c.
- **Excluding only after 10 s where no substitute exists.** Shorter stalls would behave as in 0.3.0, and a restart during them would wait for the disk again. It exchanges which of the two tests fails.

A third attempt found that every fix must weaken R21 or R23. Take the state at the second fault, from which both tests must resume:

1. Zone b is cut off, c1's disk recovers, and a1 and c1 commit a record, as the one test demands.
2. c1's disk stalls again, b returns, and a1 restarts on a copy of its disk and of ZooKeeper from before step 1. Only zone a is faulty.

To a1 and b1 this is the other test, except for what c1 says. They lose the record unless their join depends on an answer of c1, which cannot store the join's generation. R21 and R23 count only stored
answers, because a restart would erase any other. The first two designs above are the two ways to count one. The first would not even keep the other fix whole: a join also reads its sources' pages of deleted logs from their disks.

A fourth attempt built two changes, ran the scenarios with stalled disks, and discarded both:

| Change | Result |
|---|---|
| A stalled disk is excluded 10 s later | `stalledDiskRecoversAsAnotherZoneFails` passes in five of five seeds. Both `restartDoesNotWaitFor` tests fail in all seeds, and not just for 10 s: after the restart no barrier can exclude the stalled node, so commits wait until its disk recovers |
| A stall ends with the first completed write, however late | The node rejoins 0.2 s after its disk recovers instead of 0.4 s, and the test still fails. A disk that completes one write every few seconds would count as recovered after each |

In the simulator the window is thus from 2.4 s after the start of a stall until 0.4 s after its end. For that window the behavior is a regression against 0.3.0.

The exclusion is not undone, because the wait that it removed had no time limit: any restart, at any time during a stall, stopped every log.

## Rejected, and wrong guesses

- The stall timeout of 0.7 s as the bound. A zone whose only disk needs 0.7 s per write could then no longer complete a quorum.
- Adding the age of the state's write to the fsync latency. That write shares a queue with compaction and includes the event loop's delay, so load would look like a slow disk.
- Empty journal batches as the idle write. They start no checkpoint, so an idle node's journal would grow.
- That the durable offset shows progress. An empty batch does not advance it, and healthy nodes were marked down in `ControllerTest`. The detector counts fsyncs.
