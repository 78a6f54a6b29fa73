# An independent check of the promises of 0.4

Topic: verification. Date: 2027-01-10. Result: Six runs with all features on one cluster had no loss or wrong answer in 733,924 acknowledged appends and 20 restores. In a seventh, a zone that was short of CPU time had no voter for at least 95 s.

## Question

The features of 0.4 had been tested one at a time. Do the promises of the requirements and the manual hold when all of them share one cluster under faults?
The tester (a model) had written none of the product. Its clients and its checker follow the manual, share no code with the project's tests, and are not in this repository.

## Method

Each run started six nodes and three ZooKeeper servers with `puffin local start --tls`, on tmpfs, with access rules for three principals, a space quota and a rate quota.
All processes shared five cores of a machine whose load average was between 60 and 190, and used only the JVM's first compiler. The runs therefore say nothing about speed.

| Processes | Work |
|---|---|
| Three Java applications | Each takes 24 logs from the others, by plain opens, fencing tokens and standbys. It appends records and batches with causes, truncates, deletes, reads and tails. It is also a member of an owner group with 12 logs, and of a consumer group. One runs a slow consumer, and two exceed a quota each |
| Two Python applications, with a gateway each | They contend for the same 24 logs. One runs a consumer, and the other joins the Java applications' consumer group |
| Two backup instances | They copy all those logs to a directory |
| Two `puffin verify record` | They record their own history for `puffin verify check` |

Every client recorded each append before its call, and then every outcome, page, range and commit. The successful opens determine a log's expected content, because an epoch owns the sequences from its settled end to its successor's.

Cluster faults ran one at a time, each after health had returned. Two more threads killed, terminated and paused the client processes meanwhile, and paused an application for 21 s, as in F2.

| Schedule | Cluster faults, in random order |
|---|---|
| Standard | A killed zone with its applications, an emptied disk or zone, the kill of all ZooKeeper servers, a paused majority, and the kill of all servers. If time remains, a paused zone, a killed node and repetitions follow |
| Extended | Also full disks, a majority paused for 25 s, a killed or starved node while a zone is down, a zone's loss while ZooKeeper is down, and a zone's disks or ZooKeeper's data restored from an older copy |

The final reads ran with one zone killed. The run then killed the cluster, deleted its data, and restored the backup into new clusters. It restored the last watermark, and the time of a random cause or 1 ms before it, with the command killed once.
From the second run on, it also restored a copy of the store that was taken under load, just after both instances were killed.

## Runs

| Commit | Seed | Schedule | Load | Acknowledged appends | Restores | Result |
|---|---|---|---|---|---|---|
| 046d6584 | 269149767 | Standard | 220 s | 76,327 | 2 | Failed by finding 2 |
| 046d6584 | 959958963 | Standard | 187 s | 77,613 | 3 | Passed |
| 8b86c4a1 | 1597676944 | Extended | | | | Ended by finding 1; its history was not checked |
| 8b86c4a1 | 1597676944 | Extended | 427 s | 197,720 | 5 | Failed by finding 2 |
| 3e7ce3f7 | 458056799 | Standard | 208 s | 85,333 | 3 | Passed |
| a5e2c365 | 1299403729 | Extended | 474 s | 222,883 | 4 | Passed |
| 5aa33db1 | 1769943536 | Standard | 178 s | 74,048 | 3 | Passed |

A later standard run on 8cdd9379, with the seed 1119135504, passed with 66,291 acknowledged appends and 3 restores. The sums do not include it.

## Promises

The counts are the sums of the six checked runs. **Neither checker found a violation of these promises.**

