# The client's read window

## Problem

A new owner's pages share links with its appends, so it limits their bytes in flight. The [first window](hedging.md#the-read-window)
shrank whenever the smoothed commit latency was 3 ms above its minimum. On separate machines, jitter alone exceeds that. The window
stayed at 256 KiB, and a lost zone's replay of 60 s of retention took 25 to 56 s against a target of 10 s.

## Options

A queue delays every commit, and jitter only some. The second window therefore follows the *least* latency of each 20 ms.
A [floor on the rate](hedging.md#a-floor-on-the-rate) was not kept, because it would also apply to a link that is really full.

Loopback has no bottleneck, so the options were compared in a discrete-event model that was not kept; `ReadWindowTest` has a simpler one.
Pages of logs with a mean of 700 KB, and a commit every 2 ms, share one FIFO link. Each round trip gets uniform jitter, and a *shared delay*
that is exponential and is drawn again every 50 ms on average. Cells are MB/s; the p99 of the queue in ms, over 10 s with one seed.
The last three columns each add one change to the previous one.

| MB/s; round trip, jitter, shared delay, disk time in ms | Fixed 8 MiB | Smoothed latency | Least latency | Slow decay | Interval of 3 round trips | **Pages of a quarter window** |
|---|---|---|---|---|---|---|
| 125; 2, 1, 0, 0 | 125; 64 | 111; 6 | 121; 16 | 121; 16 | 121; 16 | 125; 8 |
| 125; 5, 10, 0, 0 | 125; 59 | 20; 1 | 106; 20 | 106; 20 | 106; 20 | 110; 15 |
| 125; 5, 3, 2, 5 | 125; 56 | 25; 3 | 96; 23 | 96; 23 | 99; 23 | 98; 19 |
| 125; 10, 10, 3, 20 | 125; 38 | 6; 1 | 23; 13 | 49; 22 | 58; 27 | 60; 24 |
| 125; 10, 10, 6, 5 | 124; 46 | 8; 1 | 42; 19 | 41; 19 | 50; 18 | 66; 22 |
| 125; 40, 5, 0, 5 | 124; 22 | 12; 3 | 62; 20 | 92; 23 | 102; 21 | 102; 21 |
| 125; 2, 1, 0, 60 | 105; 27 | 34; 10 | **11; 5** | 90; 25 | 90; 25 | 90; 25 |
| 1,000; 2, 1, 0, 3 | 992; 4 | 973; 4 | 970; 4 | 970; 4 | 970; 4 | 969; 4 |
| 1,000; 5, 10, 3, 5 | 429; 2 | 13; 0 | 268; 2 | 219; 1 | 269; 2 | 231; 1 |

With jitter, the model gives the first window 6 to 25 MB/s, and the real runs had about 15. It also found a regression in the second window: an interval without a page
shrank it by a quarter, so pages from a busy disk held it at the minimum. An unused window now loses 1/32 per interval.

**The cost is a longer queue on a slow link.** At 1 Gbit/s with jitter, its p99 is 15 to 25 ms during the replay instead of 1 to 3, since a queue
below the jitter cannot be detected. Growing by only a quarter of the delivered bytes was also tried. It shortened the queue by 1 to 7 ms in most
cases, and cost up to 36% of the rate.

## Real processes

Three nodes and three writers on one 32-core VM, with 3,334 logs, 100,000 records/s and a paused zone. One run each; the first
also had the earlier [allocation of the memory tier](memory-tier.md).

| Retention | Window | Longest replay | p99 in the first second | Worst 10 s p99 during the loss |
|---|---|---|---|---|
| 3 s | Smoothed latency | 0.89 s | 25 ms | 12.9 ms |
| 3 s | The last column | 0.77 s | 21 ms | 12.5 ms |
| 60 s | Least latency | 2.5 s | 49 ms | 13.4 ms |

Without jitter the windows do not differ.

## Separate machines, and a base that stayed too high

On nine nodes with TLS and 60 s of retention, the replays' p99 was 7.0 s and the longest took 17.8 s, against 25 s with the first window; one run each.
But while they ran, the median writer's `network` stage was 11 to 16 ms, against 5 to 7 ms afterwards.

The mass takeover delays commits while the window is at its minimum, so the base latency absorbs that delay. When the takeover ends, pages fill the gap,
and nothing lowered the base again. A base more than 3 ms above the least one now decays while the window is open, which drains the queue and measures it again.
In the model of `doesNotReplaceATransientDelayWithAQueue`, the old rule exceeds the 13 ms that the other cases allow at that round trip, and the new one does not.
A first bound of 10 ms was too tight for the window's growth steps. The cost is a slower replay while commits really are much slower than usual.
