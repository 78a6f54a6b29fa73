Superseded in part by [one-replication-path](one-replication-path.md), [read-window](read-window.md) and [slow-paths](slow-paths.md): frames are neither deferred nor hedged, and the read window is replaced.

# Hedging, quorum-first sending and the read window

## Problem

While a zone is down, every commit waits for the slower of two connections. On separate machines single writers then stalled for 100 ms
and more, even without a replay. It was unknown whether such a stall belongs to a connection or to the path between two hosts.

All runs used virtual machines on shared hosts, whose traffic passes through tunnels. Latencies are in ms.

## What stalls

Small C programs, which were not kept, sent bare TCP. Beside each connection of 19 MB/s ran five that carried only probes. Sixteen senders with two
servers each had 16 stalls above 45 ms in 40 s.

| Kind | Count | Longest round trip | The probes |
|---|---|---|---|
| The receiving machine; mostly seen by several senders at once | 10 | 45-60 | All were late |
| A part of the path | 6 | 46-165 | 13 of 30 were late, and the others answered in 2-7 |

So the long stalls belong to neither: a pair of hosts has several paths, and another connection shares the stalled one about four times in ten.
In another run, the kernel's own round trip or its silence exceeded 15 ms in 95% of the samples taken during stalls, so the delay is below our TCP.
With BBR it involved almost no retransmission, and CUBIC was no better. The latency rises gradually, so the path loses throughput for about 200 ms; it does not stop.

## Options, with bare TCP

Twelve senders each waited for two servers.

| Policy | 25 MB/s, two runs: p99 | 18 MB/s, policies side by side, 36 x 20 s each: p99; p99.9 |
|---|---|---|
| No hedge | 533; 1,360 | 80; 151 |
| Second connection after 7 ms, unlimited | 4,470; over 5,000 | |
| Four connections, unlimited | 4,276; 2,545 | |
| Through the other server, unlimited | 350; 126 | |
| Second connection, 10 ms after the other server's answer, at most twice a second | | **25**; 161 |
| Through the other server, with the same limits | | 32; 111 |

The first guess was wrong: unlimited hedges repeated 26 to 65% of the traffic and turned a busy sender into a collapsed one. Limited ones repeated 0.6%.
The relay was no better than a second connection. It would need a new message, and one node's word for another's acknowledgement, so it was not built into the product.

## In the client

Nine 8-vCPU nodes and 24 4-vCPU writers ran 300,000 records/s, with one zone paused for 40 s.

**The first version gained nothing.** It borrowed the bulk connection for 300 ms, at most twice a second. Half of the writers used it: their p99 during the loss was
50, against 39 for the others. A trace of another run showed why:

- Many long stalls continued on the second connection, as the probes predict.
- Each writer made 16 to 66 hedges in 45 s, mostly for delays that were about to end.
- One writer with a saturated link repeated 400 ms of backlog twice a second, and fell 10 s behind. A limit on the count bounds no bytes.

`SendPolicy` therefore rotates through four connections and stays on the one that works. A hedge is charged the span of traffic that it repeats, against 5% of the
elapsed time. Two runs swapped the halves:

| During the loss | With hedging | Without |
|---|---|---|
| p99, first run | 24 | 55 |
| p99, second run | 72 | 28 |
| The worst machine's seconds with a p99 above 60, of 36 | 11 | 8 |
| The other 15 machines', of 540 | **2** | **16** |

One machine's link was saturated in both runs, and set the p99 of its half. **Hedging removes most single stalls, and does nothing for such a machine.**
Afterwards two thirds of the budget were reserved for delays above 20 ms; that change was not measured by itself.

No rule changes. A node acknowledges a repeated frame again, and an acknowledgement counts by its member id, whatever connection it arrives on.

## Quorum first

If no voter has answered 10 ms after the usual time, the cause is the link that they share, and the slowest voter's frames wait in memory. They follow at twice the live
rate afterwards. The same queue holds a silent voter's frames, which a full send queue used to drop after 8 MiB.

