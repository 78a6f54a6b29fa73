# A generator without pauses, and a baseline per phase

## The generator at 1.2M records/s

`GeneratorBenchmark` acknowledges each append during the call, so all of its latency is the generator's own. Throughput was never the
problem: release 0.1 sustained 1.2M records/s on four vCPUs. The profile is flat, with about a sixth in producing and verifying payloads, so that
code stayed. But the generator added two kinds of pause to every measurement.

**Collections.** It allocated an object per record, and the driver another. Entries are now pooled and linked by index, and one full collection before
the warm-up promotes the logs' state. Six shared 4-vCPU machines ran each version once, for 5 + 20 s:

| Version | Collections under load | Longest | CPU per record |
|---|---|---|---|
| 0.1 | 3 | 13-26 ms | 1.2-2.0 us |
| Pooled, with sampled timing | 0 | | 1.3-2.4 us |

Pooling was expected to save CPU. Together with the sampling it costs 8-31% more, and the p99 on those machines was noise: 0.4-101 ms before, 0.4-53 ms after.

**Second 0.** On an idle 32-core machine the p99.9 was still 7-16 ms, without any collection, and the slowest second was always the first. Times
are negative during the warm-up, so the compiler never saw the other side of the branches on their sign, one of them inside `Math.floorDiv`.
Deoptimization was inferred from that, not traced. Three alternating runs of 8 s with a quarter of the logs tailed, on a contended host:

| Version | Worst 1 s p99 | p99.9 | CPU per record |
|---|---|---|---|
| With those branches | 25.5, 14.3, 16.9 ms | 28.8, 15.3, 18.2 ms | 2.0-2.3 us |
| Without | 3.7, 2.3, 0.8 ms | 6.5, 3.5, 1.5 ms | 2.1-2.4 us |

The generator of 0.1 has both pauses, so a comparison with it credits the product with some of this gain.

## The client's CPU without the generator

Subtracting the generator's threads would hide the copy and checksum that `appendRecord` does on the caller's thread. One call in 32 is therefore timed and
added back. The first version used elapsed time alone, and on a saturated machine reported 275 us of a total of 118. It is now scaled by the share of
their busy time in which the threads ran. With the driver that stores nothing, the figure is 0.4 us, which includes the verification of tails.

## The bare TCP baseline

| Option | Assessment |
|---|---|
| `bench floor` per sender and phase | Percentiles of senders cannot be merged, and it misses the step in load at a zone loss |
| A TCP driver under the generator | The baseline would include the generator's delay and the 64-slot window, which flatters the product |
| **A probe that follows the run's plan** (chosen) | The same result files and phases; mean rates instead of Poisson arrivals, and no replay traffic |

First use: three nodes and three writers on shared 4-vCPU machines, 30,000 records/s, 3,000 logs, before the append path was rewritten. Each
row is one run; values are p50/p99 in ms.

| System | Three zones | One zone down | After its return |
|---|---|---|---|
| Bare TCP, 8 s outage | 2.0/5.2 | 2.9/45 | 2.5/5.3 |
| Bare TCP, 20 s outage, BBR | 2.6/11 | 3.2/10 | |
| The same with CUBIC | 2.4/6.3 | 3.4/72 | |
| Puffin WAL with TLS, killed for 8 s | 5.8/14 | 15/54 | 11/39 |
| BookKeeper, paused for 8 s | 8.5/29 | 162/2,007 | 14/130 |

The first row's spike came right after the step in load, which suggested BBR's pacing. The next two rows do not support that: both algorithms had
episodes of 2-3 s with a p99 of 39-159 ms, seconds after the step.
