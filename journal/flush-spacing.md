# Spacing a steady writer's flushes

Topic: append-path. Date: 2027-01-10. Result: A steady stream flushes every 1.05 to 2 ms instead of on each acknowledgement. That saves about a fifth of the writer's I/O thread for 0.1 to 0.7 ms at the median, and callers that wait for their appends lose nothing.

## Problem

A flush costs the writer about 150 us, and each voter a read and an acknowledgement, whatever its size ([cost-per-record.md](cost-per-record.md)). The [earlier rule](flush-trigger.md) flushed when the last frame committed, or after 0.7 ms.
That is self-clocking: every gain in speed shortens the round trip, and is spent on more frames. The same load cost 41 us per record on a disk, and 50 us on tmpfs.

## Method

Separate runs differ by more than these rules do. So `bench/sweep` (dccc73fd, not kept) switched the rule of all processes every second of one run, after 24 s of warm-up, and printed each rule's median over three to twelve seconds.
The machine was an otherwise idle 32-core VM with three nodes, and eight writers with 100,000 records/s on 3,334 skewed logs. The rows of one load are from one run.
CPU times are in us per record, and omit the compilers. "Nodes" are their loops and journal threads, and "writers" their I/O threads. Latencies are in ms.

## How long to wait

| Rule; on the disk, without TLS or tails | Nodes | Writers | p50 | p99 |
|---|---|---|---|---|
| On the commit, or after 0.7 ms | 21.9 | 18.6 | 1.72 | 2.87 |
| On the commit, or after 1 ms | 21.6 | 15.7 | 1.76 | 2.85 |
| On the commit, or after 1.5 ms | 21.2 | 14.5 | 1.83 | 3.17 |
| On any commit 0.7 ms after the flush, or after 1.5 ms | 21.0 | 14.3 | 1.75 | 3.15 |
| Every 1.2 ms | 20.6 | 12.5 | 1.82 | 3.13 |

| Other loads | Rule | Nodes | Writers | p50 | p99 |
|---|---|---|---|---|---|
| On tmpfs | The earlier one | 27.8 | 22.1 | 1.06 | 1.92 |
| | Any commit after 0.7 ms, or 1.5 ms | 27.9 | 21.6 | 1.04 | 2.17 |
| | Every 0.7 ms | 26.4 | 17.5 | 1.09 | 1.85 |
| | Every 1.2 ms | 23.7 | 12.4 | 1.36 | 2.38 |
| | At most 0.2 ms | 28.4 | 30.2 | 0.91 | 1.94 |
| 250,000 records/s on 10,000 logs | The earlier one | 9.9 | 12.4 | 2.54 | 4.54 |
| | Every 1.2 ms | 9.6 | 10.0 | 2.75 | 4.58 |
| 1,000 records/s, TLS, tails | The earlier one | 1,172 | 638 | 1.29 | 4.61 |
| | Every 1.2 ms | 1,114 | 588 | 1.21 | 4.83 |
| TLS, tails, 1.5 ms between zones | A third of the round trip | 25.7 | 21.7 | 3.81 | 5.60 |
| | 1.5 ms, about half of it | 24.6 | 17.5 | 4.03 | 5.68 |
| | Any commit after 0.75 ms, or 1.5 ms | 25.1 | 17.7 | 4.01 | 5.66 |

A fixed spacing gains most where the round trip is short, and is the simplest. Waiting half as long again as the earlier deadline leaves the p99 about where it was, so that is the rule. At a light load nothing gathers, and no rule matters.

*Wrong guesses.* I expected flushes that follow acknowledgements to win, because they save the timer's wake-up and carry the watermark at once. They equal a plain deadline. I also expected shorter waits to halve the p99. They lower only the median:
the additional frames queue in the nodes' loops.

| Also tried | Result |
|---|---|
| The writer does not wake up for the third acknowledgement | 14.3 us against 14.3 on the disk, and 18.3 against 18.7 with TLS. It probably arrives during the second one's callbacks, or after the next flush |
| The writer reads nothing for 0.5 ms after a flush | 2 us less in all, for 0.2 ms at the median. A longer spacing gains more for that delay |

## Whom to delay

A caller that waits for its appends loses throughput with every delay, so the spacing needs evidence that the load is an open loop. These are thousands of records/s in `hot-log`, with the earlier rule and then the new one. They are from a busy machine with tmpfs, unless marked.

| Evidence | 16 logs, one append each | 48 | 128 | One log with 64 |
|---|---|---|---|---|
| Any append during the round trip (40192655) | 43; 35 | | 114; 94 | 185; 108 |
| A score of the waits that had an append in their second half (d1f3d551) | 67; 66 | 86; 65 | 109; 95 on the VM | 65; 67 on the VM |
| A score of the intervals between commits that had one | | 70; 71 | 86; 76 | |
| **The same, and only below 50,000 records/s** | 20; 21 | 38; 41 | 107; 107 | 51; 52 |

- Stragglers of one commit append during the next round trip, so the first test is nearly always true.
- Two groups of callers alternate, and the commit of one falls late in the wait of the other. The second test also missed real streams on tmpfs, whose waits are as short as the generator's tick: it saved 1.8 us there.
- Callers react to commits, so the interval between commits is the right sample. 128 of them take half of it to react, hence the limit on the rate. Above it, a flush has 35 records anyway.

The detector needs 128 good samples, or about 0.1 s, and gives up after three bad ones in a row. A bursty writer therefore keeps the earlier rule. Thousands of callers with random pauses look like a stream below 50,000 records/s, and wait up to 0.7 ms longer.

## Result

The VM's rows have the final spacing, but the second detector (735e1a6c). **The final detector was measured only on the busy machine**, whose latencies are omitted. Each cell has the earlier rule and then the new one.

| Machine; load | Nodes | Writers | p50 | p99 | Tails' p50; p99 |
|---|---|---|---|---|---|
| VM; disk | 22.3; 20.9 | 18.8; 14.3 | 1.77; 1.86 | 3.08; 3.06 | |
| VM; TLS and tails | 31.8; 29.3 | 23.5; 18.2 | 1.87; 1.96 | 4.51; 3.47 | 3.0, 6.5; 2.9, 5.4 |
| VM; also 1.5 ms between zones | 26.5; 26.1 | 21.3; 17.0 | 3.85; 4.16 | 5.47; 6.06 | 6.6, 9.3; 6.9, 10.6 |
| Busy; two writers, 25,000 records/s, tmpfs | 53.4; 34.2 | 21.8; 12.0 | 0.49; 1.18 | | |
| Busy; the same with TLS, tails and 1.5 ms | 41.2; 37.8 | 14.9; 13.7 | | | |
| Busy; eight writers, 100,000 records/s | 15.2; 14.1 | 11.0; 9.3 | | | |
| Busy; 250,000 records/s | 7.6; 7.6 | 4.3; 4.2 | | | |
| Busy; 1,000 records/s, TLS and tails | 675; 693 | 526; 511 | | | |

Both rules of the third row had the flush after a slice, which was later reverted. The busy machine gains less under load, because waiting for a core already forms batches. One further run there, at 100,000 records/s with TLS, was overloaded under both rules.

**The price is latency where the round trip is long or very short.** With 1.5 ms between zones, the p99 rose by 0.1 ms in one run and by 0.6 in another, and the tails' p99 by 0.6 and 1.3. On tmpfs the median rose by up to 0.7 ms.
That was accepted because writers ran out of CPU time first in every large run, and the target is 15 ms. Requests of a takeover do not wait for a flush, but its first append does. Takeovers, consumers and faults were not timed with both rules.
