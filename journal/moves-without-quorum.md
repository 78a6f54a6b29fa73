# Moves that do not wait for the old voter

Topic: protocol. Date: 2027-01-10. Result: 500 logs leave an unreachable voter in 0.8 s instead of never, and a voter of 300 ms in 0.6 s instead of 1.2. No format changes. KI-371 is fixed.

## Problem

A roll (R11) commits a log's records in flight first. While a zone is down, that needs both other voters.

- If only the writer cannot reach one of them, nobody replaces it, and [the log waits](voter-unreachable-for-a-writer.md), also an [idle one](idle-log-on-unreachable-voter.md).
- If one is slow, 128 logs at a time drained, and each drain took a slow round trip. The other logs kept sending, so a saturated path stayed saturated.

## Options

| Option | Result |
|---|---|
| Close the segment at the writer's committed end, and repeat the rest in the next one | Unsafe. The voters may have committed more, and readers may have returned it. If the writer dies after the entry, its successor ends the log below those records |
| The same, but commit the records in the next segment before its entry | Not built, see below |
| Forward the frames | Needs a feature level, and the forwarder carries the thread's whole load. It does not help a slow voter |
| Ask the reachable voter for a relay (R7) | Commits only what that voter has, so it needs the recovery as a fallback |
| **Recover the segment by forwarded calls (R29), and continue in another partition** | Built, for a voter that answers calls but not frames |
| **Drain all logs at once, and move before sending** | Built, for a slow voter. A recovery would take three or four of its round trips, and a drain takes at most one |

Only the second option needs no answer from the old quorum. It breaks R10, because a segment gets records before its entry. It also makes a closed end lower than the segment's commit position, which nodes treat as a contradiction (R22).
Every reader, consumer, trim, repair and export would have to accept overlapping segments, at a new feature level. It would save at most one slow round trip per escape, and none for a log whose metadata log has the same voter.
A voter that is silent for everybody gains nothing from it: in the table below, its substitute commits the records 0.1 s after the placement's decision.

## Design

`AppendStream` states the `MoveCause` before each flush and in each tick.

- **Slow quorum.** The placement has left the partition, and a commit takes 50 ms or no quorum is responsive. Every log with a pending append or truncation starts its roll, up to 1,024 instead of 128. The stream supplies no frame to application threads, so any other log
  starts its roll at its next append, before it sends. Hot logs therefore move first. A log whose roll is refused sends as before.
- **Unreachable quorum.** The oldest frame has stalled, the append connections have no responsive quorum, and a quorum has answered `QuorumProbe` within 200 ms for four ticks. A log with records in flight is suspended and recovers. Any other log rolls.
  The destination is the placement's, or else the partition that an open would choose. That covers hash placement, idle logs and new logs. Without a destination, nothing is suspended.
- A frame on a slow link also silences its connection, and a recovery would send it again without end. `StallTimeout` therefore waits 3 s, which exceeds the nodes' [notice interval](large-frames-on-slow-links.md), unless a frame of half the size has committed within 150 ms since its last expiry.
  A first version allowed one short timeout in 30 s. That kept moving logs on a slow link, and delayed a second escape on a fast one.
- A stalled stream drops the frames that hold only truncations of logs that have left. On real processes, one such frame kept its stream stalled and probing for the rest of the fault.
- A writer that holds its appends for the cluster's time (R28) sends no frame, so its query uses the forwarded calls if the append connections have no quorum.

## Safety

