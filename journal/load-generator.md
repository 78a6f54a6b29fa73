# Load generator

## Problem

The figure that matters is the p99 of the worst 10 s at 1.2M records/s, from about 100 processes,
some of which die. A generator can flatter that figure in several ways: by slowing down when the
cluster does, by dropping failed records, by averaging percentiles, or by not reading anything back.
It can also spoil the 3 us CPU target with its own cost.

## Decisions

| Decision | Alternative | Why |
|---|---|---|
| Poisson arrivals, latency from scheduled time, failures infinite | Closed loop | A closed loop sends nothing during a stall. It is kept only for the single-append and hot-log workloads |
| Latency belongs to the second in which the record was scheduled; throughput to the second of the acknowledgement | One rule for both | By scheduled time, an overloaded cluster shows the offered rate. By completion, a stall at the end leaves the window |
| Result lines are additive (second, histogram) pairs | One line per finished second | A second is not finished until its slowest record is, and a killed process must leave what it had |
| One plan from a seed | A coordinator | A coordinator would share the faults under test. The cost: a graceful handover is timed (20 ms), not signalled, and clocks must agree |
| Records derive their content from their header | Storing checksums | Any process verifies any record with no memory per record |
| Each owner writes what it recovered and acknowledged; the merge compares them | Checks within one process | A lost tail is invisible to the successor alone |
| The generator keeps the window of 64 and queues the rest | Leaving it to each client | Both systems get the same load, and records can wait through a takeover |
| A log that moves at any time is "moved" for the whole run | A window around each move | No parameter to tune. In `customer.yaml` it takes 15% of the logs out of the headline figure; they are reported beside it |

**The hottest log is capped at 6,000 records/s.** Zipf 0.8 over 40,000 logs gives the first log 2.7% of
the load: 32,000 records/s at 1.2M/s. With 64 in flight that needs a latency of 2 ms, which is the
zone round trip alone. That one log would then own the p99 of any system. The cap does not bind at
200,000/s (5,400/s), so the earlier BookKeeper figures stay comparable. It is printed with each result.

## Its own cost

A driver that acknowledges at once, 40,000 logs, 4 s, ZGC, on a shared 32-core AMD EPYC VM at a load
average of 12-19. CPU is that of the generator threads.

| Rate per process | Threads | CPU per record |
|---|---|---|
| 1,200,000/s | 2 | 1.00 us (0.87 with G1 and huge pages) |
| 200,000/s | 1 | 1.62 us |
| 12,000/s, 400 logs | 1 | 9.5 us |

The aim was well under 1 us, and it is missed. The rows fit about 0.8 us per record plus about 30 us per
wake-up, with about 3,500 wake-ups a second per thread. So at the 12,000 records/s of one process in a
hundred, the generator's sleeping costs three times the client's whole target. The result therefore
reports generator-thread CPU separately. One thread saturates near 1.2M/s (p99 54 ms), so the default
is a thread per 250,000/s, which leaves room for the client's `appendRecord`.

| `schedulerInterval` at 200,000/s | Process CPU per record | Added p50 |
|---|---|---|
| 0 | 2.86 us | 0.05 ms |
| 200 us (default) | 2.24 us | 0.19 ms |
| 500 us | 1.81 us | 0.38 ms |

In a profile at 1.2M/s, half of the samples are in the three methods that first touch the alias table,
the log and its writer, and 16% are in generating the payload.

*Wrong guess:* that overlapping the alias table's cache misses would help. Packing the table and
drawing 64 indexes at a time without branches gave 1.01 us against 1.00 us (load average 35). It was
reverted.

## First runs against Puffin WAL

Three nodes and the writers on 16 cores of the shared VM, at a load average of 65-96. They locate
bottlenecks and are not performance figures. None had a violation.

| Run | Acknowledged | Observation |
|---|---|---|
| 200,000/s, one process, three runs | 156,000-159,000/s | The client's one I/O thread was 95% busy, the node loops 50% |
| The same with two I/O threads | 183,000/s | p50 148 ms |
| The same with four processes | 188,000/s | p50 174 ms |
| 13,334 takeovers under 50,000/s | 50,000/s | All writable in 1.9 s; p99 of the unmoved logs 487 ms |
| 400,000 logs at 20,000/s | 20,000/s | Opened in 31 s |

## Bugs

| Symptom | Cause | Found by | Fix |
|---|---|---|---|
| `tailing: 0.25`, or a file with only `logs=1000`, ran the default workload | Jackson's merge mode ignores a scalar where it expects an object | Feeding the parser mistyped files | Plain binding; `--set` edits a tree and binds it again |
| 1,310 logs unverified after a healthy BookKeeper run | Reading one large log shared the 30 s drain timeout | The first 100,000/s run | `finalCheck.timeout` |
| A closed loop could stop for good | After a refusal with nothing in flight, no acknowledgement restarts it | Review | A retry timer, and a test |

## Limits

- A progress line shows what was acknowledged within 200 ms of its second's end, so under overload its
  latencies stop near 1.2 s. The summary and the HTML page have the true values.
- `ambiguousRecords` fills the old owner's window as it stops. Without a partition most of those
  records simply commit; the hard case, a tail on one surviving replica, needs an injected fault.

## Three writers that never finished

In a slow-disk run on 36 nodes, three of 102 writers were stopped by the script 21 s after the load. The suspected cause was an append future that never
ended. Their result files show otherwise: each had one rejected append in the warm-up, and then shed every record of that log.

The processes had started late, so a planned takeover ran before the log's first owner had opened it, and that open fenced the new owner. A fenced writer rejects
new appends at once, and resolves those in flight later. Here these all resolved as committed, and the generator reopened a log only if the last outcome was a failure.
The log then waited for the 30 s of `drainTimeout`. `LoadProcessTest` has the case.
