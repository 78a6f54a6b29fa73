# The commit interval and deferred reads

## Problem

At 250,000 records/s, a third of a node's loop was in the kernel: reading sockets, sending acknowledgements, sleeping and waking other
threads. The journal thread took 0.2 ms of CPU per commit, mostly for context switches and device notifications, because a synchronous
write is up to three requests on this disk: data, inode and flush. These costs follow the number of wakeups, not that of records.

## Options

A commit starts no earlier than 6 us per write of the previous one after it, up to a maximum. With **deferred reads**, the loop sleeps until
then and wakes only for tasks, because a frame that is read earlier would not be written earlier.

`bench/run-scenario cpu --duration 10s` on two idle 32-vCPU VMs, one run per figure:

| Maximum | Deferred reads | Three nodes, us per record | p50, ms | p99, ms | Second VM: us; p50; p99 |
|---|---|---|---|---|---|
| No interval | No | 10.9 | 1.90 | 3.8 | |
| 1 ms | No | 9.8 | 2.06 | 3.5 | 10.4; 2.29; 6.9 |
| **1 ms** | **Yes** | 8.1 | 2.17 | 4.0 | |
| 1.5 ms (96224cc0) | Yes | 7.9 | 2.73 | 4.6 | 9.7; 3.17; 5.8 |

The loops took 179, 165, 138 and 142% of a core. The last half millisecond saves almost nothing, so it was taken back. In `peak --rate
450000`, where batches fill in about 1 ms, the second and fourth rows gave 10.0 and 9.0 us, at a p99 of 4.8 and 5.1 ms.

## Cost elsewhere

Control requests and timers of a busy node also wait for the deadline or for the end of the running write. A single append sets a
deadline of 6 us. [append-loop.md](append-loop.md#other-workloads) compares those workloads with 5cb4566.