Two writers' links were limited to 250 Mbit/s, which carries two copies of their twofold bursts but not three. The table has each burst's worst p99 per second.

| Writer | Third copy deferred | Not deferred |
|---|---|---|
| 7,000 records/s | 218, 162, 142 | 799, 1,020, 938 |
| 5,700 records/s | 54, 169, 54 | 185, 199, 200 |

It helps for about a second: the usual latency is allowed to rise by 20 ms a second, so that a lasting change does not keep a voter behind.

`SendPolicyScenarioTest` found two bugs. The slowest voter was chosen by acknowledgements, which show a deferral only a round trip later, so the choice alternated and
nothing was deferred. And a backlog that was released at once overflowed the send queue.

The fix of the first was itself wrong: every voter has a queued frame at that point, so the first zone was always the deferred one, and commits waited for a lagging
other zone. The test counted copies and missed it. Builds from 0bc7c71 until 571f6d56 have this bug, the table above included.

### A voter that stayed behind

In a fault run, a zone kept copying one starved writer's whole rate from its peers, and health failed until that writer stopped. Its commit latency
fluctuated between 50 ms and 1 s. The first guesses were wrong: hash placement and a writer that is paused two thirds of the time reproduced nothing, on real
processes or in the simulator. A fluctuating network delay did, with 90 skips a second for as long as it lasted:

- Every low value resets the usual latency, so the link counts as congested most of the time, and the third copy's delay was bounded only by memory.
- Peers send states that are 500 ms old. The voter skips to them, copies the records, and is reported as unsynchronized for 3 s after each skip.
- A voter with deferred frames was never sent a tail after a gap, so it refused all further records of a log that always has some in flight.

A frame is now deferred for at most 350 ms while its voter responds, and a gap sends the voter's backlog and then the tail. This shortens the gain in the table above,
which was not measured again. The original run was not traced, so this is a sufficient cause, not a proven one.

## The read window

A new owner's replay kept 8 MiB in flight, which waits in the same network queues as its appends. The first `ReadWindow` started at 256 KiB and grew only while the client's smoothed commit
latency was within 3 ms of its minimum. [read-window.md](read-window.md) has its replacement.

| 3 s of retention | p99 in the first second of the loss | Longest replay |
|---|---|---|
| Fixed 8 MiB, four runs | 77, 140, 110-134, 206 | 1.2-2.4 s |
| Window, two runs | 34-46, 163 | 3.3-4.3 s |
| Window from 128 KiB | 51-139 | 6.6 s |

A range is that of the two halves of the writers. The 163 is one writer's stall; the median writer had 53. The evidence is thin, and the replay misses its target of 2 s:
these machines' jitter alone is about 3 ms, so the window probably stays at its minimum. With 60 s of retention the longest replay took 25 s, against a target of 10 s.
A process that only reads has no signal, and is not paced.

### A floor on the rate

On 36 nodes, at a commit latency of 15 to 20 ms, the longest replay took 56 s. A floor of 256 KiB allows only about 15 MB/s there. The alternative keeps the window at or above
40 MB/s times the smoothed latency. Two clusters of three nodes and three writers, with 4 vCPUs each and 10 ms of added jitter, ran both at 36,000 records/s, in opposite order.

| Floor | Longest replay | Shed records | Worst 10 s p99 during the loss |
|---|---|---|---|
| 256 KiB | 27 s; 20 s | 10,617; 6,021 | 76; 69 |
| 40 MB/s | 9.0 s; 7.5 s | 0; 0 | 494; 157 |

The 494 comes from a stall 17 s after the loss, when the replay had ended. In the first run on each cluster, one for each variant, some tails failed with `LogNotFoundException`.
The rate floor replays three times as fast, and raised the first second's p99 from 97-136 to about 220 ms.
