# A consumer's catch-up

Topic: consumers. Date: 2027-01-10. Result: The read path already exceeded 300 MB/s, but a group's heartbeats could throttle it to 10 MB/s.

## Problem

On three shared cores, a consumer of 3,000 logs had caught up at a third of the append rate. A backup needs 300 MB/s from disk.
`bench/run-scenario catch_up` builds a backlog of skewed 1,000 B records beyond the memory tier, and verifies every record while the appends continue.

## Floor

A record is copied three times and checked twice, which would allow over 1 GB/s per reader thread. One thread's window of 8 MiB allows 400 MB/s at a page latency of 20 ms.

## Measurements

The guess was that the read path needed a redesign. It did not: on a busy 32-core machine, at 60,000 appends/s, the unchanged code averaged 236 and 258 MB/s from tmpfs and 315 MB/s from ext4, including a slow start of 2 to 3 s.
The node read 85 KB per disk request. Its loop was half busy, and the client's profile was flat after the copies. The first reader thread has 61% of 3,000 logs, but was not saturated, so that was left alone.

These runs are of one instance in a group, on an otherwise idle 32-core VM, at 100,000 appends/s with a backlog of 44 s. Its three nodes shared one virtual disk, which the appends alone saturated.

| Backlog read as | MB/s | Append p99 before, ms | During, ms |
|---|---|---|---|
| A tail | 271, 440, 620 | 105, 97, 65 | 171, 73, 38 |
| A replay | 435, unfinished after about 50 s, 804 | 142, 72, 63 | 28, unknown, 8 |

The disk's noise hides any effect of the priority, and says little about the appends' p99. The replay's priority was kept on principle: hours of backlog must not get four times the share of a takeover.

The rates by second showed the real problem. Runs that reached 800 to 1,200 MB/s also spent up to 12 s at 7 to 40 MB/s. That is the least read window, 256 KiB, per 20 ms.
A group member appends heartbeats, so the [read window](read-window.md) applied to it. That window follows the least commit latency of each interval, and with five commits per second the least latency is a single sample.
The unfinished run probably had the same cause.

## Options

| Option | Assessment |
|---|---|
| No window for consumers | On a link of 10 MB/s, a full window delays heartbeats by 0.8 s, which nearly evicts the member |
| Shrink only after eight delayed samples | Still collapses when the disks are slow for ten seconds |
| Tolerate more delay for every client with few commits | Slows a quiet owner's appends during its replays |
| **Tolerate 100 ms if the client has a consumer and fewer than 100 commits per second** | No other client changes |

Only the last was built. In `ReadWindowTest`, with 20 ms of jitter, the mean window rises from 347 KiB to 7,158 KiB, and the queue of the slow link stays below 180 ms. The runs on the idle VM were not repeated with it.
One run with it on a machine at a load average of 126 averaged 193 MB/s, and stayed above 130 MB/s after its first six seconds.

## With a disk that sustains the appends

`PUFFIN_CONFIG_STORAGE_CACHE_SIZE=256MiB bench/run-scenario catch_up --group --rate 50000 --backlog-seconds 28` ran on ext4 on an otherwise idle 32-core VM, with the new read window. The three nodes hold about 6 GB together.
The phase now starts at the consumer's first event, so the start of its JVM no longer dilutes it.

| Run | Backlog read, MB | Read from disk, MB | MB/s | Append p99 before, ms | During, ms |
|---|---|---|---|---|---|
| A backlog of 32 s | 2,168 | 2,942 | 393 | 3.9 | 8.8 |
| 1 | 1,930 | 2,542 | 360 | 4.1 | 10.1 |
| 2 | 1,808 | 2,465 | 502 | 4.2 | 8.0 |
| 3 | 1,792 | 2,345 | 558 | 5.2 | 7.6 |

Runs 1 to 3 included the steps of a cursor flush, which were [reverted](reader-bursts.md). The disk reads are the three nodes' `read_bytes`, and include their own maintenance.

**The rate meets its target, and the appends do not keep their p99,** although it stays below 15 ms. No second after the first fell below 200 MB/s, so the window's collapse did not recur, but a catch-up lasted only 3 to 6 s.
In three of the four runs, the slowest appends' stages `node_queue` and `disk` doubled, from about 1.1 and 1.5 ms. One disk serves all three nodes here, so the reads of one node also delay the other two, and the quorum cannot mask them.
The next measurement needs a disk per node and a longer backlog.
