# The client's number of threads

2027-01-08

## Problem

The client had two ways to use more cores. It started an I/O thread per 2,000 writers, and it moved a connection above 80 MiB/s to a further thread. The second existed because of the first: the first 2,000 logs
share a thread, and in the benchmark they are the busiest. Load switched it on, so the simulator never ran it.

## Options

`bench/run-scenario peak --duration 8s` on an otherwise idle machine with 32 cores; the runs at 550,000 records/s alternate.

| Option | Records/s | The library's CPU time per record, us | I/O threads' cores | p99, ms |
|---|---|---|---|---|
| 0.2.0 | 550,000 | 5.6, 5.2, 4.9 | 2.2, 2.0, 1.9 | 5.9, 5.9, 4.9 |
| One thread unless configured | 250,000 | 4.2 | | 4.8 |
| **A thread per 1,000 writers, and no socket moves** | 550,000 | 4.6, 4.4, 4.8 | 1.7, 1.7, 1.8 | 22, 14, 44 |

One thread by default was built first, and reverted. It holds 250,000 records/s, but 550,000 need 1.7 cores, so programs that rely on the default would have slowed down. A fixed default of four would multiply the frames of a writer with 400 logs.
The number of logs does not change with the load, so it remains the criterion. Halving it halves what the first thread gets ahead of the others; 1,000 was not compared with 2,000.

The higher p99 is attributed to the nodes: that build also lacks their receive threads, and their loops were 85-94% busy instead of 64-68%. The two changes were not measured separately.
