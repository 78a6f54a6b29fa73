Superseded in part by [commit-interval](commit-interval.md): the wait of a batch has changed.

# Storage layout: one journal that is also the record store

All figures here and in the other storage entries come from `bin/bench-storage` on a 32-core AMD
EPYC virtual machine with one ext4 disk. Other jobs used the same disk and cores (load average 16
to 102), so latencies and rates are pessimistic and vary by 2x between runs. Byte counts do not.

## Problem

40,000 logs get 30 records/s each on average, so a group commit has to span logs. BookKeeper writes
each record to a journal and again to an entry log, 2.1 disk bytes per payload byte. The target was
1.15, at about 0.5 us of CPU per record.

## Decisions

| Choice | Alternative | Why |
|---|---|---|
| Records stay where the group commit put them | A journal plus a sorted store | 1.04-1.08 against 2.1 bytes per byte; see compaction.md |
| One write in progress | Several | A valid header then proves that every earlier batch was durable, which separates damage from a torn write. Batches grow instead: 1,000,000 records/s were sustained at 445 writes/s |
| Entries and data have separate checksums | One checksum per batch | A flipped payload bit costs one record, not the node's protocol state |
| The header holds its offset and a salted checksum | Erasing recycled files | No extra write; a client cannot forge a header inside a payload |
| Every write journals the whole state | Deltas | About 20 bytes, 2% of a 1 KB record. After a gap, every recovered state is one that the replica really held |
| The write buffer is the cache | A separate cache | One copy per record, and scans cannot evict it |
| An idle journal appends an empty batch | Nothing | Otherwise damage to the last batch stays indistinguishable from a torn write for as long as the node is idle. The empty batch does not advance the disk mark, so losing it is harmless |

A last batch with intact entries but damaged data is discarded whole. Keeping its state without its
records would break the invariant that a replica stores its uncommitted tail, and a power loss can
tear that batch on all three replicas at once.

The entry that starts an incarnation lists the gaps that the node has reported. A plain "damage
before this point is known" flag would hide damage that appears later in an older batch.

## Padding

A batch wastes 2 KiB on average. Batches wait for 40 KiB, at most 1 ms, but only above 40 MB/s, so
an idle node adds no delay. Disk bytes per payload byte, short-lived 1 KB records in frames of 32:

| Records/s | Bytes per byte |
|---|---|
| 30,000 (no waiting) | 1.15 |
| 100,000 | 1.08 |
| 400,000 | 1.04-1.06 |

At lower rates or with smaller frames the ratio exceeds 1.15; a lone record costs 4 KiB. We chose
latency there, because such a disk is nearly idle. The gain of the wait by itself is not measured.

## Preallocation: a wrong guess

The first version zero-filled every new file, because overwrites are up to three times faster than
writes to unallocated space. A fresh node then writes everything twice until files are recycled:
the first end-to-end run of 20 s showed 2.05 disk bytes per payload byte. On a growing journal, two
runs each, last 2 s window:

| Records/s | Zero-filled when it keeps up: p50, p99 | Sparse: p50, p99 |
|---|---|---|
| 100,000 | 0.88-0.91 ms, 5.1-5.5 ms | 0.94-0.96 ms, 3.3-3.4 ms |
| 300,000 | 0.86-1.12 ms, 3.7-6.0 ms | 1.13-1.37 ms, 4.6-5.7 ms |

Under load, zero-filling gains at most 0.3 ms of median and nothing at p99. Files are now
zero-filled only below 40 MB/s, where bandwidth is free and single writes set the latency. Archive
files are always sparse. A journal never waits for a zero-fill queue.

## CPU

The budget of 0.5 us per record is missed. The figure is the event loop thread's CPU time less the
time spent generating records, so it includes the generator's timer wakeups.

