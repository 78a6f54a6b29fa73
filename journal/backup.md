# Continuous backup

Topic: recovery. Date: 2027-01-10. Result: 64 hash chains that the store alone fences, and a watermark that subtracts the clock bound, restore every log to one causally closed time.

## The problem

The only backup stopped every node, nothing survived the loss of a region, and seven years of the customer's 1.2 GB/s would need an exabyte of disks.
The logs are independent, but payments cross them. A restore that cuts each log at its own point can have a credit without its debit.
[The internals page](../docs/internals/backup.md) states the resulting design. This entry has the alternatives.

## Who uploads, and in what units

| Option | Verdict |
|---|---|
| Nodes upload closed segments | Segments close only at takeovers, so the recovery point has no bound. Replicas may have gaps, and every node would need credentials and a new trim rule |
| An object per log and second | 104 billion requests a month, about $518,000 at $5 per million |
| **A consumer group, with an object per slot and second** | 166 million requests, about $830. R26 already holds the records, and is simulated |

The prices are assumed list prices, and none of the rejected options in this entry was built. Other systems' public bug reports supplied nine rules, which `DataLossRulesTest` and `BackupInstanceTest` check:
an unknown outcome never justifies a deletion; release only after a durable commit; never reuse a name for a replacement; the store alone is always restorable; hold before uploading;
load all state before deleting; holds survive membership changes; collection must not race compaction; stop when fenced, and verify each next sequence.

## Fencing

`If-None-Match` on numbered objects fences only while those objects exist. After a compaction has deleted number n, a paused uploader can create it again, and would then release records that no chain has.

| Option | Verdict |
|---|---|
| A control log per shard, and `verifyOwnership` before each commit | The first plan. It needs 64 more logs and a fenced state, and makes the store's safety depend on the cluster |
| Check that n-1 still exists | Two paused uploaders defeat it: one repeats its write of n-1, and the other then finds that |
| Never delete the chain: a small object per upload, and the data elsewhere | Twice the writes, and 5.5 million permanent objects a day |
| Delete only after a grace period | Unsafe for a longer pause, and needs clocks |
| **List the runs that reach n, and compare their hash** | One listing per commit, at most every 1.5 s. It needs no ownership at all |

My first version confirmed only before a commit. That is wrong: a stale uploader can write the deleted numbers up to the end of a run, and then the *live* next number, with a wrong predecessor hash.
It now also confirms at each bound of a run.

Compaction needs no ownership either, once the bounds of runs are fixed multiples. Two compactors then write equivalent runs, and the loser's parts are collected with the inputs.
A base that ended at any run could overlap a concurrent long run in part, so it ends only where a long run does.

## The watermark

"Every record with a timestamp up to T" cannot be promised: a paused writer can commit an old timestamp at any later time. What holds is that a record with a timestamp up to T was *accepted* before T + 1.6 s,
so its cause was *acknowledged* before then. The watermark is therefore the consumer's progress minus 1.6 s. A late record is harmless whether or not a restore has it, because its effects are dated after T.

A variant without clocks exists: a time is safe if no record up to it appears between two successive rounds over all logs. It would save 2.1 s of the recovery point, but the rounds of all instances would have to be ordered. I did not build it.

A cause can also be dated *after* its effect, if its writer's clock is ahead. I planned a minimum timestamp as a parameter of each of the six forms of append. Timestamps never decrease within a log,
so one method, `raiseTimestamp`, is equivalent, and costs the append path nothing.

Three causes were not obvious:

- A snapshot is an effect of the records that it covers. After a takeover by a member whose clock is behind, it could be dated before them, and the restored group would refuse the log.
- A truncation is an effect of its snapshot, and has no timestamp. It is dated 1.6 s after its observation. One that preceded the backup is in every restore, so it sets the earliest time.
- In the ledger, the record that empties the outbox is an effect of the credit. Without its minimum, a restore *loses* money.

## Consumers

Reading all cursors every second would cost more than the progress rounds. An old cursor only repeats records, so each shard samples 16 logs per upload. A consumer without a sample starts at the truncation point
of the last watermark at which it was not registered. Starting it at the restored truncation point would skip records, and starting it at the first stored record could restore years.

