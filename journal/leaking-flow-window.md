# A bulk writer's window leaked in four ways

Topic: capacity. Date: 2027-01-10. Result: Beside a principal without a backlog, a group commit holds one bulk frame of at most 128 KiB, instead of two frames and at times several MiB.

## Problem

[Flow control](fair-flows.md) should keep a bulk writer from raising the others' p99 by more than half. `bench/run-scenario noisy-neighbor` gave 1.15 to 1.66 times on a busy machine, and the simulator 1.8.

Latencies on a busy machine hide the cause, but sizes do not. I logged each synchronous write in `bench/io-faults.c`, and each flow's window and pending bytes. The window should have been about 160 KiB.

*Wrong guess:* checkpoints and compaction share the disk with the journal. They wrote nothing in that phase. The journal's own commits had a median of 260 KiB, and a p99 of 1 to 7 MiB in each second.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The limit of a read ignored the buffered part of a frame | With frames of 128 KiB and a window of 165 KiB, 260 KiB were pending in every interval. The simulator delivers whole frames, so it did not show this | The limit counts that part. The simulator no longer delivers a frame that crosses it |
| The window followed the best rate of any commit | It jumped from 165 to 1,782 KiB, and took 3 s to return. If the loop is late, the device has finished the next commit too, which then seems to take no time | Such commits are skipped, and the rate follows about the 90th percentile |
| Each resumed connection could read the whole window | Six connections had 10 MiB pending in a window of 2 MiB. The other flow was then held back, lost its backlog status, and got the large window alone: 110 against 4 MB/s for a second, in 1 of 4 seeds | The resumed connections divide the window. The lesser share was at least 55 MB/s in 10 of 10 seeds |
| A frame could have 256 KiB | It takes 2.1 ms at 125 MB/s, and cannot be split | Frames have at most 128 KiB, unless one record is larger |

## Measurements

In the simulator, with 125 MB/s, 0.7 ms per write and bulk records of 64 KiB. The p99 of one small log is 2.8 ms alone.

| Cumulative change | p99 in ms | Bulk MB/s |
|---|---|---|
| Before | 5.0 to 5.1 | 84 |
| The read limit and the estimator | 4.6 to 4.8 | 80 |
| Frames of 128 KiB | 3.6 to 3.8 | 58 |
| **A least window of 160 instead of 128 KiB**, 20 runs | 3.9 to 4.3 | 74 |

The last step is a trade-off. Two records of 64 KiB and their headers just miss a window of 128 KiB, so the bulk writer had less than half of the disk.
The ratio is now 1.38 to 1.55, and above 1.5 in 6 of the 20 runs. This is the worst case: a lone log on an idle disk never waits for another commit, and beside bulk it can wait for 0.7 + 1.05 ms.

With real processes, the p99 of the commit sizes fell to about 156 KiB. `bench/run-scenario noisy-neighbor` ran three times per version, alternately, on a shared machine. No run was on an idle one.

| Version | p99 alone, in ms | p99 beside bulk | Ratio | Bulk MB/s |
|---|---|---|---|---|
| Before | 5.8, 5.4, 4.7 | 15.4, 14.7, 6.8 | 2.64, 2.74, 1.46 | 56, 60, 56 |
| After | 8.3, 20.5, 4.7 | 9.0, 10.3, 6.3 | 1.09, 0.50, 1.34 | 42, 43, 50 |

Other work on the machine raised the first two baselines of the new version, so only its third ratio is meaningful.

## Limits

- A record is never split, so one of 1 MiB delays the others by 8 ms on such a disk.
- A flow counts for 2 s after its last append. The first append after a longer silence can wait behind 8 MiB. A longer time would throttle every bulk writer after its start, when its logs leave the live connections.
