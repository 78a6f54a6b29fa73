# When a group takes a snapshot, and who admits it

Topic: ownership. Date: 2027-01-10. Result: A snapshot is also due at four closed segments, at a refusal and after ten minutes, and nodes keep reserves for it that end before those for heartbeats.

## Problem

Only an owner group truncates its logs, and only after a snapshot. Release 0.4.0 took one only after 2 MiB of applied records. A limit that refused appends earlier therefore stopped the group for good, and at the replica limit the nodes also refused the snapshot log, the coordinator's checkpoint and a new member's heartbeat log.

**Invariant:** whatever limit refuses a group's log, its election, snapshot and truncation are still triggered and admitted. `SnapshotTrigger.isSnapshotDue` is the one trigger, and `AdmissionPolicy` with `ReplicaLimit` the one admission.

## Triggers

| Option | Assessment |
|---|---|
| Snapshot a log when it is refused | Idle logs can hold the whole quota, and a rate quota would cause a snapshot at each refusal |
| While one log is refused, snapshot all logs at every check | A stopped consumer at one log's limit would make every large state be written once a second. At the replica limit, each first snapshot adds two replicas and may free none |
| **The refused log after 2 s without a commit; the others by their gain, at doubling intervals** (chosen) | States that exceed their records wait 16 s. A first snapshot needs a thirty-second of the interval, a quota as the cause, or ten minutes of refusals, because the client cannot tell a full disk from a full heap |
| Announce refusals to the other members | It changes the heartbeat format. The ten-minute trigger covers those members instead, slowly |
| Evaluate the trigger again when a queued snapshot gets its permit | Not built: the group would free just enough to end the refusal, and then stall again |

A takeover bounds the bytes since the last snapshot by the largest record, and counts exactly from then on. It may thus take one snapshot early, but none late.

With four concurrent saves, a restart of 7,000 quiet logs at the replica limit took 41 to 51 s in restarts 12 to 16. States of at most 32 KiB now have 32 permits of their own, and the same restarts took 28 s, on half as many cores. The rest is the wait for deleted segments to expire.

## Admission

Exempting internal logs only from the limit on new logs and first records is not enough. The blocked writers' empty segments take a node up to the limit of takeovers, where no segment is created at all. So snapshots may go 1/32 beyond it, and the other internal logs 3/64.
An exemption without a bound would let first snapshots, which stay for good, use up the eighth that takeovers need. A new snapshot log is therefore refused once the usage without tombstones and refused segments is at 17/16.
That usage is the number to charge to a team when quotas get a bound on replicas.

On disk, snapshots now stop when a quarter of the reserve is left. Before, one team's snapshots could take all of it, and so stop every group's heartbeats.

## Interrupted saves

The records of an interrupted save follow the last complete snapshot, so no truncation removes them before another save completes.

| Option | Assessment |
|---|---|
| Truncate first | Done, but it frees only what precedes the last complete snapshot |
| Alternate between two logs | They have no common fence, and 0.4.0 reads only one |
| Continue a partial message by its index | Two owners may serialize one state differently |
| **Continue it if its records equal the new save's** (chosen) | It costs a read. It works when it matters, because a refused log keeps its state |
| Apply a limit per log only to the current save | A state above the limit would add the limit at each attempt, without end |
| **The same, and eight times the limit to the whole log** (chosen) | With the limit that 0.4.0 documented, 14 saves in a row may be interrupted |

A save that is refused for 3 s closes its writer and returns its permit.

## Tests

`RandomGroupTest.everyRequestCompletesWhileLimitsStayInForce` keeps one of five limits in force through 16 rounds of restarts and kills during saves. `GroupLimitTest` has one case per bug.
Without the fix, 9 of its first 10 seeds and all 10 cases fail. With it, seeds 1 to 20 and 1000 to 1044 pass.

One member with 7,000 logs was restarted 100 times without a pause, on three nodes of 512 MiB with a limit of 52,428 replicas, on four shared cores. Each start appended one record to every log, and all of those committed. Release 0.4.0 stops at the seventh start.

| Starts | Replicas of one node, with tombstones | Usage, with entries, as a share of the limit |
|---|---|---|
| 1 | 14,054 | 0.28 |
| 4 | 35,815 | 0.71 |
| 5 to 10 | 46,064 to 60,011 | 0.91 to 1.20 |
| 11 to 25 | 61,755 to 70,873 | 1.24 to 1.42 |
| 26 to 50 | 62,130 to 69,448 | 1.30 to 1.48 |
| 51 to 75 | 62,385 to 72,890 | 1.37 to 1.58 |
| 76 to 100 | 63,929 to 68,954 | 1.47 to 1.62 |

The count is flat, but above the limit. Each start leaves about 14,000 tombstones and the next follows at once, so the appends of a start wait for an expiry, and a start takes about 30 s.
The usage still rises, because each takeover adds an epoch to the log's entry (KI-437). Archiving earlier would bound that lower, but adds a replica per archive, and was not tried.

## Cost and limits

- A member visits its logs once a second. Logs that had no snapshot log may now get one, which is two replicas.
- At a limit, appends wait for about 4 s per cycle, or at the replica limit until tombstones expire. That needs ZooKeeper.
- A member without a refused log frees its space only after ten minutes.
- A snapshot that does not fit into the disk reserve or into a quota for `_snapshots/` still waits, and its partial records use that space.
- Nodes of 0.4.0 refuse internal logs at the replica limit, so the reserve works once a majority of zones is upgraded.
