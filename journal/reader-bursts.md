Superseded in part by [periodic-delivery](periodic-delivery.md): pushes were the largest load, but not the cause of the p99.

# What a backup costs the appends

Topic: consumers. Date: 2027-01-10. Result: The target of 10% is still missed. Spreading the slots over the interval removed the burst of each second, and the p99 is now about 9 ms against 5. Pushes on the append loop are the likely rest.

## Problem

With a backup of 100 MB/s over 3,000 logs, the appends' p99 rose from about 7 ms to between 11 and 27 ms ([backup](backup.md)). The target is 10%.

## Method

```sh
TMPDIR=/dev/shm bench/run-scenario backup --skip-restore --zone-rtt 1500us --node-capacity 8GiB --phase-seconds 7 [--instance-cores 8] [--plain-consumer]
```

All runs used an otherwise idle 32-core VM, with loop traces in every process. The script that summed the traces by phase is `bench/trace-backup` in the commit "Show where the appends wait in the backup benchmark".
The three series ran on three VMs, with phases of 7, 6 and 5 s. Variants alternated within a series. *Steal* is the time for which the VM's CPUs waited for the host during a whole run of about 60 s.

| Series | Version | The instance's cores | p99 before, during and after, ms | Steal, s |
|---|---|---|---|---|
| 1 | Unchanged | Shared | 9.9, **78.2**, 9.2 | 77 |
| 1 | Unchanged | Its own 8 | 6.0, **14.5**, 9.9 | 90 |
| 1 | Unchanged | Its own 8 | 5.6, **8.4**, 5.5 | 16 |
| 1 | No cursor samples | Its own 8 | 7.3, **9.5**, 6.4 | 31 |
| 1 | No cursor samples | Its own 8 | 5.6, **8.8**, 6.0 | 25 |
| 1 | A plain consumer instead of the backup | Its own 8 | 6.3, **8.0**, 5.0 | 12 |
| 2 | One phase, the same in both consumers | Shared | 8.7, **39.9**, 5.1 | 33 |
| 2 | One phase, the same in both consumers | Shared | 4.5, **10.9**, 6.0 | 1 |
| 2 | 16 phases | Shared | 4.6, **8.9**, 6.3 | 1 |
| 2 | 16 phases | Shared | 4.4, **9.1**, 5.0 | 1 |
| 2 | 16 phases | Its own 8 | 36.2, **9.2**, 17.4 | 114 |
| 2 | 16 phases, and 64 cursor batches per 50 ms | Its own 8 | 4.8, **6.5**, 5.4 | 11 |
| 2 | 16 phases, and 64 cursor batches per 50 ms | Its own 8 | 4.7, **7.7**, 5.7 | 1 |
| 3 | 16 phases | Its own 8 | 5.5, **9.4**, 6.6 | 2 |
| 3 | 16 phases | Its own 8 | 4.6, **7.9**, 5.0 | 0 |
| 3 | 16 phases, and 64 cursor batches per 10 ms | Its own 8 | 11.4, **8.9**, 4.9 | 1 |
| 3 | 16 phases, and 64 cursor batches per 10 ms | Its own 8 | 6.4, **9.6**, 7.1 | 1 |
| 3 | 16 phases, and 64 cursor batches per 10 ms | Its own 8 | 4.7, **8.6**, 6.4 | 0 |

## Causes

**1. The event loops lost their CPUs once a second.** All 64 slots had their progress at the same moment, so 64 threads hashed, compressed and wrote a second of records at once.
In the run with 39.9 ms, most of the longest iterations of the six append loops ended near 1.0, 3.0, 4.0 or 5.0 s into the phase. They were largely waits: the writer's long iterations took 605 ms, of which 271 ms were CPU time,
and most were inside a socket write. This cause belongs to the shared machine, and to its host: every run above 11 ms during the backup had at least 33 s of steal, and one had a p99 of 36 ms *without* a backup.
The same version gave 10.9 ms on a quiet host. The runs cannot tell how much of the steal the burst itself provoked.

