# A profile of a zone loss's first second

2027-01-09

## Problem

The first second of a zone loss and that of the zone's return [are slower than in 0.2.0](figures-0.3.md#the-finished-code). The target at 200,000 records/s
with TLS is a p99 of 10 ms in the worst 10 s, and of 15 ms in the worst second. **Both are missed, and no code was changed.** This entry records where the time goes.
0.2.0 was not profiled, so the regression itself is still not isolated.

## Method

All figures are single runs on a 32-vCPU VM that other work shared, with the data on tmpfs. They say nothing about fsync.

```sh
TMPDIR=/dev/shm bench/run-scenario custom --nodes-per-zone 2 --processes 3 --rate 200000 --warm-up 10s --duration 16s \
  --server-flag --tls --workload workloads/zone-loss-3s.yaml --set finalCheck.logFraction=0.01 \
  --set 'massTakeovers=[{at: 5s, lostZoneIndex: 0, replay: background}]' --fault pause:a@5+6
```

| Build; p99 in ms | Before | The loss's first two seconds | The return's first second | Worst 10 s | All writable, ms |
|---|---|---|---|---|---|
| 6c91108e | 2.3 | 46, 18 | 18 | 17 | 987 |
| The same under async-profiler at 1 ms | 6.1 | 270, 66 | 33 | 77 | 1,376 |
| 6c91108e with chunks that are not zeroed (see below) | 4.4 | 85, 32 | 26 | 30 | 918 |
| 6c91108e with 64 instead of 1,024 concurrent opens per loop | 11.5 | 117, 43 | 44 | 46 | 2,023 |
| 9ff66016 (0.2.0) | 4.2 | 34, 15 | 9.1; 11 in the second before | 18 | 565 |

Neither option showed a gain, and neither was kept. Their runs had no class archive and were slower before the fault too, so they do not rule the options out.
The profiled run was much slower, so the durations below overstate those of an ordinary run.

## Where the event loops stall

A stall is a series of at least nine consecutive samples of one loop in the same code, or a pause in the safepoint log. With a zone down, no spare voter hides a node's stall.

| Cause | Evidence |
|---|---|
| Page faults in the writers' direct buffers | 24 stalls of 10-36 ms on the eight surviving loops within about 1 s of the loss, and none at other times. They are in `NettyRuntime.allocateBuffer`, `NettyConnection.flush` and `SendQueue.reserveSpace`, and make up 11% of those loops' samples |
| Young collections | 19 and 39 ms in two of the four surviving nodes in the first second; 27 and 36 ms in the writers in the next; 20 and 24 ms in two nodes at the return |
| The controller runs on a voter's loop | Four stalls of 9-16 ms within 150 ms when it removes the zone, and one of 17 ms at the return |
| The completion of a disk write | 8-14 ms during the outage, and 14 and 29 ms after the return |
| `AffinityPlacement.moveIfWorthwhile` | 10-16 ms on three loops at the return |

Netty's pool grows by chunks of 4 MiB, which the JDK zeroes on the allocating thread. In isolation, a chunk took 2.2 to 5.8 ms. With `--add-opens=java.base/java.nio=ALL-UNNAMED` and
`-Dio.netty.tryReflectionSetAccessible=true` it took 0.03 to 0.14 ms, without touching its pages. The pool probably grows because the send queues to the paused nodes fill; that was not verified.

## Suspects that the profile does not support

- **The audit log.** Over the unprofiled run, its threads used 2.5% as much CPU time as the nodes' loops. Its fsync remains untested.
- **The replay's buffers.** Page faults were 3 of 3,049 samples of the nodes' loops in the first 1.2 s.
- **Cold code as the main cause.** Interpreted and first-tier code had 11% of those samples, and 12% on the writers' loops. The writers' optimizing compilers were nearly saturated for 1.5 s.