The probes and timeouts only choose between a roll and a recovery, and both are safe at any time. R29 already lets a writer be suspended in every state, without a clone too, as a deletion on full nodes does.
The one change is that the entry of such a recovery names another partition. [R29's argument](restored-writers.md) does not use the partition, and R11 permits any.

| Concern | Why it holds |
|---|---|
| Records that readers have returned | The end is settled by R3 from a quorum's grants, and committed by a marker before the entry names it |
| Frames that the unreachable voter receives later | The marker's quorum has promised the recovery epoch, so they reach no quorum |
| A successor | Its seal of the metadata log refuses the reservation or the entry. Both recover the segment by R25, and a committed marker's end is final |
| Tails, standbys and repair | They see a segment that a recovery epoch has closed, as after a loss of all connections. The closed end is its commit position |
| Outcomes | The epoch and the sequences continue, so R13 is unchanged. A fenced writer compares its appends (R29) |
| Batches | No position ends inside a batch (R30), and the rest is sent again whole |
| Nodes and readers of 0.4.0 | All messages and entries are theirs. Below feature level 6, no call is forwarded and no probe is sent |
| A metadata log with the same voter | Its calls are forwarded too |

## Measurements

Simulated: 18 nodes, one zone down, and one thread with 500 logs and 12,000 records/s of 1 KB at log-uniform rates. Times are in ms from the placement's decision, for three seeds, with the placement of 0.4.0.

| The voter | Half of the logs have moved | The last append above 50 ms ends | Failed appends in 7 s |
|---|---|---|---|
| Sends everything 300 ms late | 591-617, now 263-265 | 1,671-1,866, now 668-675 | 0 |
| Acknowledges 300 ms late | 620-648, now 254-263 | 1,844-1,882, now 608-609 | 0 |
| Receives 30% of the load | 554-653, now 153-212 | 752-873, now 339-417 | 0 |
| Receives 80% of the load | 73-76, now 53-61 | 74-83, now 68-78 | 0 |
| Is unreachable for the writer | Never, now 179-203 | Never, now 230-250 | 6,420-6,623, now 0 |
| Is paused, and replaced | 1,049-1,081, now 1,004-1,049 | 62-91, now 53-95 | 0 |

The decision itself takes 150 to 650 ms. What remains for the slow voter is one round trip for the drain, and a second for the logs whose metadata log has that voter, here a sixth.
The logs of a paused voter move late on purpose, [after their backlog](second-loss.md).

### Real processes

```sh
bench/run-scenario custom --nodes-per-zone 2 --node-capacity 256MiB --logs 100 --rate 4000 --warm-up 3s --duration 14s --workload workloads/customer-3s.yaml \
  --set takeovers.rate=0 --fault pause:a@2+10 --fault slow-sockets:b@1+10 --fault narrow-node:busiest-b@4+6
```

On four cores of a busy machine, the worst second's p99 was 1.07, 1.11 and 1.12 s, and 0.95 s with three nodes per zone. The latency was normal two seconds after the cap began. One earlier run without this change had stalled for 4.4 s. With the placement by measured latency too, one run had 0.87 s.

Wrong guess: a saturated path would only need the faster drain. In an instrumented run, the capped append connection acknowledged nothing for seconds, while small calls still passed, so all 100 logs left by recovery.
The detection took 0.55 s, and the recoveries 0.5 s. They copy the uncommitted tails through the capped link, beside the abandoned frames in its send queue.

### The failed appends at full size

The [replay run](full-size-0.4.md) had 2,438 failed appends. This is from reading the code, because that run's summary does not name their cause. The client cannot have refused them for a log's queue: the generator keeps at most 64 appends per log in flight, of 4,096.
Appends have no timeout either. The generator does shed a record that has waited for 10 s, and a log of 3,000 records/s reaches that after about 12 s on a voter of 130 ms. They are therefore most likely shed records of hot logs that stayed on a slow voter.

## Tests

`MoveByRecoveryScenarioTest`, `SlowQuorumMoveScenarioTest`, `UnreachableVoterScenarioTest` and `UnreachablePartitionScenarioTest`.
The simulator has the fault `CLIENT_VOTER_PARTITION`, and counts the path `LOG_MOVED_BY_RECOVERY`. With the fault alone, 2 of 196 seeds reached it, because most clusters have no other partition to move to.
With the seed profile `MOVES`, which 5% of the seeds and `--faults CLIENT_VOTER_PARTITION` use, 160 of 1,000 did. The first seeds also found the probe below feature level 6.

On the final design, 1,800 fresh seeds with that fault and the 8,000 fixed ones had no violation. 255 and 93 of them reached the path.

## Independent test

An independent tester (a model) found no loss or wrong answer on real processes, but two outages. Neither has had an attempt yet.

| Find | Cause | Possible fix |
|---|---|---|
| KI-560: with neither voter reachable, 24 of 24 logs waited until the links healed | `WriterRecovery.compareTail` reads directly, because only an archive's read can be forwarded | Forward a segment's read at level 7 |
| KI-561: at the replica limit, a partition of 2 s stopped 4 to 24 of 24 logs. With hash placement this is a regression; with the default, 0.4.0 has it too | The destination shares a node with the old segment, which refuses a log's second segment | Choose a destination that admits the segment, or exempt the successor of a recovered one |
