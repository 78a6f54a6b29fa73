# Faults on separate machines

## Problem

`kill -9` keeps the page cache and the simulator models ZooKeeper as durable, so neither tests a real power loss.
These runs drop unsynced writes, partition real networks and destroy machines.

## Setup

Twelve virtual machines (AMD EPYC, 4 GiB per core) in three zones, with no added latency. Each zone has one 1-core
ZooKeeper server, two 4-core nodes with 7 GiB each, and one 4-core client. Settings are those of `conf/node.yaml`, with
mutual TLS on every connection and 1,024 partitions. Each client runs these two commands, the second in a loop:

```sh
puffin verify record --run NAME --history DIRECTORY --duration 30m --rate 4000
puffin bench run --zone ZONE --logs 1000 --rate 8000 --duration 100s --warm-up 2s
```

That offers 24,000 records/s of background load and at most 12,000 of recorded load; about 8,400 recorded appends/s
committed. The histories are on a volume that keeps unsynced writes. Random faults last 1-5 s and are 1-1.5 s apart on
average, so many begin before the previous one's recovery has ended. Each disk loss waited for `cluster health`.

## Results

| | Run 1, b69ac91 | Run 2, 4ad682f |
|---|---|---|
| Duration, faults | 8 min, 77 | 7 min, 100 |
| Result | **Failed: needed a manual repair of ZooKeeper** | Passed, unattended |
| `verify check` violations | 0 | 0 |
| Appends committed / rejected / unknown | 3,652,265 / 362,095 / 76,791 | 3,577,228 / 345,009 / 73,331 |
| Takeovers | 17,602 | 16,622 |
| Resolved as committed / absent | 11,713 / 27,240 | 11,333 / 26,418 |
| Records read by range / tailing / final read | 4,255,175 / 2,419,860 / 339,433 | 4,155,454 / 2,423,398 / 347,415 |
| Tail queries, truncations, deletions | 67,139, 1,981, 1,392 | 66,327, 1,955, 1,399 |
| Longest interval without a commit | 49.2 s | 8.3 s (includes an 8 s loss of the majority) |
| Completed `bench` runs, their violations | 8, 0 | 8, 0 |
| Nodes that exited by themselves | 0 | 0 |

Run 1 was ended early, once its bug had a fix. Both ended with a successful
`cluster health`. In run 2, appends that spanned a 20 s pause ended as 1,799 committed and 866 rejected.

| Fault in run 2 | Count |
|---|---|
| Power loss: one node / one ZooKeeper server / one zone with its client | 10 / 9 / 4 |
| Power loss: all ZooKeeper servers / all nodes / all twelve machines | 1 / 1 / 1 |
| Silent partition of a zone, 4 s / one-way, 3 s | 10 / 6 |
| All three zones isolated for 8 s, passed as `--quorum-lost` | 1 |
| Disk limited to 30 operations/s and 2 MiB/s, 3-6 s | 8 |
| Node paused for 3 s | 12 |
| `kill -9` of a node / of a recorder | 22 / 9 |
| Recorder paused for 20 s while the others take over its logs (F2) | 3 |
| Disk wiped / machine destroyed and replaced | 2 / 1 |

## What went wrong

1. **Two ZooKeeper servers did not start after a power loss** (run 1), 75 s and 200 s after the bootstrap: all their
   snapshots had 0 bytes. Restarted nodes could not vote, and 528 partitions had no majority. The run continued after
   one server was emptied, the other was started with `snapshot.trust.empty`, and a snapshot was synced by hand. The
   first diagnosis, a short window after the bootstrap, was wrong: later snapshots were unsynced too.
   [The fix](zookeeper-snapshots.md) held in run 2, where every machine lost power 21 s after the bootstrap.
2. **ZooKeeper elections were slow after an outage** (run 1). An emptied server joined 25 s after a leader existed, and
   two intact servers formed no quorum in the 17 s between a heal and the next fault. The probable cause is the
   exponential backoff of election notifications, up to `zookeeper.fastleader.maxNotificationInterval`, 60 s by default.
   No lower value was tested.