## The auditor's hash

A hash of the objects' bytes would not survive compaction, and a hash by time would change when a late record arrives. Each record therefore keeps its upload's number, which compresses to almost nothing,
and a verification recomputes each upload's hash from the merged run. The head hash names a watermark, and through it one upload of each shard.

A chain does not show the loss of its last objects. Each instance therefore replaces one small receipt per interval. Only the uploads of a killed instance's last second have none.

## Timelines

I first let a restore mark its cluster, so that `backup start` would begin the next timeline by itself. A test restore that is started with the production flags would then take the store over,
and the production instances would be refused at their next start. The operator therefore names the number. Unlike a flag such as `--new-timeline`, a number is harmless if it stays in a unit file.

## What the simulation found

The first version sent overlapping requests on virtual threads, so the store could inject faults only into some, and a seed took 6 s. With the executor as a property of the store, every request can fail or pause, a seed is repeatable, and it takes 0.7 s.
That version found that a paused restore could combine one shard's old watermark with another's new expiry, and report a missing watermark instead of an expired time.

Each of these changes was then tried on the 60 seeds of `RandomBackupTest`:

| Change | Failing seeds |
|---|---|
| No minimum timestamps in the application | 60 |
| The reader does not list again | 60 |
| Truncations are dated without the clock error | 44 |
| The watermark ignores the clock error | 39 |
| Retention ignores consumers | 26 |
| No earliest time | 24 |
| A consumer without a sample starts at the truncation point | 15 |
| No confirmation before a commit | 5 |
| No confirmation at the bound of a run | 2 |
| One listing of the runs instead of two; a base that ends at any run | 0 each, so each got a scripted test |

Another 1,000 seeds, with 26,000 restores, passed.

## Real processes

`LedgerBackupIT` pauses and kills instances, removes the store for a while, and restores the ledger. These further checks were made by hand, once each:

- MinIO on loopback, with two instances: a 14 s pause of MinIO, a pause and a kill of an instance, and compactions. `verify` accepted an earlier head hash, and `read` and `restore` returned all 300,000 records.
- Retention at an interval of 100 ms, until all 64 shards had a base. The truncated records were gone, the others stayed, and the restore was right.
- TLS, with exactly the rights that the manual lists.
- A 15 s outage of the store at 30 MB/s, with a heap of 512 MiB. I had given the buffers a quarter of the heap, and forgotten that a flush of all shards holds each record 3.5 times. The heap reached 511 MiB, with five full collections.
  With an eighth, and buffers that are allocated at their final size, the same run had one.

A review of the verification found a hole that no test had: no hash covers a base, so a forger could present a rewritten history as an expired one. `verify --head` now needs to be told the retention.

## Speed

