# The restart of a loaded node

## Problem

A restart under load took 8 to 10 s, against 5.5 to 6.5 s in release 0.1. The time is that of `bench/run-summary --fault restart:...`, from
SIGTERM until `puffin local start` has seen the node join all partitions.

One restart of 9.1 s with a profiler attached, among six nodes at 200,000 records/s on 20 cores, after the first two changes below:

| Step | Seconds |
|---|---|
| The old process exits | 0.5 |
| `puffin local start` starts, connects to ZooKeeper, and exits at the end | 2.6 |
| The node's JVM starts and reads its configuration | 1.2 |
| Warm-up; the journal's replay took 0.45 s of CPU time meanwhile | 2.0 |
| Joins | 2.7 |

**Wrong guess: the journal's replay dominates.** The warm-up usually hides it. It outlasted the warm-up in one restart after SIGKILL, by 0.3 s.

## Changes

| Cause | Change | By itself |
|---|---|---|
| The replay read a window, parsed it, and only then read the next | `JournalReader` keeps four windows in flight | Not measured |
| The files of the last second had changed after the last check, so their records were verified with one disk request each, during the joins | Files whose batches the replay has checked are skipped | 11 files before and 4 after |
| Each page of a join's listing streamed a `TreeMap` tail, which first counts it. With two partitions per node that is quadratic, on both remaining voters | The stream has no size | The counting was 875 of the 1,215 ms that a source with 400,000 logs spent listing |
| Class loading took most of the warm-up, which committed 0 and 31 records in two restarts | A class archive for servers, created with that of the commands | 2,640 records in the same scenario, in one run |

`-XX:+AutoCreateSharedArchive` was not tried: the first start after an upgrade would have no archive, and an installation is often read-only for the node.

## Result

Three nodes on 20 cores of a shared 32-core VM, one run of each version. They differ in much more than these changes.

```
bench/run-summary --keep-logs --logs 40000 --rate 100000 --warm-up 5s --duration 27s --set finalCheck.logFraction=0.01 \
  --fault restart:a1@2+0 --fault restart:b1@10+0 --fault restart:c1@18+0
```

| Version | Restarts, s | Worst 10 s p99, ms |
|---|---|---|
| Release 0.1 | 5.6, 6.6, 6.9 | 45.6 |
| This code | 5.4, 5.3, 5.4 | 21.6 |

The return of two killed nodes in `zone-kill` did not improve: 7.3 s before the last three changes and 8.4 s after, in one run each.

## What remains

Not built: a checkpoint at a clean stop, which would leave nothing to replay; prefetching logs during the replay; joining during the warm-up.