3. **Nodes log an ERROR for an expected event**: ZooKeeper's client prints `ClientCnxnSocketNetty - Unexpected
   throwable` on a connection reset or an expired session, 44 times in run 2. The nodes logged no other ERROR.
4. **The checker passed run 1 despite the outage**, because it checks progress only inside `--stable` intervals. Read
   `longestCommitGapMs` and the process exits as well.

## Installation from the manual

On b69ac91, the certificates, ZooKeeper, `cluster init`, the nodes, the ledger example and a disk replacement under load
all worked at the first attempt. The replacement took about 9 s from the stop to `healthy`, on an almost empty node. The
processes ran as root from a copied build, so the archive, the `puffin` user and the systemd units were not tested. The
manual lacked the keys to adapt in `node.yaml`, the example's TLS command line, the rights that `verify` and `bench`
need, and the condition under which an emptied ZooKeeper server can join. It now has them.

## Not exercised in runs 1 and 2

| Promise or fault | Gap |
|---|---|
| P1, "on disk in a majority" | Checked only indirectly, by reads after power losses and disk losses |
| P4, expired epochs | Logs averaged about 80 epochs; the limit is 256 |
| P5 | One interval per run, with every zone isolated. Two zones connected only to each other still form a majority |
| PROGRESS | No `--stable` interval. The longest outage of all ZooKeeper servers in run 2 was 5 s plus their restart |
| TAIL and EPOCH across recorders | Only to within the 100 ms clock error. No clock was stepped |
| An idle writer learns that it is fenced; readers never fence | No dedicated check |
| F1 and F3 | Safety only, on 256 recorded logs: no takeover of 13,000 logs, and no latency limit |
| Fault model | No torn blocks, bit flips, rollbacks, full disks, failed fsyncs, packet loss, duplication or reordering; no five-zone cluster, node addition, decommissioning or certificate reload |

## Run 3: independent repetition on 06803cb

One run of 8 min, with the setup, the load and the 100 faults of run 2, then 20 s without faults, passed as `--stable`.
`verify check` found **0 violations** in 3,990,896 committed, 362,479 rejected and 82,073 unknown appends. No node or
ZooKeeper server exited by itself, the nodes logged no ERROR except that of item 3 above (49 times), the 9 completed
`bench` runs had 0 violations, and the cluster became healthy unattended.

| Promise | Result | Evidence |
|---|---|---|
| P1, P2 | Held | 4,801,166 records read by range, 2,600,428 by tailing, 357,112 in the final read of all 256 logs |
| P3, EPOCH, F2 | Held | 18,276 takeovers. Appends that spanned a 20 s pause: 1,247 committed, 292 rejected |
| P4 | Held | 12,437 appends resolved as committed, 28,528 as absent |
| P5 | Held | No append or open that started during the 8 s isolation of all zones succeeded during it |
| APPEND_ORDER, TAIL, TRUNCATION | Held | 71,360 tail queries, 2,146 truncations, 1,597 deletions |
| PROGRESS | Held in the stable interval | 218,315 commits, the slowest in 208 ms, and no timeout (10 s). The run's 3 timeouts all spanned a recorder's own pause |

Two observations are not violations, but their causes are unconfirmed:

1. **`cluster health --wait 30s` failed once**, after the power loss of all nodes that followed the two disk wipes: one
   node had yet to copy 109,713 records. The controller was moving partitions to balance that node's zone until 6 s
   before the timeout, which probably created the backlog. The next two health checks passed.
2. **Overlapping faults stopped all recorded commits for 2.2-4.4 s, six times.** Each time, one zone was unreachable or
   had a slow disk while nodes of another were restarting or reconnecting. In two of them (3.0 s and 4.4 s), two zones
   each had a running, reachable node, and `bench` stalled too. Probable causes: TCP retransmission backoff after a
   healed partition, and partitions with two of three members down. The longer intervals without a commit were the
   isolation of all zones (8.3 s) and the two power losses of all nodes (6.0 s and 5.5 s).

Not exercised: every gap of the previous table remains, except the `--stable` interval. One log had 2,109 epochs, but no
resolution returned "expired". The throughput and p99 targets were not measured.

## Run 4: independent repetition on 6fed497

One run of 8 min, with the setup, the load, the 100 faults and the 20 s `--stable` interval of run 3. `verify check`
found **0 violations** of P1-P5, EPOCH, APPEND_ORDER, TAIL, TRUNCATION and PROGRESS in 4,132,577 committed, 398,591
rejected and 78,585 unknown appends, 19,221 takeovers, 43,182 resolutions, 74,802 tail queries, 2,277 truncations,
1,543 deletions and 8,354,378 records read, including a final read of all 256 logs. The longest interval without a
commit was 7.3 s. All 3 append timeouts spanned a recorder's own pause. No node or ZooKeeper server exited by itself,
the nodes logged no ERROR except that of item 3 above (44 times), and the 9 completed `bench` runs had 0 violations.

**`cluster health --wait 30s` failed twice** (once in run 3) with `RECORDS_MISSING`: 36,451 records after fault 7 and
163,375 after fault 94. The controller was moving partitions during both waits, but the cause is unconfirmed. After the
second failure, the last 6 faults were delayed until an extra health check passed, 43 s after fault 94. The final
health check passed. The gaps of run 3 remain, and no fault targeted the replay timeout that 6fed497 adds.

## Run 5: independent repetition on 58fe92c, with packet loss and a rollback

One run of 8.5 min with the setup, the load and the fault schedule of run 4, default settings and `AFFINITY` placement.
The start scripts were rewritten. **99 of the 100 faults ran**: the second disk wipe was skipped (item 1 below). Then came
a 22 s pause of node c2 while its data directory was copied, 20 s of 2% loss on the packets that zone b sends, a restart
of c2 from that copy, and 22.8 s without faults, passed as `--stable`. `verify check` found **0 violations** in 4,457,022
committed, 411,918 rejected and 86,416 unknown appends.

| Promise | Result | How it was checked |
|---|---|---|
| P1, P2 | Held | 5,726,503 records read by range and 3,023,417 by tailing. Two final reads of all 256 logs, 382,267 records each |
| P3, EPOCH, F2 | Held | 20,591 takeovers, final reads included. Appends that spanned one of three 20 s pauses: 1,180 committed, 742 rejected |
| P4 | Held | 13,905 appends resolved as committed, 33,481 as absent |
| P5 | Held | The 8 s isolation of all zones, passed as `--quorum-lost` |
| APPEND_ORDER, TAIL, TRUNCATION | Held | 82,616 tail queries, 2,446 truncations, 1,717 deletions |
| PROGRESS | Held in the stable interval | 240,076 commits, the slowest in 30 ms, while c2 restarted. The run's 4 timeouts all spanned a recorder's own pause |
| F1, F3 | Safety held | 4 power losses of a zone, 16 partitions of a zone, 8 slow disks |
| Packet loss | No stall | The slowest recorded append that started during it committed in 38 ms |
| A rollback is detected | Held | c2 reported a disk mark 13 MB behind ZooKeeper's |
| The cluster does not get stuck | Held | The longest interval without a commit was 8.3 s, the isolation of all zones. All 11 `cluster health --wait 30s` passed, the slowest in 8.9 s |

No node or ZooKeeper server exited by itself, the nodes logged no ERROR except ZooKeeper's `Unexpected throwable` (51
times), and the 11 completed `bench` runs had 0 violations.

1. **The cluster was still unhealthy 23 s after the first wipe.** The check before the second wipe, `cluster health --wait
   15s`, failed: the wiped node was joining 32 partitions and had yet to copy 72,663 records, and 27,376 about 2 s later.
   That wipe was skipped, and the remaining faults of the first plan began 8 s late. In run 2 the same check passed 9 s
   after the wipe. Whether a wait of 30 s would have passed is unknown.
2. **The rollback hit a node that held no partitions.** The pause for the copy had moved them to c1, so it tested
   detection, but not the loss of a voter's acknowledged records. Take the copy earlier, and roll back a current voter.
3. **c2 still held no partitions 58 s after its restart**, while `cluster health` succeeded. That agrees with the recovery
   delay, which doubles with each failure, but the return by itself was not observed. A manual `cluster rebalance` gave
   it 512 partitions within 15 s, and the second final read followed.
4. **Overlapping faults stopped all recorded commits for 2.7-4.1 s, four times**, as in run 3. In one (3.0 s), b1 was
   restarting and c2 was paused while every zone had a running node. It began 2 s after a 4 s isolation of zone b, and
   that zone's `bench` shed 5,124 records that had waited 10 s. [A later analysis](connection-liveness.md) found nodes restarting
   in all four, and a separate stall from TCP's backoff.

Not exercised: the gaps listed for runs 1 and 2, except the `--stable` interval, packet loss and rollback detection. In
particular, there was no takeover of 13,000 logs, and the throughput and p99 targets were not measured.

## Run 6: independent repetition on 4b7cbfd, with file reuse, batches and a mass takeover

One run of 16 min. **Every planned fault ran, and no check found a violation.** The setup is that of run 5, except for 8-core
clients and a capacity of 3 GiB (16 MiB files). Settings are the defaults, with `AFFINITY` placement and mutual TLS.

The standard recorder cannot test two of the changes since run 5: its few writers rarely share a batch, and its long-lived
records block journal sweeps. So a second, "steady" recorder ran with a replaced `WriterWorker`, which is not in the
repository. It has 240 logs per process, starts the bursts of 15 logs at the same instant, retains 10 s of records, and
rereads the oldest ones before every fourth truncation. It also takes over, deletes and resolves. The checker is unchanged.

| Phase | Load | Faults |
|---|---|---|
| 1, 198 s | Steady recorders, 45,000 records/s | 6 power losses: all nodes (3), all machines (1), one zone (2) |
| 2, 617 s | That of run 5, and steady recorders at 15,000 records/s | The 100 faults of run 2. Also a pause of zone c for 8-10 s to copy its disks, a rollback of both its nodes, and a drain during 20 s of 2% packet loss. Then 22.6 s passed as `--stable` |
| 3, 25 s | `zone-loss-ambiguous.yaml`, 40,000 logs, 30,000 records/s | Zone a and its writer are isolated for 15 s |

| | Phase 1 | Phase 2, standard | Phase 2, steady |
|---|---|---|---|
| Violations | 0 | 0 | 0 |
| Appends committed | 7,343,284 | 5,625,908 | 8,624,890 |
| Rejected / unknown | 142,581 / 56,353 | 529,417 / 116,198 | 429,857 / 188,781 |
| Takeovers | 13,556 | 25,989 | 38,635 |
| Resolved as committed / absent | 10,490 / 17,120 | 17,977 / 42,005 | 33,694 / 56,637 |
| Read by range / tailing | 5,376,131 / 633,062 | 7,024,672 / 3,940,875 | 6,735,039 / 787,726 |
| Final read | 939,340: twice, the second after phase 2 | 356,397 | 158,690 |
| Tail queries, truncations, deletions | 33,250, 66,212, 695 | 104,138, 3,081, 2,092 | 102,724, 220,876, 2,054 |
| Longest interval without a commit | 8.1 s | 8.0 s | 8.2 s |

| Promise | Result | Evidence |
|---|---|---|
| P1-P4, EPOCH, APPEND_ORDER, TAIL, TRUNCATION, F2, F3 | Held | The histories above, with three 20 s pauses of a client's recorders and 8 slow disks |
| P5 | Held | The 8 s isolation of all zones, passed as `--quorum-lost` |
| PROGRESS | Held | 582,200 commits in the stable interval, the slowest in 50 ms. All 74 timeouts spanned a recorder's own pause. All 19 `cluster health --wait 90s` passed, the slowest in 28.2 s |
| F1 | Safety held; latency missed | 13,315 logs were writable after 0.51 s, with 220,831 ambiguous appends. `bench merge` found no violation or failed append. The other logs' slowest append took 76 ms, and their worst 10 s p99 was **38 ms; the target is 15 ms** |
| An empty or rolled-back disk rejoins without loss | Held | Two wiped nodes, one destroyed machine and two rolled-back nodes each had 512 voters and stored 16,000-27,000 records/s just before. The rollbacks lost 820 and 679 MB of journal, within one incarnation. All five were detected |
| A batch entry follows the rules of an append | Held | Flight Recorder counted 3.2 entries per batch in phase 1 and 3.7 in phase 2, commit positions included, in the steady recorders that exited normally |
| A file that is released between checkpoints is not needed after a restart | Held | In phase 1, 470 of 725 releases came over 0.3 s after a checkpoint. Of 28 power losses of a node, 23 followed such a release with no checkpoint since, and in 4 of them such files had already been overwritten. `node inspect` found all 28 directories intact before the restart |
| Deltas give clients the current cluster state | Held, indirectly | Those recorders applied 2,548 deltas. No state was compared with the nodes' |
| Connections are replaced after a partition | Held, indirectly | Commits resumed 0.0-0.2 s after the isolation of all zones ended |
| A former member is released only when the voters hold its records | Held, indirectly | A node in use drained in 11 s. The final reads were complete |
| A full memory budget refuses hot logs first, and a refused append gets no sequence | Held, on one machine only | No recorder reached the budget on the cluster. In a separate run on loopback, two zones were paused for 7 s: 2,458 refusals hit the 200 hot logs and 17 hit others, with 0 violations in 526,482 commits |

No node or ZooKeeper server exited by itself, the nodes logged no ERROR except ZooKeeper's `Unexpected throwable` (49 times),
and the 14 completed `bench` runs had no violation and no failed append.

1. **Overlapping faults still stop all recorded commits**, five times for 2.2-4.1 s. Each time one zone was isolated or
   restarting within 6 s of a node's restart in another. The other long intervals were the isolation of all zones and the six
   power losses of all nodes: 5.7-6.5 s, and 6.8-8.1 s with `node inspect` before the restart.
2. **Sweeps released little under mixed lifetimes**: 73 of 4,995 releases in phase 2, and none between the last checkpoint and a
   power loss. Only phase 1 tests them. Its four cases of overwritten files were all in the first power loss; later, reuse
   came after the next checkpoint, probably because more free files were waiting.
3. **Health took 24-28 s three times**: after the second wipe, after 87 random faults and after the machine's replacement. The
   15 s wait that skipped a wipe in run 5 would have failed again.

Not exercised: a disk loss while another zone is unreachable, expired epochs, stepped clocks, an idle writer's fencing, torn
blocks, bit flips, full disks, failed fsyncs, duplicated or reordered packets, five zones, node addition, decommissioning,
certificate reload, and the customer's rate. P1's "on disk in a majority" is still checked only by reads after faults.

## Repeated on acacb40

Another independent run with the same plans and workload: 0 violations in 21.2 million committed, 1.05 million rejected and 352,108
unknown appends, and 76,795 takeovers. All 20 health checks passed. In F1, 13,315 logs were writable after 0.59 s, and the others'
worst 10 s p99 was 40 ms. Outages of all nodes stopped commits for 5.6-8.8 s, and overlapping faults seven times for 1.8-4.6 s.

New in this run: while nodes of all three zones restarted, 245 opens and queries that began within 8 s reached their 10 s timeout with
"too few voters", and one `bench run` shed 3,431 appends. [A later analysis](restart-quorum.md) found that joins were too slow and in the wrong order.

## Run 8: independent run on f28451a

One run of 24.5 min with 92 faults. **No check found a violation, and no overlapping restart caused a timeout. F1 missed the latency
target by more than in the two previous runs.** The setup is that of run 6 with a capacity of 5 GiB: default settings, `AFFINITY` placement
and mutual TLS. The scripts and the schedule are new. Each client ran the standard recorder, and the `bench run` of run 1 in 60 s runs
except in phases 5 to 7.

A probe on zone c's client, which is not in the repository, ran from just after the first power loss. It queried each of the 1,024
partitions every 250 ms, because an interval without *any* commit hides the outages of single partitions. It also kept 32 writers that never
truncate, fenced an idle writer every 5 s, and resolved 400 epochs of one log.

| Phase | Faults |
|---|---|
| 1 | Power loss of all machines. Zone c is paused for 9 s to copy its disks, and rolled back 11 s later. Two recorders are paused for 20 s, the second after 1 s at 20 Mbit/s. One disk has 30 operations/s and 2 MiB/s for 20 s, with a 300 ms pause in each other zone. All zones are isolated for 8 s, and one for 5 s in one direction. For 25 s, nodes and clients lose 1% of their packets, duplicate 5% and reorder 10%, and a node loses power. Power loss of all nodes |
| 2 | Twice, the [schedule that had left partitions without a quorum](restart-quorum.md#cause-of-the-long-outage): two pauses, four node restarts, two isolations of zone b and two kills of ZooKeeper's leader in 29 s |
| 3 | 48 random faults in 170 s: power losses of zone b (3), a node (3) or a ZooKeeper server (5), 9 node kills, 8 pauses, 5 recorder kills, 9 partitions of a zone and 6 slow disks |
| 4 | 8 min without an injected fault. Then b1's machine is destroyed and replaced |
| 5 | `zone-loss-ambiguous.yaml` with 40,000 logs, at 30,000 records/s for 40 s. Zone a is isolated for 15 s, and its nodes lose power |
| 6 | Zone c is isolated for 4 s. The nodes of a and b lose power, and both disks of a are wiped. Zone c returns, and b is isolated for 21 s |
| 7 | 120,000 records/s on 6,000 logs, from 12 processes. Zone a's nodes are killed for 55 s, and c1 is stopped for a third of 40 s, in slices of 10 to 50 ms |
| 8 | Every node's certificate is replaced, a3 is added on a new machine, and a2 is decommissioned |

`cluster health`, and then `cluster rebalance`, followed the first power loss, each round of phase 2, and phases 1, 3 and 4.
`verify check` counted 14,312,640 committed, 1,448,866 rejected and 289,922 unknown appends.

| Promise | Result | Evidence |
|---|---|---|
| P1, P2 | Held | 18,610,334 records read by range, 10,498,789 by tailing and 327,105 in the final read of all 256 logs. The probe reread all its 749,122 records. In phase 6, about 31,000 appends committed without zone c, so those not yet truncated survived only on b's disks, after a power loss |
| P3, EPOCH | Held | 69,374 takeovers. Readers fenced none of the probe's 32 writers. 267 idle writers learned that they were fenced, the slowest after 55 s, which spanned phase 6. Three more were fenced in the last 12 s, and had not yet learned it |
| P4 | Held | 44,439 appends resolved as committed and 111,538 as absent. Of the probe's 400 truncated epochs, 257 resolved as committed, 143 as expired and none as absent |
| P5 | Held | Two `--quorum-lost` intervals: 7.5 s with all zones isolated, and 20.4 s of phase 6, in which the empty zone and the stale one could reach each other |
| APPEND_ORDER, TAIL, TRUNCATION | Held | 270,663 tail queries, 8,188 truncations, 5,434 deletions |
| PROGRESS | Held | 774,058 commits in three `--stable` intervals of 72 s in all, the slowest in 198 ms. Of 206 timeouts, 11 spanned a recorder's own pause, 21 were in the isolated zone of phase 5, and 174 in phase 6. Every health check passed, the slowest in 20.5 s |
| F1 | Safety held; **latency missed** | 13,312 logs were writable after 1.22 s, with 220,265 ambiguous appends. `bench merge` found no violation or failed append. The other logs' slowest append took 176 ms, and their worst 10 s p99 was 82 ms |
| F2 | Held | Appends that spanned the second pause: 1,939 committed, 907 rejected. None was in flight at the first |
| F3 | Held, on a lightly loaded node | b1 was marked `SLOW` after about 1 s, and b2 had its partitions within 2.2 s. The slowest recorded append took 88 ms. b1 had stored only 2,000-5,000 records/s |
| An empty or rolled-back disk rejoins without loss | Held | All five were detected. The rollbacks lost 331 and 274 MB of journal. The rolled-back and the wiped nodes each had 512 voters; the destroyed one had none (item 2) |
| Lost, duplicated and reordered packets | Held | 255,665 commits, the slowest in 118 ms |
| Certificate reload, node addition and decommissioning | Held | All six nodes served the new certificate when checked after 3 s. The decommission took 11 s, and a2 exited with code 4. The slowest recorded append took 147 ms |

No other node or ZooKeeper server exited by itself, and the nodes logged no ERROR except ZooKeeper's `Unexpected throwable` (33 times).
The 50 completed background `bench` runs had no violation and no failed or shed append.

### Availability

| Event | No recorded commit | Longest wait of a partition's query |
|---|---|---|
| Power loss of all machines; of all nodes | 6.1 s; 5.9 s | Not measured; 7.0 s |
| All zones are isolated for 8 s | 8.2 s | 8.4 s |
| Phase 2: a1 restarts with all of zone a's partitions, while zone b is isolated for 4 s | 4.1 s, twice | 4.3 and 4.2 s |
| Phase 2: b1 restarts, while c2 is paused for 3 s | Under 1 s | 3.0 s, twice |
| Phase 2: nodes of all three zones restart, zone b is isolated and ZooKeeper loses its leader | Under 1 s | Under 1 s |
| Phase 3: a1 and b2, each with all its zone's partitions, are killed 1.2 s apart. a1 is killed again, and a2's disk is slowed | 1.3 s, then 2.3 s | **6.8 s**; 710 partitions waited |
| Phase 3: zone a is isolated as zone b returns from a power loss and a partition | 3.4 s | 4.1 s |
| Phase 3: four other overlaps | Under 1 s | 1.3-3.9 s |
| Phase 6: zone c has no majority for 27.5 s | 1.5 s, then 22.2 s | 30.1 s |

**Phase 2 did not reproduce the state of the earlier outage.** a2 took over zone a's partitions after a1's first restart, so the later
restarts left zones a and c with voters. The first row of phase 3 is the better test of the new order of joins: b2 served 4.5 s after its kill,
and the 710 partitions answered about 1.2 s later. Joins during the warm-up and the shorter ZooKeeper sleep were not measured separately.

In phase 7, writers began to leave c1 after about 6 s. Its rate fell from 72,000 records/s to 29,000 after 15 s and 11,000 after 40 s, while c2's
rose from 60,000 to 120,000. In samples of 3 s, no load moved back, and no append failed. c2 carried that rate, so the run does not show that
the [load limit](writer-affinity.md#moves-that-overload-the-neighbor) prevents an overload.

### Worse observations

1. **F1 took twice as long as before, with twice the p99**: 1.22 s and 82 ms, against 0.51-0.59 s and 38-40 ms. The worst 10 s p99 was 44 ms on
   zone b's client and 117 ms on zone c's, which also ran the probe and had 21-28 ms per second just before the fault. The probe is the probable
   cause, but no run without it excludes a regression.
2. **`cluster rebalance --wait 60s` failed once, and gave no cause.** After phase 3 it stayed at "511 to move" for 50 s, then printed "The moves
   continue". The destination, b1, had 29% steal time and was marked `SLOW` a second later. Balancing skips lagging nodes, which probably explains it,
   but neither the command nor the controller's log says so. In the next 6 min, b1 received its 512 partitions and lost them again three times, with no
   injected fault. No append failed.
3. **One `bench` append took 9.6 s** in phase 3, close to the 10 s after which it would be shed. That run spanned two 4 s isolations of zone a, 1.5 s apart.
4. **Latency stayed high in phase 7.** With c1 starved, a client's p99 per second was mostly 40-70 ms, with peaks of 170-280 ms. Only one of the three
   clients fell to about 14 ms, after 28 s. The worst 10 s p99, 272 ms, came earlier, after zone a's kill. The background runs that overlapped zone a's
   return and phase 8 had a p99 of 58-113 ms, against 9-19 ms in phase 4.

Not exercised: a long outage of all ZooKeeper servers, stepped clocks, torn blocks, bit flips, full disks, failed fsyncs, five zones, a client's full
memory budget, decommissioning a destroyed node, a saturated destination for moving writers, and the customer's rate. Run 6's steady recorder was not
repeated. TAIL and EPOCH across recorders are checked only to within 100 ms.

## Runs 9 to 11: after the rewrite of appends, storage and reads

**No history showed a wrong answer. F1 missed its latency target widely, and two `verify faults` seeds failed.** The setup is that of run 1
with a capacity of 2 GiB. Four nodes have a 32 MiB cache and a 20 s scrub interval. Every node wrote and freed archive files; compaction was not
counted. The background `bench run` retains 25 s, and zone c's uses `HASH` placement. Zone c's client had 42% steal time in run 11, and much
steal time before. Runs 9 and 10 precede the fix of the send policy in 571f6d56.

A probe on that client, which is not in the repository, covers what the recorder omits: 32 writers with records from 0 B to 2 MiB that never
truncate, `LogWriter.replayRecords` with every byte compared, a second client that reads each new tail, and an idle writer fenced every 5 s.

The schedule of runs 9 and 11 follows. Run 10 had only steps 2, 6 and 7. Each disk fault required a successful health check.

1. F1: zone a is isolated for 26 s and its servers lose power, under `zone-loss-ambiguous-3s.yaml` at 30,000 records/s.
2. All servers lose power. Zone b's disks are copied before its nodes restart.
3. F2: a client is paused for 20 s after 1 s at 20 Mbit/s. F3: c2's disk has 30 operations/s and 2 MiB/s for 20 s, and a2 is paused for 1 s.
4. All zones are isolated for 8 s, then zone b for 5 s in one direction.
5. Reads of all existing files fail on both nodes of zone a for 15 s.
6. Zone c's nodes are isolated for 4 s. Zone b's lose power and return on the copies, while zone a's are isolated for 16 s.
7. Zone a's nodes are isolated for 4 s. All servers lose power, and zone c returns empty while zone b's nodes are isolated for 18 s.
8. All ZooKeeper servers lose their data, b2 loses power, and the metadata is rebuilt.
9. Servers lose 1% of their packets, duplicate 5% and reorder 10% for 18 s, while a1 and then a client lose power.

| | Run 9, 0bc7c71 | Run 10, 53c42445 | Run 11, 375abb32 |
|---|---|---|---|
| Violations; servers that exited | 0; 0 | 0; 0 | 0; 0 |
| Committed / rejected / unknown | 4,116,181 / 410,690 / 86,685 | 1,646,142 / 166,455 / 34,045 | 4,205,033 / 434,266 / 88,393 |
| Takeovers | 20,022 | 7,770 | 20,781 |
| No commit after step 2 | 8.8 s | 5.9 s | 8.4 s |
| Healthy after step 6 | Not within 38 s, so **the wipe was skipped** | After 40 to 53 s | Within 9 s |
| F1: all logs writable; worst 10 s p99 | 2.1 s; 264 ms | | 4.8 s; 631 ms |

| Promise | Evidence in run 11 |
|---|---|
| P1, P2 | 4,991,104 records read by range, 2,746,976 by tailing and 332,705 in the final read. The probe replayed all its 75,420 records |
| P3, EPOCH, F2 | Appends that spanned the pause: 1,174 committed, 1,060 rejected, 77 unknown. Readers fenced no probe writer. All 83 idle writers learned that they were fenced, the slowest after 39 s |
| P4 | 13,398 appends resolved as committed and 39,511 as absent |
| P5 | Three `--quorum-lost` intervals of 7, 15 and 17 s, in steps 4, 6 and 7 |
| APPEND_ORDER, TAIL, TRUNCATION | 75,956 tail queries, 2,307 truncations, 1,563 deletions |
| PROGRESS, F3 | No timeout in a `--stable` interval of 24 s. Commits stopped for over 0.8 s only in steps 2, 4, 6 and 7. c2 was marked `SLOW` after 1 s |

### Seeds of `verify faults`

Each seed had its own 8-core machine. By last digit, the selections were: 2, all kinds; 3, all kinds with TLS and one node per zone; 4, disk
faults; 5, misbehaving clients with kills; 6, process, network, ZooKeeper and writer faults with TLS. Selections 3, 4 and 6 had a 16 MiB cache.

| Commit | Seeds, duration | Result |
|---|---|---|
| 0bc7c71 | 81102-81106, 420 s | All passed: 237 faults of all 34 kinds, 11.7 million commits |
| 53c42445 | 82102-82106, 270 s | All passed: 162 faults, 9.4 million commits |
| 375abb32 | 83102-83106, 450 s | Three passed: 184 faults, 7.5 million commits. **83102 and 83104 failed**. After the fixes, [83102](metadata-rollback.md#on-real-processes) and [83104](#result-on-one-machine) passed on one machine. The bit flips depend on the files, and did not hit both manifests again; `LostManifestTest` covers that |
| 375abb32 | 84103, 84105 and 84106, 50 s | All passed: 12 rollbacks and file deletions, the four kinds that the previous row had not drawn |

### Failures and worse observations

1. **Seed 83104: b1 exited at its start.** Two of the three bit flips hit `manifest-a` and `manifest-b`. The node reported "Data directory has no
   intact manifest". That is safe, but needs an operator, whereas the run expects a damaged node to catch up. The fault model now states the limit.
2. **Seed 83102: the metadata rebuild timed out.** `KILL_CLUSTER` came 0.5 s after `WIPE_ZOOKEEPER` had launched the empty servers, and restarted them
   without `--bootstrap`. None had a snapshot, so none could vote, as designed. `FaultCluster.wipeZooKeepers` should wait for a quorum. The checks of both
   partial histories report as many violations as there are logs, and those that they print are all the missing final read.
3. **Health was slow in runs 9 and 10.** In run 10, zone b kept repairing 7-8 MB/s for 25 s after its bulk copy, about 330 of 512 partitions stayed
   unsynchronized on the other nodes, and both ended when the starved `HASH` writer stopped. That is this writer's whole rate, so it probably never resumed
   direct appends to the rejoined voters. This was not traced. It did not recur in run 11, but no run isolates the send policy's fix as the reason.
4. **F1 was far worse than in run 8** (1.2 s and 82 ms). The clients had half the cores, one was starved, and the caches were tiny, so these runs neither
   show nor exclude a regression. The worst interval followed zone a's return. In run 11, two of the generator's appends were rejected as fenced, and
   some replays failed as truncated, probably because the 3 s retention had passed.
5. **40 operations timed out after step 2** of run 11, so some partitions or clients needed over 10 s.
6. **An open that times out also blocks tail queries.** In run 9, one log's queries failed for 20 s after step 6, until its next open. The TAIL limit had
   named only a crashed opener.
7. **A wrong guess:** the `HASH` writer's median of over 100 ms looked like a regression. The same load, alone on each other client, had 3.5 and 4.5 ms.

The background load shed records during the outages, and one of its runs exited with an error in each of runs 10 and 11, during an outage.
Not exercised: expired epochs, stepped clocks, torn blocks, failed fsyncs, a full volume, five zones, membership changes, certificate reloads and the
customer's rate. Outages of single partitions were not probed.

## Run 12: consumers, limits and blocking calls

One run of 444716e8, by a model that wrote none of the code except the [fix of racing opens](racing-opens.md#a-livelock-at-recovery-epochs).
**No history showed a violation. F1 missed its latency target.** [The manual](#result-on-separate-machines) has the setup and the totals.
The schedule was that of run 11, with 20 s of read errors and isolations of 22 and 20 s in steps 6 and 7. All servers lost power twice more before the final read.

The probe ran on two clients, one of them the paused one. Each process had two `PuffinClient`s, one with a callback executor, which took 12 logs from each other.
Half of the logs were idle, so that only `verifyOwnership` could reveal a takeover. The others had six virtual threads that appended unique ids with timeouts from 0 to 2 s.

| Promise | Check of the history | Evidence |
|---|---|---|
| P1, P2 | Every read has the bytes of its epoch and sequence, without a gap, and every commit lies below the successor's settled end | 6,976,739 records read by range, 3,913,205 by tailing and 416,448 in the final read |
| P3, EPOCH, F2 | Nothing of an epoch commits or is read beyond that end | Appends that spanned the pause: 560 committed, 486 rejected, 213 unknown |
| P4 | Every resolution agrees with that end | 15,960 committed, 50,187 absent |
| P5 | Nothing starts and succeeds without a majority | Three `--quorum-lost` intervals of 8, 22 and 20 s |
| APPEND_ORDER, TAIL, TRUNCATION | Each operation reflects those that ended before it | 94,199 tail queries, 2,799 truncations, 1,242 deletions |
| PROGRESS, F3 | No timeout in a `--stable` interval, except deletions that wait for a consumer | 124 s. Commits stopped for over 0.8 s only without a majority and just after step 2. c2 was marked `SLOW` after 1.5 s |
| CONSUMER | Each consumer receives every record, and resumes between its acknowledged and its requested cursor | 395 opens, 60,843 cursor commits, 619,408 deliveries of truncated records |
| `verifyOwnership` | It never succeeds after a later open has returned, or without a majority. It reports fencing only after another open has started | 222,812 successes; none among the 11,499 calls after a later open |
| Blocking append | An id is in the log once, at its sequence, if it committed, and otherwise not at all | 545,955 committed, 46,770 not accepted, 19,574 rejected, 4,258 unknown and resolved. 158,275 were first reported as pending |
| Retention limit | The size at each refusal; reads, takeovers and truncations at the limit; the time to resume | 802 refusals at or above the limit |

Worse observations:

1. **After a power loss of all servers, a truncated log stayed refused for 6.5 to 9.9 s**, five times, although other logs committed. Twice, a writer was
   refused again with only 1 or 2 KiB retained. The nodes' logs show the late end of the refusal. The probable cause is that `LimitEnforcer` ends a refusal only on a complete
   measurement, which a replica with missing records cannot give. It was not traced, and is not fixed. An upper bound for the missing records could end the refusal earlier.
2. **No socket thread started.** The byte-comparing [probe](speed-review.md#socket-threads-under-faults) reached only 139 MB/s here; it verified 889,174 records through
   two power losses of all servers. The instrumented build then ran it with socket threads in the client and on every node: 606,905 records, two such power losses, no violation.
3. One of the background `bench` runs could not open its logs during an outage. The 20 that completed had no violation.

Not exercised: the gaps of run 11, late registrations and drops of consumers, a limit that a consumer's held records reach, and reloads of limits or access rules.

### The upgrade check

The first combined history of 0.1.0 and 0.2.0 had 85 violations; those examined were all "Fenced although no other open had started". The recorder of 0.1.0
writes no `OpenIntent`, and the checker compares their number with that of the opens. With one intent derived from each recorded open of 0.1.0, the same history
passed, and so did that of 444716e8. The upgrade used `puffin local`, so the systemd units were not exercised.

## Totals for 0.2.0

The manual gave these figures until [the check of 0.3.0](promise-check-0.3.md) replaced them.

### Result on separate machines

The commands of [On your own cluster](../docs/operate/verification.md#on-your-own-cluster) ran once, for 10 minutes, on twelve AMD EPYC virtual machines with up to 14% steal
time, with mutual TLS. Each of three zones had two 4-core nodes of 3 GiB capacity, a ZooKeeper server and an 8-core client.
Four nodes had a `storage.cacheSize` of 32 MiB and a 20 s scrub interval. Each client ran `verify record --rate 4000`, mostly
beside `bench run --logs 1000 --rate 8000`. A probe, which is not in the repository, recorded blocking appends, ownership checks and limited logs.
[The journal](#run-12-consumers-limits-and-blocking-calls) has the schedule,
the evidence for each guarantee and what was not exercised.

| Measure | Result |
|---|---|
| Faults | Power losses up to all servers at once, partitions, a writer paused for 20 s, a slow disk, read errors, lost, duplicated and reordered packets, a rolled-back zone, a wiped zone and the loss of all ZooKeeper data |
| Violations | 0 in 4,750,278 committed, 417,706 rejected and 92,627 unknown appends, 20,853 takeovers and 7,394,336 deliveries to consumers. No server exited by itself |
| Violations in the probe's history | 0 in 616,557 blocking appends and 236,931 calls of `verifyOwnership` |
| Timeouts | 645: 469 overlapped the recorder's pause or its loss of a majority, and 176 were deletions that waited for a consumer |
| Commits after a power loss of all servers | Resumed after 10.1 s, and were steady after 13.5 s. Two zones restarted after 1 s, and the third after up to 10 s |
| A zone is rolled back, or wiped, while the only other copy of its latest records is unreachable | Appends wait, and nothing is lost. Commits resumed within 2 s after that copy became reachable |
| A zone is lost under `zone-loss-ambiguous-3s.yaml` at 30,000 records/s | Its 13,312 logs were writable after 2.2 s. The other logs' worst 10 s p99 was 37 ms, **which misses the target of 15 ms** |
| Logs reach a limit of 256 KiB 802 times, with one 1 KiB append at a time | Refused at a median of 257 KiB, and at most 368 KiB. Appends resumed a median of 0.4 s after the truncation, but up to 9.9 s after it during repair |
| Longest wait for `cluster health` | 19 s. No recovery needed an operator, except to format disks, restart processes and rebuild the metadata |

### Result of an upgrade

A local six-node TLS cluster of 0.1.0, with 1 GB per zone, was upgraded by the [changelog's steps](../CHANGELOG.md#upgrade), on 12 shared cores.

| Check | Result |
|---|---|
| From the start of the new nodes until `cluster health` succeeds | 14 s |
| 2,000 logs with three epochs each, some truncated or deleted, and records from 0 B to 2 MiB | All 912,770 retained records, all ranges and 3,920 resolutions were as written. After further appends, the same held with each zone down |
| `verify check` on one history from the recorders of both versions | 0 violations in 362,464 committed appends |
| The examples of 0.1.0 | Both compile unchanged. The ledger runs with the new client, and recognizes a payment from before the upgrade |

### Result on one machine

`verify faults --tls --node-capacity 384MiB --rate 15000 --logs 128` ran with the 13 kinds from `WIPE_NODE` to `WIPE_ZOOKEEPER`: read errors,
corrupt and missing files, old and empty disks, clones, and restored or erased metadata. Each kind occurred at least twice. The data was on tmpfs, and
the runs had 12 overloaded cores.

| Seed | `--duration` | Nodes per zone | Faults | Committed appends | Callbacks that threw | Violations |
|---|---|---|---|---|---|---|
| 83104 | 450 s | 2 | 24 | 4,094,014 | 1,039 | 0 |
| 86002, also with node kills and writer faults | 450 s | 1 | 36 | 4,029,970 | 979 | 0 |
| 86003 | 330 s | 1 | 13 | 3,580,304 | 865 | 0 |
| 86004 | 400 s | 1 | 11 | 3,175,295 | 781 | 0 |

The runs above had no consumers. These had, with one node per zone and otherwise the same setup. Records are counted at each delivery.

| Seed | `--duration`, `--rate`, `--logs` | Faults | Consumer opens | Records delivered | Of those, already truncated | Violations |
|---|---|---|---|---|---|---|
| 19001, drawn from all kinds | 150 s, 15,000, 128 | 12 | 174 | 2,371,553 | 576,433 | 0 |
| 19002, with full disks, a wiped node, a rolled-back zone and kills of all nodes | 300 s, 9,000, 32 | 12 | 177 | 1,340,687 | 169,152 | 0 |
| 19003, drawn from all kinds | 150 s, 9,000, 32 | 14 | 123 | 815,026 | 137,464 | 0 |
