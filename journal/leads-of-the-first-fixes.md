# Leads and untested areas after the first fixes of 0.4.1

Topic: verification. Date: 2027-01-10. Result: None of these is a confirmed bug; each is where the next testers should aim.

Independent testers (models) tried to break each family's fix. The second fixes, which answer their finds, have had no tester: the restore plan's postponed truncations, health's witness reports, the iterators' page cache,
the outcomes' budget, the limits of owner groups, the small volume's margin, the upload limiter and the backup's start.

| Area | Lead | Evidence |
|---|---|---|
| Consumers | `SlotProgress` may pass a log that is created, filled and deleted before an expiry reaches the partition that it asks | Reading |
| Consumers | A long restore may expire a restored consumer with the same cap, and exit with 1 | Reading |
| Groups | `stopServing` and `close` may see half a batch after `abortCallbacks` | Reading |
| Groups | A failover took 16 to 17 s at round trips of 600 to 850 ms. Consumer groups of mixed releases have not run | One sweep |
| `trust-disks` | Beside a witness that refuses the join's read, it may print "0 remain blocked". A dead trusted node may block the collection of orphans | Reading |
| Frames | After a pause of 128 senders, another client completed one append of 300 KiB in 8 s, against 98 in 0.4.0 | One run |
| Frames | With 16 slow senders, nodes logged 157 and 300 disconnects, against 0 and 43. With eight large senders, throughput was 11 to 25% lower | Busy machine |
| Long names | Three of ten rounds of the script had 5 to 1,959 failed opens | One run |
| Client | `SharedFuture` overrides neither `completeAsync` nor `obtrudeValue`. Read-ahead ignores the overhead of tiny records. An unclosed iterator keeps its charge | Reading |
| Backup | `mergeUploads` has no limit of entries, and a slowly delivered response has no total timeout | Reading |
| Full volumes | Full nodes of 0.4.0 beside new ones, and five zones | Not run |

## After the work on speed

The fixes that answer the testers of this work have had no tester: the placement's corrections, the verdict on equally slow disks, the limits on a failover's bursts, the resumed writer's history number and the snapshot names of level 7.

| Area | Lead | Evidence |
|---|---|---|
| Simulator | The two seeds of `FailingSeedTest` no longer run a rebuild, so they test nothing. They need directed tests | Traces |
| Placement | With disks 90% busy, a zone's loss caused 16 to 35 moves in 25 s. Some writers stay on a node with 3 to 5% packet loss | Busy machine |
| Repair | Health took 17 to 35 s after a zone's return, perhaps because repair is now paced | Busy machine |
| Tails | They probably wait in the topology of KI-560 | Reading |
| Groups | A failover took 7 to 27 s at a coordinator's round trip of 600 to 1,100 ms. A cancelled move keeps its timer | One sweep; reading |
| Overload | One of three CPU overloads had a goodput of 80%. With limited links, 4 to 7% fewer records commit than in 0.4.0 | Benchmark |
| History numbers | Forks, lossy rebuilds and `--accept-unreachable` have not run on real processes | Not run |
| Start | `ColdStartTest` has two controllers in one of eight seeds | Simulator |
| Placement | `isSlower` trusts the round trip of one poll | Reading |
| Weaker tests, by review | `SimulatedClient` accepts a needless failure after one second, and `FalseStatementRun` an unverified `needsSkip`. `GivenUpDiskTest` no longer reaches a forgotten epoch. No test has a truncated tail whose archive reads time out. `StarvedNodeScenarioTest` lost the bound of 9 writers with the 70% limit. `UnevenWritersScenarioTest` allows three threads 45 moves | Reading |
| Controller | KI-571 was found by reading. One attempt at a test, with records of 140 KB, did not show it | Simulator |