[The manual](../docs/operate/backup.md#figures) has the command and the present figures. The same benchmark alternated with the version that restored 16 logs at once, with 64 appends in flight each:

| Version | Restore, MB/s | First copy, MB/s | Watermark's age, p99 | Appends' p99 before and with the backup, ms |
|---|---|---|---|---|
| 16 logs, 64 in flight | 222, 194, 192 | 325, 609, 483 | 5.7, 3.3, 4.2 s | 11.6 and 13.4; 7.0 and 18.8; 7.8 and 14.6 |
| 128 logs, 1,024 in flight, and the smaller buffers | 230, 291, 244 | 691, 662, 573 | 4.2, 3.2, 3.3 s | 6.6 and 27.3; 7.0 and 11.0; 7.5 and 15.8 |

A profile had shown the restore's threads waiting for opens and commits. I tried the two changes separately only on a loaded machine, where the noise (7 to 17 s) hid any effect, so their separate gains are unknown.
Each p99 covers only 8 s. The steady upload path is the same in both versions, so the run with 5.7 s counts against the target of 5 s.

The watermark's median age was either 2.8 s or at least 3.6 s. The likely cause is the phase between the rounds of the two consumers, because an upload waits for both.

**The appends' p99 misses its target of 10%:** it rose by 15% to 317%. I did not find the cause; [a later entry](reader-bursts.md) has the measurements. There are three candidates. All 64 uploads start at the same moment, and can occupy every core of the shared machine for about 2% of each second.
The node in the instance's zone serves a progress round of 3,000 logs in one burst, besides its pushes. And the phase without the backup came earlier, when the nodes held fewer records.

At the customer's load, 64 uploads, 19 parts of 64 MiB and one receipt per instance make about 90 writes per second. That is a calculation. The confirmations add 32 listings per second, which S3 prices like writes.

## With 40,000 logs and MinIO

One run on a busy machine, with MinIO from conda-forge on loopback, two instances with 2 GiB each, and 8,000 records/s of 1,000 B for five minutes. The counts are MinIO's own.

| Period | PUT/s | LIST/s | GET/s | DELETE/s | Greatest age of the watermark |
|---|---|---|---|---|---|
| Seven periods of 30 s without a compaction | 66 | 32 | 192 | 2 | 3.9 s |
| The 30 s with most of the compaction of all shards | 67 | 48 | 1,247 | 411 | 4.0 s |

The watermark's age was 3.2 s at the median and 3.7 s at p99. The first watermark came 24 s after the start. `verify` passed. A restore of the 40,000 logs was killed just after its first record and repeated, which took 54 s;
the six logs that were compared had the source's records. The number of uploads does not depend on the logs or the rate, so the customer's load adds only the 19 parts per second of the calculation above.

One compaction thread merged and read back 960 MB in 6.4 to 14 s, with 8 to 11 s of CPU time, on that busy machine. The profile was flat: SHA-256, copies and zstd. An instance that uploads 200 MB/s therefore needs at least two of its up to four threads, and the manual asks for 4 GiB.

## After the independent test

[The test](backup-independent-test.md) lists the findings. These were the choices in their fixes.

| Problem | Chosen | Rejected |
|---|---|---|
| A store accepts uploads and loses them | Before each upload and commit, read the timeline and the last upload's manifest. That is the 192 GETs per second above, and at most one upload goes astray | A check only before a commit: by then the chain has a gap. A listing: it is priced like a write. A marker file in the directory store: it misses an older copy |
| A gap made every time unrestorable | A restore sees each shard up to its first gap, which is a state that the store has had. The caller must name the time | Using that time by default, which would lose the later records without a question. Skipping damaged objects too: a reader cannot tell them from a store's passing fault |
| A store loses a whole log's history while no instance runs | Stop if the backup has a cursor in a log that the chain lacks | Stopping at any unknown log that starts above 0: an import or a restore creates such logs. The case with no records left stays a limit. A count of uploads in the cluster would close it |
| A log that was created after the restored time accepted old tokens | Restore it as deleted at sequence 0 | An empty log, which would appear in listings |
| An instance that alone cannot reach the store kept its shards | It stops polling while all its workers repeat an upload, and the group's poll timeout of 30 intervals moves the shards | A flag that any failed request sets: after failed commits nothing would be repeated, so nothing would clear it |

## What remains

1. The appends' p99: see [periodic delivery](periodic-delivery.md).
2. Measure with 1,000,000 logs, with 40,000 logs at the full rate, and with a store that has real latency. A progress round queries every idle log, and most snapshot logs are idle.
3. The stop after a false `trust-disks` has no test with real processes. No test replaces a node while the backup holds records; that relies on R26's own tests.
4. Bind a base to the chain, for example by a running hash per log, so that a head hash also proves the records that retention keeps.
5. Every reader and every takeover lists all runs of a shard: 340 more each day at the customer's load. After a few months that needs an index, or keys in descending order.
6. Retention never removes earlier timelines, the names of deleted logs, or the last receipt of each stopped instance. `read` does not continue into an earlier timeline.
7. `status` and `read` fail at a gap, although a restore can end before it.
8. The reader needs Java 25, because `puffin-restore` does, and its artifact was not tried outside the build. The format has no fuzzer.
9. An idle backup still writes 64 objects per second.