**2. Bursts of requests reach all voters at once, but were not shown to matter.** No quorum masks them, and 10 ms per second would set the p99. With its own cores, however, the instance gave 8.4 ms before the spreading and 7.9 to 9.4 after it. These counts follow from the code, for 1,024 partitions:

| Each second, in one burst | Requests |
|---|---|
| Progress: two consumers list every partition in three zones | 6,144 |
| Cursor samples: 1,024 calls of `listLogCursors`, each with five or six quorum reads | Up to about 18,000 |
| Cursor commits of a plain consumer: about 970 partitions, in a few large messages per node | 3,000 cursors per node |

*Wrong guess:* from the counts I expected the samples to be the main cause. Without them, each node's loop saves about 3% of its time (`GET_STATUS`), and the p99 did not improve.

**3. Pushes take a quarter of one node's loop.** With any consumer, the loop of the node in its zone goes from about 60% to about 84% busy, and the other two to about 66%. The difference is about 2 us per record.
That node also gives the writer its nearest acknowledgement. Tails use the control connection, so their encoding, checksums and socket writes run on the append loop. In a phase of 5 s, the pushes' own task took about 470 ms, and socket writes grew from 870 to 1,120 ms.
A plain consumer has neither progress rounds nor samples, and its one run was almost as slow as the backup's. This is the cause that is left after the others were excluded; no run has removed it to prove that.

The safepoint logs listed no pause at all, so they were probably not written, and garbage collection is not excluded.
Releases were not a cause that the traces could show: `RecordReleaser` had at most 13 ms of long iterations per phase and node on a host that was not overloaded. No record is trimmed in this benchmark, because its idle consumer holds them all.

## Changes

| Change | Gain by itself | Cost |
|---|---|---|
| The slots are due at 16 phases of the interval. Listings, uploads and samples follow their slot | 10.9 ms became 8.9 and 9.1 on a quiet host. The long iterations no longer recur once a second. No run with shared cores met a busy host | Segments of one partition are read with up to 16 requests instead of one. The watermark's median age rises from 2.8 to 3.1 s, because some shard is always about to be due |
| The two consumers of a backup share these phases, and their progress is merged by time | The watermark's p99 age was 3.2 to 3.5 s in the twelve runs of series 2 and 3, against 3.4 to 4.4 s in the five of series 1 | None |
| *Reverted:* a cursor flush sends 64 partitions every 10 ms (the commit "Send a large cursor flush in steps") | None: 8.9, 9.6 and 8.6 ms, against 9.4 and 7.9 | A commit in all 1,024 partitions completes up to 150 ms later |

The old merger reported whenever both consumers had advanced. After one late round it paired each round with the other consumer's *next* one for good, which probably explains the two clusters of ages that the backup's entry noted.

The first prototype of the steps sent 64 batches every 50 ms without a pause between flushes, and had the two best runs, 6.5 and 7.7 ms. They had no quiet control in their series. I replaced it because 100 busy partitions
would be written 4.5 times as often as before. Steps that cover the whole delay between two flushes would avoid that, and are worth another comparison.
Pacing only the listings within one round was not built: the round's time is taken at its start, so that would add up to a second to the recovery point.

## What remains

1. Move pushes off the append loop. Bulk connections already pass records to a socket thread by reference, so a connection of that kind for tails could remove the socket write. The copy and the lookup would stay.
2. Repeat the comparison with longer phases, on a quiet host, and with the instance on another machine. Five to seven seconds and one to three runs per variant do not resolve differences of 1 ms.
3. Count the segment requests with 40,000 logs of many writers. If they matter, derive the number of phases from the logs per partition.
4. A cursor sample needs only the stored cursors of one metadata log, but reads the registry twice and the log's range.
5. Record the safepoints. `-Xlog:disable` in `conf/jvm/common.options` follows `JDK_JAVA_OPTIONS`, which the trace script used, so pass them in `PUFFIN_JAVA_OPTS`.
6. Measure with trims, which needs a benchmark without the idle consumer.
