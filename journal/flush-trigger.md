Superseded in part by [delay-estimator](delay-estimator.md): the deadline is a third of the round trip, without a baseline.

# When a writer flushes

## Problem

A token bucket in the transport delayed appends by up to 2.5 ms, and control frames by up to 5 ms at each end. It knew only the
round trip of the TCP handshake. The writer knows what is in flight, so it now decides, and the transport never waits.

## Rule

With nothing in flight, a record is sent at once. Otherwise it waits for the acknowledgement, but at most 0.1 ms per record in flight
(up to 0.7 ms). In a congested network it may wait up to a third of the mean commit round trip (up to 4 ms); see
[Distance is not congestion](#distance-is-not-congestion).

A fixed number of frames in flight without any deadline was not built. Those frames leave together and return together, so a
record waits half a round trip on average, and a caller that just misses a flush waits a whole one every time.

## Separate machines

`bench/run-machine` with three 4-vCPU nodes and nine writer processes on three more such VMs, at 54,000 records/s for 15 s. Each
figure is one run: p50 / p99 in ms. The hosts were shared. Runs marked * fell into five minutes in which several runs' disk or
network stages were many times slower, so they compare poorly even with each other.

| Deadline | 9 I/O threads, 3,600 logs | 36 threads, 3,600 logs | 36 threads, 72,000 logs |
|---|---|---|---|
| Bare TCP | 2.2 / 5.9, 2.0 / 7.0 | | |
| 5cb4566 | 6.0 / 13.6, 6.4 / 18.8 | | 18 / 45* |
| 0.35 ms per flush in flight, at most 25 us per record (514f50f) | 5.3 / 11.6 | | 12.5 / 33* |
| The same with 0.175 ms | 4.8 / 10.6 | | |
| A quarter of the round trip | 8.8 / 471* | 8.5 / 41 | 19 / 45* |
| Half | 12 / 26* | 7.9 / 18 | 10 / 25* |
| **A third** | 6.1 / 13.4 | | |

The first rule has the better median with few writers. It was replaced because it hardly paces a writer with few records in
flight: at 1,500 records/s it needs a round trip of 66 ms to wait 2.5 ms. A third is a compromise between the second column, where
more frames collapse the network, and the first, where fewer add delay. These runs do not establish that it is the best value.
**The target of a median within 1.5 ms of bare TCP was missed by every rule.** The wait is about 1 ms of the difference; the
node's queue and disk, which bare TCP lacks, are more.

## One machine

8-vCPU VMs with three nodes, one run each.

| Wait per record in flight | 20,000 records/s: I/O threads' cores; p50 ms | 16 logs with one append each, records/s |
|---|---|---|
| 5cb4566 | 0.57; 1.33 | 17,200 |
| 25 us | 0.64; 1.02 | 17,700 |
| **100 us** | 0.51; 1.15 | 15,000 |

*Wrong guess:* that callers who wait for their own appends need only a flush when one log's window is full. Four such logs split
into two groups that each waited for the other: 214,000 records/s against 336,000. Short waits are now skipped after eight in a row
gathered nothing in their second half. **That did not close the gap** on real processes: three later pairs gave 110,000, 172,000 and
73,000 records/s against 172,000, 235,000 and 114,000. The nodes also used two to three times the CPU per record. A suspected cause
is that a wait is judged after the acknowledgement's callbacks have appended again. For one such log, the last three pairs gave
64,000, 48,000 and 95,000 against 80,000, 62,000 and 75,000. A single append took 0.72 and 0.51 ms against 0.89 and 0.70 ms.

**At low rates acknowledgements batch nothing.** Four processes at 5,000 records/s in all, with tails, used 675 us per record in
clients and nodes, against 690 us. Each record is its own frame and journal write, so the target of a third was missed. It would
need a wait of several milliseconds while nothing is in flight, which was not built.

## Full windows

`bench/run-scenario hot-log --logs 4 --warm-up 4s --duration 4s` on one 8-vCPU VM with its three nodes, alternating:

| Rule | Thousand records/s |
|---|---|
| 5cb4566 | 191, 200, 209 |
| As above | 147, 151, 161 |
| A wait is judged before the acknowledgement's callbacks | 168, 174, 161 |
| **Also: a log that fills its window flushes, unless 16 windows are in flight** | 181, 201, 198 |
| That rule without skipping useless waits | 182, 188, 196 |

The client's queue at p99 fell from 1.73 to 0.66 and 0.35 ms. Skipping stays for callers whose own window is smaller than the client's.

| With 8 s of warm-up | Now | 5cb4566 |
|---|---|---|
| Four logs, thousand records/s | 207, 227, 210 | 222, 226, 299 |
| Their nodes, us per record | 11.2, 9.4, 10.3 | 7.6, 7.7, 5.5 |
| One log, thousand records/s | 39, 66, 49 | 40, 47, 45 |
| Its p99, ms | 4.4, 1.8, 3.0 | 3.6, 2.6, 2.5 |

Two regressions remain. `seq 1000000 | puffin log append` takes 2.7-2.8 s against 1.8-2.1 s. The flush rule is not the main cause: it took 2.3-2.7 s
without any wait, and extending the window rule to backlogs gained nothing. One series of an intermediate build took 4.9-5.5 s, unexplained.
With 1 MiB records and 4 s of warm-up, nodes use 11.7 and 13.6 ms per record against 5.3 and 7.6.

## Distance is not congestion

A third of the round trip was meant to reduce the frame rate in a congested network, but it also delayed every record on an idle, long one. The wait
is now also limited to the excess of the mean round trip over twice the least one. From three times the least one on, the rule is unchanged, which
should cover the runs with 36 threads above. The minimum never expires: a stale one only restores the earlier rule.

```sh
bench/run-summary --zone-rtt 2500us --rate 12000 --logs 400 --set popularity.maxRatePerLog=3000 \
  --set tailing.logFraction=0.25 --warm-up 6s --duration 5s
```

One run each on 10 cores of a busy machine, in ms. The client queue is the mean wait of a frame's first record.

| Build | Append p50; p99 | Delivery p50; p99 | Client queue | Network | Node queue | Disk |
|---|---|---|---|---|---|---|
| A third | 5.02; 9.9 | 8.4; 14.5 | 1.40 | 3.35 | 0.13 | 0.62 |
| Only the excess | 4.42; 8.8 | 7.8; 13.3 | 0.71 | 3.27 | 0.15 | 0.51 |
| Also: a requested flush carries the watermark | 4.48; 7.6 | 8.0; 13.0 | 0.71 | 3.24 | 0.13 | 0.51 |
| **Also: the last fix under [Mistakes](#mistakes)** | 4.54; 8.0 | 8.1; 13.5 | 0.71 | 3.27 | 0.14 | 0.53 |

The proxy and the wake-ups add 0.75 ms to the injected round trip. The median is now 1.3 ms above the network stage instead of 1.7 ms. Neither the
window of 64 nor the node's commit interval delays anything at this rate. **The rule was not measured on separate machines**, where it can double a
writer's frame rate until the round trip grows.

## Mistakes

- The time of the last flush started at 0. Where the simulator's clock began below that, the first wait never ended; 16 of 500
  seeds found it.
- In two runs most writers committed nothing. They had opened their logs in the previous run's cluster, which was still stopping.
- Waits during which no record was pending counted as useless. Eight sparse appends thus switched batching off for the next 512 flushes.
  A scenario test of the watermark found it, because its burst followed a slow phase.
