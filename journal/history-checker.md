# The history checker and the fault runner

The simulator cannot see bugs in sockets, disks, threads, ZooKeeper or process startup. This checker
tests the real thing. It was written from the promises P1-P5 and the client's Javadoc before a cluster
existed, and its `check` package depends on no other part of the project.

## Checking without a search

A general linearizability checker searches for an order, at a cost exponential in concurrency; a run
here has millions of appends. A log does not need that search. Only a writer whose open succeeded
appends, and a recorder writes the open's result before it appends. So the successful opens, sorted
by epoch, determine the log: epoch e owns exactly the sequences from its settled tail to its
successor's. P1-P4 become range comparisons that use no clock. A final open of every log closes the
last range.

Real-time rules (a tail query reflects earlier commits) are running maxima over end times. Entries
of different recorders count as concurrent within a stated clock error; within one recorder the
order is exact.

| Decision | Alternative | Why |
|---|---|---|
| Payload = f(log, epoch, sequence) | Record a hash per record | Readers verify bytes on the spot, and the history holds ranges. One run: 629,381 commits in 35,249 lines, 6.1 MiB, 650 KB with gzip: about 1 byte per committed record |
| JSON lines, one `write` each | A binary or gzip stream | Survives kill -9 with no flush protocol, and `grep` diagnoses a violation. Compression comes afterwards |
| Append intents cover 256 sequences ahead | One intent per append | A payload cannot be read before it is sent, so the intent only has to bound the tail |
| A run fails if any of ten outcomes is missing | Report violations only | A dead cluster violates nothing |

Known gaps: acknowledgements are written per burst and deliveries every 0.5 s, so a killed recorder
loses its last few observations. `WriterFaultIT` covers that moment by halting inside the callback.
The checker counts "expired" resolutions but does not check them against the 256-epoch limit.

## The proxy learns the source zone from the destination address

Options were a local bind address in client and node (production code for a test, and ZooKeeper's
client has none), parsing the hello (impossible with TLS), and a JVM hosts file per zone that maps
`localhost` to a different loopback address. The last needs no product change and no extra port.
ZooKeeper's server-to-server traffic is not proxied, so the ensemble is reachable or not as a whole.

## Can it fail?

`HistoryCheckerTest` and `RecordedReadTest` feed it violations of each rule. In addition, these
mistakes were applied temporarily to the production code, one at a time, with a 40 s fault run
(seed 5, three nodes, at most 9,000 records/s):

| Mutation | Partitions, zone delay, writer faults | `DELAY_LINKS`, writer kills |
|---|---|---|
| One vote commits | Caught: 307 violations, P5 first | Not run |
| A segment's tail query returns the commit position without proof | Caught: 17, TAIL | Not run |
| Recovery takes the shortest position of its quorum | **Missed** | Caught: 46, TAIL |
| A replica ignores its promise on append | **Missed** | **Missed** |

The first miss was a weakness of the faults. With equal delays an acknowledged record reaches the
third replica at almost the same time, and the commit position follows within milliseconds. Giving
every link its own delay (`DELAY_LINKS`) keeps replicas different all the time. The second miss is
probably masked by R5: a replica's acknowledged position does not advance for an epoch below its
promise, so the old writer still cannot commit. That was reasoned, not tested.

## Findings

| Symptom | Cause | Found by | Resolution |
|---|---|---|---|
| On a healthy cluster one `openWriter` timed out after 10 s, while 213 other opens of the log succeeded | A losing opener slept, then retried with the promise that it had seen before the sleep. The longer the backoff, the surer that was stale | PROGRESS check, 120 writers on 64 logs | Fixed by probing again after each backoff. With 192 writers on 8 logs for 40 s: 70 timeouts before, 0 after |
| `removeNode` was refused just after the drain had been reported complete | Another node was silent for 800 ms, so the second survey was probably inconclusive, and the refusal was final | `ReplacementIT` on 2 cores | Fixed by retrying inconclusive refusals until the timeout |
| With all nodes full, `log append` blames a missing majority | The message does not mention capacity | Filling 256 MiB nodes by hand. Kill -9, recovery, truncation and new appends then worked | Reported |
| A recorder died silently while paused | Not the product: when the launching shell exited, the kernel sent SIGHUP to the orphaned process group, because it had a stopped member | Fault run in the background | Start background runs with `setsid` |

## Runs

`puffin verify faults`, 2 ms between zones, on a shared 32-core machine at a load average of 40 to
120, on successive commits up to ef68356. No run had a violation or a crashed node. Seeds 11 to 14
predate `DELAY_LINKS`, so they give another schedule today.

| Seed | Cluster | Faults | Committed appends | Takeovers |
|---|---|---|---|---|
| 11 | 3 zones x 2 nodes | 23 | 4,664,961 | 10,879 |
| 12 | 3 x 1 | 23 | 2,462,118 | 9,315 |
| 13 | 3 x 1, corruption and writer kills only | 19 | 1,936,370 | 9,655 |
| 14 | 3 x 2, TLS | 35 | 5,661,732 | 11,772 |
| 15 | 3 x 2, 64 logs, link, node and writer faults only | 54 | 2,724,981 | 18,558 |
| 16 | 5 x 1 | 37 | 3,230,823 | 21,138 |
| 17 | 3 x 2 | 71 | 3,569,855 | 14,776 |
| 18 | 3 x 3, TLS | 40 | 2,457,717 | 9,466 |
| 19 | 3 x 1 | 34 | 2,004,764 | 10,357 |

One more run paused a recorder with 96 writers for 180 s, which is longer than a tombstone lives. It
found the opener starvation above, and no violation of P1-P4.

Two observations were not explained. Health took up to 60 s to return, once with `NOT_SYNCHRONIZED`
as the only cause for about 20 s; CPU starvation is the likely reason. And 512 MiB nodes were briefly
full in seeds 11 and 14, although seed 14 ended with only about 220 MB of records per zone.
