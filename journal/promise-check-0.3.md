# Independent check of the promises of 0.3.0

2027-01-08. Membership, truncation, leases, consumer holds, the client's replication and the stored formats had all been rewritten. A model
that wrote none of that checked the promises on real processes, and reviewed the changes to fault tests.

**No history on real processes showed a violation. The review found one wrong answer, which the simulator then reproduced:**
[a lease from a lost history](#a-lease-from-a-lost-history). All runs on real processes precede its fix.

## Promises and evidence

The evidence is from run 3. "Probe" is a program outside the repository, which covers what the recorder omits.

| Promise | Check | Evidence |
|---|---|---|
| P1, P2 | Every read has the bytes of its epoch and sequence, without a gap. The final read runs with one zone down | 5,164,833 records read by range, 3,161,138 by tailing and 433,970 in the final read |
| P3, EPOCH, F2 | Nothing of an epoch commits or is read beyond its successor's settled end | 20,005 takeovers, 8,502 fenced writers and a pause of 20 s |
| P4 | Every resolution agrees with that end | 11,433 committed and 38,639 absent; in the probe, 647 and 8,779 |
| P5 | Nothing starts and succeeds without a majority | Four `--quorum-lost` intervals of 8, 11, 17 and 17 s |
| APPEND_ORDER, TAIL, TRUNCATION | Each operation reflects those that ended before it | 73,018 tail queries, 2,151 truncations and 811 deletions; in the probe, 147,685 truncations, each followed by a query |
| CONSUMER | Each consumer receives every record, and resumes between its acknowledged and its requested cursor | 294 opens, 45,051 cursor commits, 509,636 deliveries of truncated records |
| A late registration | Probe: it registers while owners truncate every 50 ms, and must receive every record whose truncation was requested after the open returned | 371 registrations, 574,195 deliveries |
| A drop | Probe: a dropped consumer with a backlog fails instead of skipping | 132 of 132 |
| `verifyOwnership` | Probe: it never succeeds after a later open has returned | None of 15,097 such calls; 13,531 others succeeded |
| Blocking append | Probe: the commits and the appends resolved as committed fill the log exactly, and each delivered record is the committed one | 979,560 committed, 21,069 rejected, 9,528 unknown, 99 not accepted |
| PROGRESS, F3 | No timeout in a `--stable` interval, except deletions that wait for a consumer. Commits continue while a majority is up | 43 s stable. Commits stopped for over 0.6 s only in steps 4, 5, 7, 8 and 11 |
| Stored data opens whole | [Upgrades](#upgrades) | Identical in all eight runs |

Not checked here: F1's 13,000 simultaneous takeovers, the customer's rate and the latency target.

## Runs on separate machines

[The manual](../docs/operate/verification.md#result-on-separate-machines) has the setup. The clients' CPUs were nearly saturated, and no latency was added between zones.

| | Run 1, ffae9419 | Run 2, 15414cb0 | Run 3, cfbb8947 |
|---|---|---|---|
| Duration | 420 s | 470 s | 465 s |
| Violations; in the probe; nodes that exited by themselves | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Committed / rejected / unknown | 3,251,418 / 287,336 / 63,015 | 3,234,198 / 295,506 / 53,354 | 3,695,391 / 382,033 / 61,268 |
| Takeovers | 14,975 | 15,926 | 20,005 |
| Deliveries to consumers | 5,017,528 | 5,419,266 | 5,627,390 |
| The probe's commits; late registrations | 803,656; 320 | 781,558; 297 | 979,560; 371 |
| Zone that was down in the final read | b | c | a |

Run 3 had this schedule. Each disk fault required a successful health check.

1. Zone b's nodes are killed, their disks are copied, and they restart. a1 is paused for 4 s.
2. A client is paused for 20 s, while c2's disk has 30 operations/s and 2 MiB/s for 15 s.
3. Zone c is isolated and loses power. b1 loses power 9 s after the isolation, and a2 8 s later. Zone c returns before them.
4. All nodes and ZooKeeper servers are stopped at once, and lose power.
5. All zones are isolated for 12 s.
6. Zone b's packets are lost for 6 s. Then the machines are split for 7 s, with one node of each zone on each side.
7. Zone c is isolated for 4 s. Zone b returns on the copies, while zone a is isolated for 18 s.
8. Zone a is isolated for 4 s. Zone c returns empty, while zone b is isolated for 18 s.
9. All machines lose 1% of their packets, duplicate 5% and reorder 10% for 18 s, while a1 is stopped and restarted.
10. All ZooKeeper servers lose their data, b2 loses power, and the metadata is rebuilt.
11. All twelve machines lose power.

Run 1 lacked the split and steps 7 and 10, and had a ZooKeeper outage and a return of zone c while zone b was down. Run 2 overlapped 36 random kills, stops
and pauses of nodes with 22 partitions, power losses and client pauses for 250 s. Steps 7 and 10 and a drain with a power loss followed.

Worse observations:

1. **In run 2, all commits stopped for up to 10.9 s, and most of them from 100 to 130 s.** The 10.9 s were traced: a1, c2 and c1 were stopped within 6 s, and b1
   was killed before they had rejoined. Commits resumed 0.7 s after b1 served again. That is a documented waiting case. The other periods also had three or more
   overlapping faults, and were not traced. The recorder's closed loop makes a partial outage look larger.
2. Run 1's first final read was refused, because it used another principal than the recorders. That is correct, and the manual now says so.
3. The probe keeps its model in memory, so only the recorders' histories span step 11.

## Seeds of `verify faults`

Nine seeds ran on 6aa37f09, each on its own 4-core machine with 16 GB. [The last section](#result-on-one-machine) has the totals of the eight that passed:
30043-30045 with disk faults, and 30046, 30048 and 30052-30054 with all kinds. Odd seeds had two nodes per zone.

**Seed 30047 did not finish.** The kernel killed the client of `STALL_READS` for lack of memory, after 29 faults. No node exited, and there was no final read. The check of its partial
history reports 160 violations; the 50 that it prints are all the missing final read. With six nodes on four cores, that fault alone timed out
after 3 minutes on both 0.2.0 and 6be99de5, so there is no sign of a regression. With three nodes it passed. Health took up to 100 s on these overloaded machines.

## Upgrades

Each release wrote 300 logs on a local six-node cluster: 2,157 opens, 539 truncations, 118 deletions, records from 0 B to 2 MiB and writers closed with appends in flight.
Format 2 also had a stopped, a partly advanced and a dropped consumer. All four cases ran on ffae9419 and again on cfbb8947, whose figures follow.

| Release | Stop | Records | Outcomes | Cursors | Differences |
|---|---|---|---|---|---|
| 5cb4566, format 1 | Clean | 125,775 | 5,154 | | 0 |
| 5cb4566 | kill -9 under load | 126,057 | 5,158 | | 0 |
| 9ff66016, format 2 | Clean | 128,863 | 5,131 | 200 | 0 |
| 9ff66016 | kill -9 under load | 128,656 | 5,141 | 200 | 0 |

After the kills, every node was killed again in its first start, two or three of six between the writes of their two manifests. All 280 ranges and 20 deleted logs matched too. The comparison held
again after further writes, a kill of all processes and the loss of zone a. Both consumers then received every record from their cursors on, including the held ones.

| Further check | Result |
|---|---|
| One history from the recorders of both versions | 0 violations. That of 0.1.0 needs derived `OpenIntent` entries, as [before](multi-machine-faults.md#the-upgrade-check); without them it had 55 |
| A new node beside running old ones; an old node on migrated metadata | Each exits with the cause, and no file's checksum changes |
| An old node on a migrated directory | It exits, and names both formats |
| A client of another version, in both directions | "No common protocol version", with both versions |
| The examples of 0.2.0 | Both compile unchanged. The ledger recognizes a payment from before the upgrade, its feed has exactly 3,500 rows, and the held records are then released |
| The changelog | It lacked the upgrade steps, and the new health failure for different access rules. Both were added |

## A lease from a lost history

A seed had shown a tombstone that expired early after an unnoticed rollback of the metadata, and the oracle was narrowed to the leases that clients really send. The review
asked whether a client could hold such a lease. It could: `StatusCall.limitTombstoneGeneration` took the **greatest** generation among the votes, so one node sufficed.

1. Zone c is out of the commit set. Node a is cut off from ZooKeeper and its peers, but not from clients, and falls several generations behind.
2. A writer opens through a and b, receives b's generation as its lease, and pauses.
3. Node b and ZooKeeper are rolled back while c is down, so no running node knows that generation.
4. A successor truncates the segment, and its tombstones expire at a lower generation.
5. The old writer wakes, recreates the segment and commits, which violates P1 and P3.

| `LostLeaseScenarioTest`, five seeds | Result |
|---|---|
| cfbb8947 | A node accepts the expired segment in two seeds. In an earlier form of the test, with that check disabled, the fenced writer committed in two |
| With the **least** generation among the votes | All pass, as do 84 other tests of leases, deletions and restores, and 2,500 random seeds |

The fix takes the least generation. Its cost is that appends wait while a necessary voter is two or more generations behind, as in step 1.
A wrong guess: the first forms of the test produced no commit, because the client ignores votes until the new history reaches the version that it knows.
The oracle saw leases only in a segment's own appends. With seals, markers, queries and subscriptions added, 2,500 random seeds still passed on the unfixed code, so
random seeds rarely or never reach this fault.

## Not exercised

Stepped clocks, failed fsyncs, full volumes, five zones, limits per log, reloads, expired outcomes, and an upgrade on separate machines.

## Result on separate machines

The commands of [On your own cluster](../docs/operate/verification.md#on-your-own-cluster) ran for 465 s on twelve virtual machines, with mutual TLS. Each of three zones had two 4-core nodes
of 3 GiB capacity, a 1-core ZooKeeper server and a 4-core client. Three nodes had a `storage.cacheSize` of 32 MiB and a 20 s scrub interval.
Each client ran `verify record --rate 4000` and a probe, which is not in the repository. The sections above have the schedule, two
earlier runs, what was not exercised, and a fix of leases that all these runs precede.

| Measure | Result |
|---|---|
| Faults | Kills, partitions, power losses of all machines, a writer paused for 20 s, a slow disk, lost, duplicated and reordered packets, a rolled-back zone, a wiped zone and the loss of all ZooKeeper data |
| Violations | 0 in 3,695,391 committed, 382,033 rejected and 61,268 unknown appends, 20,005 takeovers and 5,627,390 deliveries to consumers. No node exited by itself |
| Violations in the probe | 0 in 979,560 committed blocking appends, 28,744 calls of `verifyOwnership`, 371 late registrations and 132 drops of consumers with a backlog |
| A zone is down, and then one node of each other zone loses power | Commits never stopped for more than 0.6 s |
| All servers lose power | Commits resumed 5 to 7 s after the processes were started |
| A zone is rolled back, or wiped, while the only other copy of its latest records is unreachable | Appends wait, and nothing is lost. Commits resumed within 1 s after that copy became reachable |

## Result of an upgrade

Local six-node clusters of 0.1.0 and 0.2.0 were upgraded by the [changelog's steps](../CHANGELOG.md#upgrade). Each was upgraded once after a clean stop, and once after
a kill under load and a second kill during the migration. All 509,351 records, 20,584 outcomes and 400 cursors were unchanged, as were all ranges. The ledger example of 0.2.0 compiles
and runs unchanged.

## Result on one machine

`verify faults --tls --duration 240s --node-capacity 384MiB --rate 6000 --logs 128` ran with nine seeds, each on an overloaded 4-core machine with 16 GB and one or two nodes per zone.
Eight passed, with 117 faults and 7,349,374 committed appends. The ninth did not finish, because `STALL_READS` with six nodes needs a larger machine.

## Second check: the release candidates

2027-01-08. Timestamps, pushed deliveries, the consumer cap, the audit log, batched starts, standbys and planned handovers came after the runs above.
A model that wrote none of them repeated the check on the same kinds of machines.

**No history showed a violation. Run 4 showed that the audit log was never synced**, and run 5 confirms the fix.

### Schedule

Times are in seconds. Each disk fault required a successful health check. The recorders' clocks were not stepped, because the checker compares them.

| Time | Fault |
|---|---|
| 0-35 | None |
| 35, 52 | Zone b's nodes are killed, their disks are copied, and they restart. a1 is paused for 4 s |
| 62 | A client is paused for 20 s, while c2's disk has 30 operations/s and 2 MiB/s for 15 s |
| 85 | The clocks of a1 and c2 step by +300 and -300 s. Those of two ZooKeeper machines, which also run writers, step by +3,600 and -300 s |
| 98-135 | Zone c and its client are isolated, and its nodes lose power. b1 and then a2 lose power. Zone c returns before them |
| 152 | All nodes and ZooKeeper servers lose power |
| 184-225 | All zones are isolated for 12 s. Zone b's packets are lost for 6 s. The machines are split for 7 s, with one node of each zone on each side |
| 230-242 | All nodes' clocks are 60 s ahead. Afterwards, a1 is 300 s behind and c2 is 300 s ahead |
| 263 | Zone c is isolated for 4 s. Zone b returns on the copies, while zone a is isolated for 17 s |
| 323 | Zone a is isolated for 4 s. Zone c returns empty, while zone b is isolated for 17 s |
| 355-378 | The nodes lose 1% of their packets, duplicate 5% and reorder 10% for 16 s, while a1 restarts. A recorder and b2 are killed |
| 392 | All twelve machines lose power. The recorders then run for 28 s more, and the final read runs with zone a down |

### Results

The recorder takes over through standbys, searches by time and records the timestamps at the ends of each read. It never calls `handOverLogs` or `prepareTakeovers`,
and sets no cap, so a second probe covers those. The probes keep their models in memory, and end before the last power loss.

| | Run 4, 0bea28a0 | Run 5, 0e112fa0 |
|---|---|---|
| Violations; in the probes; nodes that exited by themselves | 0; 0; 0 | 0; 0; 0 |
| P1-P3: committed / rejected / unknown | 3,067,211 / 287,629 / 51,417 | 3,115,533 / 307,174 / 53,362 |
| EPOCH: takeovers; fenced writers | 15,910; 6,379 | 16,358; 6,669 |
| P4: resolved as committed; as absent | 8,428; 27,347 | 8,354; 26,302 |
| P5: intervals without a majority | 5 | 5 |
| TAIL, TRUNCATION: queries; truncations; deletions | 53,683; 1,796; 658 | 52,598; 1,847; 700 |
| CONSUMER: deliveries; of truncated records | 4,538,585; 420,836 | 4,513,558; 387,970 |
| TIMESTAMP: timestamps read; searches | 177,593; 8,906 | 174,471; 8,330 |
| The first probe's commits; late registrations; drops with a backlog | 677,072; 269; 80 | 677,953; 266; 92 |
| Logs moved by `handOverLogs`. Each standby received exactly the records up to its settled end. In over a quarter of the calls, one release hung, failed or did not stop the owner | 4,232 | 4,604 |
| Records that a tail and a range read returned with the committed bytes and the same timestamp, as did the standbys | 294,219 | 266,665 |
| Searches by time, compared with all records of the log | 2,136 | 2,316 |
| Records of writers with right and stepped clocks in four shared logs. No timestamp decreased | 12,393 | 11,887 |
| Consumers that expired at a cap of 15%. None skipped a record, and a prompt consumer of the same log never expired | 8 | 6 |
| The recorders' successful opens that the audit logs of a majority of zones contain | **1,777 of 16,186** | 16,631 of 16,631 |
| The same for the probe's handovers | **0 of 4,232** | 4,604 of 4,604 |
| Longest stop of all commits with a zone down and a further power loss | 1.2 s | Below 0.6 s |
| From the start of all servers to the first commit | 10.8 and 6.0 s | 7.6 and 5.5 s |
| From the request to end a partition without a majority to the first commit | Up to 0.8 s | Up to 1.3 s |

Worse observations:

1. **The audit log of run 4 had no trace of 9,157 opens.** It was never synced, and these machines write back late. Three nodes lost even their earlier
   `node_start` entries, so nothing marked the loss. Three files of denials ended in NUL bytes, because only a file's first write removed a partial line.
   Each batch is now synced, and both files are repaired at the start. The cost of those syncs for append latency was not measured here.
2. **Two wrong clocks shift timestamps.** A writer that was 3,600 s ahead and one node of six that was 300 s ahead gave timestamps 301 s ahead, which the log's later owners
   then repeat. An open takes the median of its own clock and those of the nodes that granted it. The manual had promised the time of a majority of nodes,
   and now promises only that no single wrong clock shifts them.
3. In the 10.8 s, ZooKeeper took 7.1 s to form a quorum, on one core that also started a probe's JVM. The last node served 2.8 s later, and commits followed in 0.8 s.
   Run 5 started that probe later. Every other stop of over 5 s was an injected loss of the majority.
4. During the 7 s split, commits fell to about a tenth. Only partitions with two voters on a client's side can commit, and the recorder's loop is closed.
5. The 1.2 s were not traced.

Not exercised: the loss of ZooKeeper's data, which runs 2 and 3 covered before starts were batched; batches of more than six starts; mixed releases; denied rights in the audit log;
latency between zones; F1, the customer's rate and the latency target; and the list [above](#not-exercised), except stepped clocks.

### Upgrades to 0bea28a0

The procedure of [Upgrades](#upgrades) was repeated, with a further comparison after `cluster raise-level`. The two cases with kills also passed on 94968874. None was repeated on 0e112fa0.

| Release | Stop | Records | Outcomes | Differences |
|---|---|---|---|---|
| 5cb4566, format 1 | Clean | 126,918 | 5,178 | 0 |
| 5cb4566 | kill -9 under load, and again in the migration | 126,889 | 5,155 | 0 |
| 9ff66016, format 2 | Clean | 128,280 | 5,128 | 0 |
| 9ff66016 | kill -9 under load, and again in the migration | 130,018 | 5,130 | 0 |

The consumers of format 2 received every record from their cursors on. The examples of 0.2.0 compile unchanged, and the ledger's feed has exactly 3,500 rows across the upgrade.
The changelog lacked the step `cluster raise-level`, and the manual lacked the lower node limit for many zones and partitions. Both were added.

### Review of the changed tests

The review covered every modified or deleted test and the simulator from e5e59fbb to 0e112fa0. No check of safety became weaker.

| Change | Judgement |
|---|---|
| The oracle separates a record's timestamp from its payload | Stricter: it compares both, and checks their order. A third of the random page reads became searches |
| The simulated operator adds a node to a zone that has no machine | Right: that is the manual's remedy, and no check changed |
| The progress check waits until every node serves | Right, and stricter. In seed 3099, a rolled-back clone took over after the last health check, and a second zone was rolled back 1 s later. Waiting was correct |
| `ReadBufferTest` checks the zeroing of missing ranges where it now happens | As strict |
| `LeaseCountsTest` is deleted, and `FlushTriggerTest` has other intervals | They follow deleted mechanisms |
| `LaggingNodeTest` lost its cases with writers' lag reports | **Less coverage**: no test has a cluster near its capacity any more |

The deleted cases near capacity were ported for a trial: each of 36 nodes is paused for 60 ms of every 100 while it has more partitions than its capacity.
The controller then marked nodes as slow 29 times in five minutes, against the old test's limit of 1. It replaced a stalled node within 2 s, but not a disk with a latency of 50 ms.
e5e59fbb fails in the same two ways under that load, also with 29, so this is an **open weakness and no regression**. The old test had only reported lag, without causing any.

## Third check: the final code

2027-01-08. Four fixes followed run 5. A model that wrote none of them repeated its [schedule](#schedule) on b7e5048d, with the same machines and probes and new data directories.

| | Run 6 |
|---|---|
| Violations; in the probes; nodes that exited by themselves | 0; 0; 0 |
| P1-P3: committed / rejected / unknown | 3,134,979 / 315,253 / 53,300 |
| EPOCH: takeovers; fenced writers | 16,813; 6,989 |
| P4: resolved as committed; as absent. P5: intervals without a majority | 8,543; 26,524. 5 |
| TAIL, TRUNCATION: queries; truncations; deletions | 53,036; 1,824; 698 |
| CONSUMER: deliveries; of truncated records | 4,800,035; 438,555 |
| TIMESTAMP: timestamps read; searches | 178,075; 8,358 |
| The first probe's commits; late registrations; drops with a backlog | 653,901; 273; 80 |
| The recorders' opens and the probe's handovers that the audit logs of a majority of zones contain | 17,082 of 17,082; 4,173 of 4,173 |
| Stores that reported lost state after a kill or a power loss | 0 |
| Longest stop of all commits with a zone down and a further power loss | 0.8 s |
| From the start of all servers to the first commit | 6.5 and 5.6 s |
| From the request to end a partition without a majority to the first commit | Up to 0.9 s |

Worse observations:

1. The 0.8 s exceed run 5's 0.6 s, and only two logs committed in that second. The controller marked a2 as down after 700 ms of silence.
2. After the last start, the first commits were followed by another stop of 0.7 s, which was not traced.
3. Two wrong clocks again shifted timestamps by 301 s, and commits fell to about a third during the split.
4. One ZooKeeper follower logged a "Severe unrecoverable error" when its connection to the leader closed, as in run 5. It led the ensemble 1.3 s later.

Since store recovery had changed, the upgrades with two kills were repeated, first on 776f451e and then on b7e5048d. On b7e5048d, format 1 had 127,293 records and 5,210 outcomes,
and format 2 had 130,020 and 5,212. Nothing differed, and no node reported lost state. The upgrades after a clean stop were not repeated.

The run shows that the fixes broke nothing that it exercises. It does not show that it reached their cases; their own tests do that.

| Change | Judgement |
|---|---|
| A checkpoint without its completion entry is lost state | Safe: it only adds reports. Format 2 always made that entry durable before the manifest, and a checkpoint of format 1 always has a batch of format 1. A directory lacks this protection until its first checkpoint after an upgrade from format 1 |
| A forwarded start is abandoned when its recorder is down | Safe: it takes the timeout's path, and the request's scope allows only one callback |
| A refused record is retried despite a removed voter's acknowledgement | Safe: the condition for a commit is unchanged |
| ZooKeeper's election restarts when its receiver of votes dies | No risk to stored data was found. It depends on ZooKeeper's name for that thread, which its test checks |
| `DisasterRecoveryIT` repeats its set-up until the commit set is complete | As strict: no assertion changed. Stopping a1 2 s early reproduced the `SOURCE_MISSING` of the failure, and starting c1 then restored health and the record |

## Fourth check: reused connections and iteration shares

2027-01-09. A model that wrote none of the changes from e0d405ca to 98d644d5 checked 98d644d5 in one run of 470 s, on 15 virtual machines with mutual TLS. Each zone had three 2-core nodes,
a 1-core ZooKeeper server and a 3-core client. Each client ran `verify record --rate 3000` and a new probe of `handOverLogs`, whose history is compared with a final read. Both final reads ran with zone a down.

**No history showed a violation, and no server exited by itself. ZooKeeper once had no leader for 17 s although two of its servers were connected.**

| Time, s | Fault | Stop of all commits, if over 0.5 s |
|---|---|---|
| 40-78 | Zone b's nodes are killed, copied and restarted. A client is paused for 21 s, while c2's disk has 30 operations/s | |
| 90-135 | Zone c is isolated and loses power. b1 and then a1 lose power | |
| 158 | All servers lose power | Until 7.6 s after their start |
| 195 | All zones are isolated for 12 s | Until 0.1 s after the partition |
| 215-231 | Packets are lost, duplicated and reordered, while a2 is stopped and c3 is killed. Both restart | |
| 250-270 | ZooKeeper is down. Zone b's nodes restart, and cannot serve until it returns | |
| 310-334 | Zone a is isolated. Zone c then returns empty, while zone b is isolated | Until **2.9 s** after the partition |
| 380-402 | Zone c is isolated. Zone b then returns on the copies, while zone a is isolated | Until 0.1 s after the partition |
| 430 | All 15 machines lose power | Until 7.3 s after their start |

| | Run 7 |
|---|---|
| P1-P3: committed / rejected / unknown | 2,715,169 / 307,732 / 56,824 |
| EPOCH: takeovers; fenced writers | 17,317; 7,032 |
| P4: resolved as committed; as absent. P5: intervals without a majority | 9,567; 31,333. 4 |
| TAIL, TRUNCATION: queries; truncations; deletions | 61,986; 1,485; 699 |
| CONSUMER: deliveries; of truncated records | 4,238,684; 412,803 |
| TIMESTAMP: timestamps read; searches. PROGRESS: the `--stable` interval | 214,077; 10,543. 39 s |
| The probe's handovers; commits; resolutions. `verifyOwnership` failed for every previous owner | 6,006; 308,428; 1,988 |

Worse observations:

1. **The 2.9 s exceed the 1 s of earlier runs, because of ZooKeeper's election.** Its leader in zone c lost one follower just as the other became reachable. That one tried to follow it, was refused five times in 0.4 s, and
   returned to the election. The leader was elected again 0.8 s later, and waited for a follower for the whole `initLimit` of 15 s. Zone a's nodes had been marked as down, and commits resumed 0.8 s after
   ZooKeeper served. The reviewed changes do not touch ZooKeeper's server or its settings. This is an **open weakness**.
2. The starts after a power loss took longer than run 6's 6.5 and 5.6 s. The nodes had half the cores, so the runs are not comparable.

**Upgrade.** A local six-node TLS cluster of 9ff66016 and its two recorders were killed under load, and the nodes restarted on 98d644d5. The history of 108,809 commits, 1,217 takeovers and three consumers had no violation
after the new version's final read. Another 13,737 records were identical in both versions. ZooKeeper kept running, and the migration was not interrupted.

| Change | Judgement, from reading the code |
|---|---|
| A refused connection is reused | Safe. One hello is outstanding at a time, and the connection is ordered, so every request that failed with a refusal precedes the next hello and is discarded. A discarded request has no response, and request ids never repeat |
| Acknowledged join requests, the join timer, lazy routes, the prefetch and the shares of an iteration | No fault was found |
| `ChannelLivenessTest` counts hellos instead of connections | As strict: the bounds are the same, and it also requires a single connection. Its mock never closes, so it no longer covers the backoff after a refusal that closes the connection. Both cases share that code |

Not exercised: stepped clocks, the loss of ZooKeeper's data, late registrations, drops and caps of consumers, the audit log, latency between zones, F1, the customer's rate and the latency target.
The load was moderate, so the run does not show that it reached long iterations.

## Fifth check: metadata rebuilds

2027-01-09. A model that wrote none of the changes from 98d644d5 to 3efdaa5a checked 3efdaa5a under load, with mutual TLS. Each final read of runs 8-11 ran with one zone down.

**No history showed a violation, and no node was seen to exit by itself. With all nodes running, `cluster rebuild-metadata` succeeded without the admin right.**

- **Run 8**, on one 32-core machine: `verify faults --tls --seed 50001 --duration 8m --rate 6000 --logs 128`, limited to 16 kinds of faults. Its 63 faults were kills, stops, pauses, network faults, and 5 restores and 7 erasures of ZooKeeper.
- **Runs 9 and 10**, with six nodes on that machine for 225 s: a client is paused for 21 s; a node is paused and another killed; zone c and then b1 are killed; two zones are paused; all servers are killed; the first four rebuilds below follow.
  Run 9's handover probe had not created its logs, and moved none. Run 10 corrects that, and adds an attempt without the admin right while c1 is down.
- **Run 11**, on three 3-core servers and two 2-core clients for 215 s: zone c and then all zones are isolated, and all servers lose power three times. The second power loss precedes the last rebuild below.

| | Run 8 | Run 9 | Run 10 | Run 11 |
|---|---|---|---|---|
| P1-P3, APPEND_ORDER: committed | 2,064,674 | 991,866 | 1,004,118 | 743,513 |
| Rejected; unknown | 459,002; 67,192 | 232,413; 19,931 | 242,392; 17,882 | 107,087; 15,851 |
| EPOCH: takeovers | 21,957 | 10,033 | 10,377 | 5,079 |
| P4: resolved as committed; as absent | 9,902; 41,500 | 5,027; 20,565 | 4,964; 20,735 | 2,459; 7,971 |
| P5: intervals without a majority | 6 | 2 | 2 | 4 |
| TAIL, TRUNCATION, TIMESTAMP: queries; truncations; searches | 76,613; 1,136; 12,656 | 39,819; 526; 7,066 | 39,813; 513; 6,989 | 16,113; 357; 2,567 |
| CONSUMER: deliveries | 2,017,324 | 932,977 | 947,093 | 640,667 |
| PROGRESS: the stable interval | 45 s | 32 s | 31 s | 25 s |
| Logs moved by `handOverLogs`; the probe's commits | | 0; 0 | 3,872; 204,682 | 2,545; 133,739 |

The standby of each moved log received exactly the records up to its settled end, and `verifyOwnership` failed for every previous owner. In run 11, another 79 handovers failed with `UnavailableException`.

A consumer with held records was dropped before each loss below. **All nine stayed dropped.** Nine others kept their cursors, and received their 50 held records each.

| ZooKeeper's data | Rebuild |
|---|---|
| Restored from a copy that precedes the drop | Automatic, 3.9 and 4.0 s after ZooKeeper's start. Commits never stopped for over 0.5 s |
| Erased, with all nodes running | By command, and a repetition changed nothing. Commits never stopped for over 0.5 s |
| Erased, with c1 down since before the drop | By command, from five nodes. Commits never stopped for over 0.5 s |
| Restored from before those three rebuilds, after a kill of all servers | Automatic. Commits resumed 5.6 and 4.3 s after the start |
| Erased after a power loss of all servers | By command. Commits resumed 1.5 s after it returned |

**Upgrade.** A six-node cluster of 9ff66016 and its ZooKeeper were killed under load after 429,288 commits, with 48 `free-reserve-N` and 24 `free-journal-N` files. 3efdaa5a opened it, committed another 383,562 appends,
and was killed while four directories had both old and new free file names. Neither history had a violation, also with zone b down.

Worse observations:

1. **The admin right is not always required.** With all nodes running and refusing ZooKeeper's state, the command sends no `PrepareRebuild`. A certificate with only `write` on one prefix, together with ZooKeeper's key store, then rebuilt
   the metadata in runs 9 and 10. That key store already permits any change of the metadata. With c1 down, the same certificate was refused; the error names the missing right, but also advises to start the nodes.
2. With zone c down, the kill of b1 stopped all commits for 1.0 and 0.9 s. Run 7 stayed below 0.5 s with three nodes per zone, and runs 4-6 reached 1.2 s. These stops were not traced.
3. Run 8's longest stop was 30.7 s: all nodes were down for 22 s while ZooKeeper was erased, and commits resumed 8.7 s after their start. Except for observation 2, every stop of over 0.5 s began with an injected loss of the majority.

Not exercised: `--accept-fork`, `--accept-unreachable`, `trust-disks`, kept copies, clones, exports and imports, slow or damaged node disks, stepped clocks, late registrations and caps of consumers, F1, the customer's rate and the latency target.
No run forced a state change during a rebuild or a repeated release of one file name, so only the fixes' own tests are known to reach those cases. In runs 9 and 10, no check confirmed that c1 served again before the next kill.
