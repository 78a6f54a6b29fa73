Superseded by [default-congestion-control](default-congestion-control.md).

# Congestion control

## Problem

The kernel of the test machines defaults to BBR. A record of 1 MiB spent 5.8 ms in the writer's socket at p99, on loopback, and a fifth of
the receiving loop's time went to sleeping and waking. BBR paces every burst, and a frame is a burst.

## Decision

Every socket selects Reno. Linux permits only Reno and the system's default to an unprivileged process, so CUBIC would need a fallback. The
setting also replaces an operator's choice of another algorithm. A client without epoll keeps its system's default.

One run per figure, on one machine with three nodes:

| `bench/run-scenario` | BBR | Reno |
|---|---|---|
| `large-records`, shared cores: p50; p99, ms | 5.7; 13.8 | 4.6; 9.3 |
| Its socket stage at p99, ms | 5.8 | 2.5 |
| Its client library; nodes, ms of CPU per record | 3.3; 7.3 | 2.6; 7.3 |
| `peak --rate 650000`, idle VM, both overloaded: client's I/O threads; receive threads, % of a core | 262; 182 | 222; 160 |
| Its acknowledged records/s | 647,000 | 642,000 |

The two runs of `large-records` were twenty minutes apart. **Reno was not compared with BBR between machines or under packet loss.** CUBIC, which also
reacts to loss, was no better and no worse than BBR there ([cluster-tail-latency.md](cluster-tail-latency.md)).

## A wrong guess

Above 450,000 records/s, the mean socket stage was a constant 3.7 ms while the nodes' loops were 58% busy, and BBR was blamed. Reno left 2.7 ms.
The latency buckets then showed two populations. The client gives its first 2,000 writers to one I/O thread, and the generator opened the most
popular logs first, so that thread was saturated. Opening the logs in random order hid that, and was reverted in favour of [socket threads](client-threads.md).
