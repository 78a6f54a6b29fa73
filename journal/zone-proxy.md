# The zone proxy's own delay

Topic: measurements. Date: 2027-01-10. Result: On event loops the proxy adds 0.4 ms instead of 0.55, has half the p99.9, and uses 1.9 cores instead of 5 to 7.

## Problem

With `--zone-rtt 1500us` an append's p50 was about 5 ms, and 2 ms without the proxy. So the proxy seemed to add twice what it was asked for.
It gave each direction of a connection two virtual threads and a queue, so a chunk needed the poller, the reader, the sender, the timer and the sender again.

## Options

| Option | Outcome |
|---|---|
| The kernel's `netem` | The test machine's kernel lacks it, and it needs root |
| Platform threads | Not built: four threads for each of about 340 connections |
| Netty's epoll loops, with both sockets of a connection on one loop | Kept. A chunk needs one wake-up, and a second if it is delayed |

## Measurements

An otherwise idle 32-core VM, three alternating runs. `bench/ProxyRoundTrip.java 100 1500 PORT` gives the first three rows, and `customer-zone-loss` the others. The product's code was the same in all.

| | Virtual threads | Event loops |
|---|---|---|
| Round trip within a zone, p50, us; 40 without a proxy | 379, 387, 406 | 237, 204, 212 |
| Between zones, p50; 1,500 were requested | 2,028; 2,027; 2,054 | 1,920; 1,887; 1,912 |
| Between zones, p99.9 | 6,048; 5,786; 6,454 | 3,236; 2,633; 2,865 |
| The proxy's cores under the load | 5.7, 5.2, 6.9 | 1.9, 1.9, 2.0 |
| The append's p50 before the loss, ms | 7.9, 8.6, 4.7 | 4.5, 4.2, 4.1 |
| Its p99 before the loss | 23.6, 16.3, 8.4 | 8.6, 7.8, 7.1 |
| Its p99 during the loss | 66.6, 55.6, 26.2 | 21.1, 24.6, 21.5 |
| The VM's wait for its host, s | 140, 165, 10 | 9, 1, 2 |

Only the third pair had a similar wait, so it is the fair one: the proxy accounts for about 0.6 ms of the p50, and 1.3 ms of the p99.
**That is no gain of the product.** Figures from before this change are comparable with later ones only if the old commit runs through the new proxy.

*Wrong guess:* that the proxy explained the whole gap. It added 0.55 ms of the 1.4 that were unexplained. The round trip is never shorter than requested, and remains 0.4 ms longer.
All writers of a proxied cluster are in zone a, so during its loss both of their copies cross zones. The customer's writers would have one local copy.

## BookKeeper's faults

`--fault` now works with `--system bookkeeper`. A bookie makes its journal durable with `fdatasync`, so `slow-disk` delays that call and `fsync` too, for both systems.
A restarted bookie's CPU time is not counted, which favors BookKeeper.