| Promise | Check | Counts |
|---|---|---|
| P1 | Each acknowledged append is at its sequence, and the final read returns every retained record | 733,924 appends; 263,841 records read with a zone down |
| P2 | The log has no gap, and every page of every reader equals it | 8,269,760 records compared |
| P3, F2 | No append beyond a seal is read or acknowledged, and no fenced writer verifies its ownership | 56,225 such appends; 7,761 ownership checks |
| P4 | Rejected and refused appends are absent, and every resolution matches the log | 51,127 rejected; 12,851 unknown; 20,413 answers of committed and 12,137 of absent, 10,772 of them repeated |
| P5 | No append, open or query both starts and succeeds without a majority | 13,817 appends in 16 intervals |
| EPOCH | Epochs are unique, and rise in real time | 10,797 opens |
| APPEND_ORDER | Sequences are the predicted ones, and commits complete in order | 624,621 commits |
| BATCH | No seal, page, range or cursor splits a batch | 372,173 batches present and 69,084 absent |
| TAIL | A range or an open includes all that was known before it, and a standby ends at its settled end | 37,470 queries and opens; 1,563 standbys |
| TRUNCATION | An acknowledged one is permanent, and none happens without a request | 1,901 truncations; 147 deletions |
| TIMESTAMP | A record has one, it never decreases, it is within the bound and not before its cause, and searches agree | 1,794,480 records; 4,230 causes; 4,539 searches |
| CONSUMER | It receives every record in order, and resumes between its acknowledged and its requested commits | 3,704,467 deliveries, 313,831 of truncated records |
| Consumer groups | The same. Tokens rise within an instance and are never shared, changes follow their records, and `SlotProgress` is never early | 1,801,176 deliveries; 4,039 assignments |
| Owner groups | Each response is the hash of a prefix of the log that includes all earlier acknowledgements. A refused request adds nothing, and none is applied twice | 163,941 responses; 31,763 refused requests; 650 changes of the owner |
| Quotas | A refusal names its quota and affects no other prefix, use is bounded, and appends resume | 4,018 refusals for space; 9,925 for the rate |
| Gateway | The checks above, for the Python client's calls | 237,582 committed and 6,755 unknown appends; 2,148,945 deliveries |
| Backup | The store has every record from sequence 0. `backup verify` passes, and fails after one flipped bit | 1,794,480 records; 6 stores |
| Restores | A log has every record that was acknowledged and dated by that time, and no later one. Batches are whole, causes are present, cursors are not ahead, old tokens are refused, and an owner group serves the right state | 20 restores, 9 of them interrupted; 779,489 records; 11,261 causes |
| Access rules | Five calls without their right are refused, before the faults | 30 calls |
| PROGRESS | During each kill or pause that leaves a majority, except those of a rollback, a new client opens a log and commits, with a timeout of 20 s. Health returns within 100 s, and no process exits by itself | 39 probes; 71 returns to health. Findings 1 and 2 are the exceptions |
| `puffin verify check` | Its own history, with `--quorum-lost` | 624,238 commits; 7,970 takeovers |

Each run also planted 23 errors in its own history, one at a time, such as a lost append, an inverted resolution, a skipped page, a stale state and a shortened restore. The checker reported all 23 under the expected promise in every run.

## Findings

1. **A zone that is short of CPU time can lose all its voters. This is open, and its cause is not confirmed.** Another test's busy loops shared four of the five cores, and the median range query took 30 to 280 ms.
   About 30 s after the restart of zone a, the controller marked both its nodes as down, because they answered it ["but not the requests of its peers"](voters-that-peers-report.md). There was no network fault.
   The zone had no voter when the wait for health ended 95 s later. Commits continued in the other two zones. The same seed passed that step on other cores, and three attempts to starve only that zone did not reproduce it.
   A guess from reading the code: `PeerSynchronizer.startPass` records a failure, without sending a request, whenever the BULK channel is unresponsive, so late pings may suffice.
   The manual said that no node is replaced for being busy, and now names this case.
2. **`backup start` exits with code 1 if it starts while the cluster is unreachable.** The manual asks for a supervisor, which the check at first lacked. Two runs failed for that exit, with two different messages.
   The check now restarts such an instance, and still fails for any exit after a completed start. The manual now states the exit.
3. **One log can use more than one node's space quota.** The peak was 191% of it, with two nodes per zone. That agrees with the manual, because each node applies the quota by itself.
   The check's bound is three quotas, since each commit uses two of the six nodes. It was two in the first run, and no run exceeded that.
4. A backup instance still ran 15 s after SIGTERM twice, once without a majority and once in the run of finding 1. The check then killed it.

## Not checked

- The customer's 40,000 logs, 1.2 million records/s and p99 target, F1 at its scale, F3, and every figure of the manual, including the times of failovers and the watermark's age.
- That an acknowledged record is on disk: a kill keeps the page cache. Only emptied disks and the final reads show that a majority of zones has it.
- Network partitions, lost packets, latency between zones, wrong clocks, damaged or cloned disks, and memory snapshots of clients.
- Five or seven zones, added or removed nodes, certificate renewal, the audit log, upgrades, exports, imports, `trust-disks` and the known issues.
- S3, a failing store, retention, timelines and restores of a prefix.
- Late registrations, drops and caps of consumers, limits per log, `maxLogsPerNode`, `handOverLogs` and the blocking calls.
- The asyncio and Node clients, and TLS between a caller and its gateway.