| Variant, 400,000 records/s | CPU per record |
|---|---|
| Default: 40,000 logs, ZGC | 1.22-1.30 us |
| 1 MiB cache instead of 256 MiB | 1.24 us |
| Parallel collector | 1.04-1.07 us |
| Parallel collector, transparent huge pages | 0.90-1.06 us |
| One log | 0.87-0.90 us |
| One log, 1,000,000 records/s, 16 records per write | 0.41-0.47 us |

The guess that copying into a large, cold cache is the main cost was wrong. The largest single item
in a profile is the cache miss on each log's extent array, about 40% of the store's Java time and
consistent with the 0.35 us between one log and 40,000. Staging a batch's extents and inserting
them in one tight loop would overlap those misses; it is not built.

## Bugs

| Symptom | Cause | Found by | Fix |
|---|---|---|---|
| `IndexOutOfBoundsException` when a checkpoint released files | A file below the checkpoint's start was still being created when marking began, so it had no mark bit | Crash model test, 70 of 200 runs | The sweep considers only the files that were listed when marking began |
| At 45 MB/s nodes zero-filled a third or more of their files | The rate was estimated over 10 ms, so any stall looked like idleness | The nodes' write counters beside a latency run | Files are zero-filled only if the recent peak over 100 ms is below 30 MB/s too |
| A busy node was reported as a slow disk | Sync time was measured on the event loop and included its queueing delay | Slow-disk detection under CPU saturation | The disk thread times its own system calls |

## Can the tests fail?

Each mistake was applied to the production code, and the module's tests were run.

| Mistake | Caught by |
|---|---|
| Header offset not checked | `CrashModelTest`, `SpaceTest`, `FormatCompatibilityTest` |
| Last batch's data not verified | `CrashModelTest` |
| No fsync of the recovered tail | `CrashModelTest`, `RecoveryTest` |
| Snapshots of an incomplete checkpoint applied | `CrashModelTest`, `SpaceTest` |
| Manifest written before the archive is durable | `CrashModelTest`, `SpaceTest` |
| An index node marks only its own file | `CrashModelTest` |
| A read of a released file reported as damage | Nothing at first; `SpaceTest` has a case now |
| Newer manifest used instead of the older | Nothing, and rightly: no file is released until both copies are rewritten. The newer one is used now, which is simpler |

Failures of other systems, and the tests that cover them:

| Failure | Test |
|---|---|
| BookKeeper: a fence forgotten after a restart | `RecoveryTest.keepsPromisesDirectoryEntriesAndTombstones` |
| Neon 9685: a truncated tail reappears | `RecoveryTest.neverRestoresRecordsThatALaterEpochDiscarded`; truncation is one entry, so it has no steps to fail |
| PostgreSQL: fsync retried after a failure | `RecoveryTest.stopsAtTheFirstFailedWrite` |
| Neon: unsynced bytes trusted after a restart | `RecoveryTest.makesUnsyncedBytesDurableBeforeReportingThem` |
| TigerBeetle 2681: a bit flip in padding | `RecoveryTest.handlesAFlippedBitAtEveryOffsetAsDamageOrIgnoresIt` |
| BookKeeper 3329: a checkpoint skips unflushed data | `SpaceTest.releasesNoRelocatedRecordWhileTheArchiveWriteIsStalled` |
| BookKeeper 3956: a torn write prevents startup | `RecoveryTest.discardsALastWriteThatIsTornAtAnyOffset` |
| BookKeeper 4607: a wrong file summary releases live data | Cannot apply: files have no summary |
| BookKeeper 571: compaction needs space to free space | `SpaceTest.sealsReadsAndTrimsWhenFullAndResumesByItself` |
| BookKeeper 4596: one damaged file stops compaction | `SpaceTest.reclaimsOtherFilesAndReportsDamageIfOneFileIsDestroyed` |

`CrashModelTest` passed 3,000 seeds with and 3,000 without bit flips (`-Dstorage.seedCount=3000`).
`StorageFuzzer` ran 1.65 million inputs without a finding.
