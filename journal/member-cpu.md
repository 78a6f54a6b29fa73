# The CPU time of a group's member, and its flush wait

Topic: ownership. Date: 2027-01-10. Result: The group's loop takes half the CPU time, and a queued callback of the client a third. The callback threads gained little, and the flush interval stays.

## Problem

At [full size](full-size-0.4.md), a member took 63 us of CPU time per record, against a target of 35: the reader loop 23, the callback threads 22, the writer loop 15 and the group's loop 5.
This entry is about the last three.

## Profile

Two members with 12,000 records/s each, TLS and 3 ms between zones, on four cores of a busy machine, by `perf` and the threads' context switches.

| Threads | us per record | Wake-ups per second | Largest parts |
|---|---|---|---|
| Callbacks | 12.2 | 3,700 | Waiting and waking 22%; the benchmark's state 17%; waking the reader loop 7%; hash maps 3% |
| Writer loop | 10.4 | 1,400 | Socket calls and `epoll` 31%, and otherwise flat |
| Group's loop | 3.1 | 2,100 | Waiting and waking 57%, nearly all for the callback pool's timer |

Most of the callbacks' rest is spread over the first accesses to a log's objects. I take that for cache misses, since a request passes three threads, but read no hardware counters.

## Changes

| Change | Gain by itself |
|---|---|
| A submitter checks the age of the pool's oldest task, and the timer runs every 4 ms instead of 0.5 | The loop wakes 400-460 times per second instead of 2,100. A task behind a blocked one waits up to 4 ms if no other follows it |
| A request and an append are their own tasks, callbacks and list nodes. A serial task takes one lock instead of two | The hash maps have left the profile. The gain is below the noise; the profile predicts 0.5 to 1 us |
| The client's `CallbackQueue` keeps its `ThreadLocal` entry, and updates its counter once per batch | Draining 300,000 empty callbacks takes 16 ns each in three runs, against 53 in 0.4.0 and 53-58 before |

The last row is meant to repay the [memory charge](append-memory.md) of queued outcomes. With real appends of 16 bytes, every version took 800 to 2,100 ns per record on the busy machine, so that comparison showed nothing.
The [callback boundary](callback-boundary.md) does not appear in the profile, and is unchanged.

All changes of this entry and of [zone-failover-time](zone-failover-time.md) ran against their absence on a 32-core VM, in three alternating pairs. That load nearly saturates it.

```sh
bench/run-scenario owner-group --warm-up 18s --duration 28s --fault pause:a@5+7 --set 'group.failures=[{at: 5s, zoneIndex: 0, pause: 7s}]'
```

| | Before | After |
|---|---|---|
| The library's CPU time per record, us | 53.9, 54.2, 60.5 | 45.9, 53.7, 54.9 |
| The groups' loops, % of a core | 58, 58, 63 | 25, 31, 31 |
| The callback threads | 179, 179, 211 | 144, 179, 184 |
| The writer loops, which did not change | 151, 150, 160 | 145, 163, 162 |
| A request's wait for its handler at the p99, before the fault, ms | 1.2, 1.4, 1.4 | **2.9, 3.7, 4.0** |

**The last row was my mistake.** That build added no thread while the latest one had not started, because I expected a further one to wait for a CPU too. A woken thread can instead wait for a time slice while another CPU is idle. The rule is removed.
The VM's runs were not repeated. These three alternating pairs have the profile's load on the busy machine. Their second version also has the coalesced pushes to standbys and the other changes of that day.

| | Before | After |
|---|---|---|
| The library's CPU time per record, us | 40.5, 40.2, 45.1 | 31.3, 35.7, 35.5 |
| Of that, the callback threads | 13.0, 13.1, 15.2 | 9.7, 10.9, 10.9 |
| The group's loop | 2.9, 2.9, 3.2 | 1.2, 1.4, 1.4 |
| A request's wait for its handler at the p99, ms | 1.7, 1.7, 2.5 | 0.9, 1.4, 1.2 |

**The target of 35 us is probably missed at full size**, where the same code took half as much again as here. What remains are system calls and wake-ups: about 500 flushes per second with three writes and three reads each, and a callback thread's wake-up for each arrival of requests and each commit.
Running a handler on the submitting thread, or applying a commit on the I/O thread, would remove those. Neither was built, because application code could then block the caller or every log of the client.

## The flush interval

A flush every 1 ms instead of 2 would lower the median by 0.5 ms, and double the frames. A node would read and acknowledge 3,900 more per second. Its writes alone, at 19 us each, take 0.07 of a core, and the reads about as much, on a loop that already runs 77% of the time.
The writer loop's cost also [follows the number of flushes](delay-estimator.md), and the comparison there found the same median with 0.7 ms and with up to 2 ms. So it was not built.

The interval does not slow a backlog, because a full window flushes at once. In the simulator, beside a stream of 9,000 requests/s, these are the milliseconds per window for 1, 4 and 20 logs with a backlog:

| The application's appends in flight | A lone append takes 3.67 ms | 11.7 ms |
|---|---|---|
| 64, the client's window | 3.74, 3.79, 3.81 | 12.1, 12.1, 12.1 |
| 256, of which 64 are sent | 3.77, 3.77, 3.81 | 12.1, 11.8, 12.5 |
| 32, which wait for the timer | 4.76, 4.49, 4.44 | 13.3, 13.0, 12.5 |

`GroupBacklogTest` asserts 90% of a window per round trip through a group. The simulator has no wake-up delays. An application that limits its own requests to 64 adds two thread hops per round trip.
One that submits its whole backlog adds none, because the writer loop refills the window.
