# The cost of a record at a low rate

## Problem

`bench/run-scenario many-writers` has 12 writer processes with 1,250 records/s each, six nodes, and tails on a quarter of the logs. The target was a third
of release 0.1.0's CPU time. Removing [the messages of idle logs](digests.md) had left it at about the release's. **The target is missed.**

## Profile

One node and one writer in the steady state, on 20 vCPUs of a shared machine, with the data on tmpfs:

| Share of the event loops | Node | Client |
|---|---|---|
| Socket writes, including the receiver's wakeup | 26% | 24% |
| `epoll` and socket reads | 16% | 35% |
| Waking the journal thread, and parking | 13% | |
| Executing frames, or building them and handling acknowledgements | 11% | 13% |
| All timers | 1.6% | 3.5% |

Little is left that grows with the logs or with time. A record is nearly always alone in its frame, so it pays for six socket writes, three disk writes and
their wakeups. The kernel's share alone is well above a third, so only fewer frames or commits can reach the target, and that needs a delay.

## Delays

An experimental build had a lower bound on `FlushTrigger`'s delay, and one on `JournalWriter`'s commit interval. One run switched them every 4 s.
CPU is in percent of a core, summed over the processes, without compilers and load generators.

| Minimum interval: client; node | Node loops | Journal threads | Client loops | Sum | Append p50 / p99, ms |
|---|---|---|---|---|---|
| **None** (kept), before the other rows | 330 | 69 | 321 | 720 | 1.7 / 10.0, while still compiling |
| **None**, after them, two processes profiled | 358 | 87 | 316 | 761 | 1.0 / 5.1 |
| 0; 1 ms | 275 | 38 | 319 | 632 | 1.8 / 5.0 |
| 2.5 ms; 0 | 303 | 70 | 300 | 673 | 2.5 / 6.6 |
| 5 ms; 1 ms | 241 | 39 | 233 | 513 | 4.2 / 9.5 |
| 10 ms; 2 ms | 180 | 26 | 180 | 386 | 7.3 / 13.4 |

I expected 5 ms to give a third. But a writer with 3,333 logs has two I/O threads, so a flush then has about three records, and each tailed record is still pushed by itself.
Even a delay that uses up the whole latency target of 15 ms only halves the cost. No delay was kept, not even as an option:
under load the acknowledgements already form batches, so the saving exists only while cores are idle.

Not tried: sending the third zone's copy in batches, which would expose every commit to the slower of two nodes, and asynchronous journal writes from the loop, which could save
the journal threads and 13% of the node loops.
