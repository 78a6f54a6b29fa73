Superseded in part by [cluster-size](cluster-size.md): it has the later counts, and runs on machines.
Superseded in part by [state-deltas](state-deltas.md): only changes are downloaded.

# 300 nodes and 1,000 writers by simulation

Question: what limits the cluster size first? Command: `bin/simulate --scale 300 1000`, seed 0, production timing, 1,024
partitions, zones 2 ms apart, 4 logs and 10 appends/s per writer. The load is light on purpose, so that the overhead is visible.
Simulated processes use no CPU, so these are message counts and protocol delays. No safety check failed. The run was stopped
after 15 minutes of real time in its last phase, the zone's return. The 39-node column is `--scale 39 100`.

## First measurement

| Phase | Measure | 39 nodes, 100 writers | 300 nodes, 1,000 writers |
|---|---|---|---|
| All nodes start at once | Time until all vote | 1.05 s | 2.96 s |
| | State changes / attempts | 254 / 809 | 1,255 / 8,150 |
| Idle | Messages/s per node, median / maximum | 442 / 1,912 | 428 / 12,473 |
| Writers running for 3 s | Connections per node, median | 239 | 678 |
| One node lost | Time until replaced; state changes | 0.76 s; 24 | 0.57 s; 12 |
| | State notices/s, all nodes | 173,000 | 3,187,000 |
| | State downloads, all nodes | 49 MB/s | 542 MB/s |
| | Messages/s per node, median / maximum | 6,411 / 8,193 | 12,895 / 32,296 |
| One zone lost with its writers | Time for all takeovers | 0.02 s (136) | 0.02 s (1,336) |
| Zone down for 10 s | Connections per node, median | 271 | 1,162 |
| Zone returns | Time until it votes; state changes | 0.20 s; 26 | not measured |
| | Messages/s per node, median | 19,565 | not measured |

**The first limit was the fan-out of cluster state changes.** Every change makes every node send a notice on every connection,
and every client download the whole state (24.5 kB). The cost of one change is nodes x connections, and changes are not
throttled. The replacement of a single node raises every node to about 13,000 messages/s. The bare transport's p99 began to
collapse near 16,000 frames/s per node on 4-core machines, although one flush carries several messages. Three causes multiply:

1. Clients keep the connections that a load survey or a random ping opened, so connections tend towards writers x nodes even
   though affinity keeps appends on three nodes.
2. Nodes send notices to their peers, which watch the metadata store and ignore them.
3. Each joining node writes its own change.

## After the fan-out fixes

Clients now keep one sample of nodes, and notices go only to append connections. The same commands on df8b491 (300 nodes, about
9 minutes on one core) and 2062163 (39 nodes). Every phase finished, and no safety check failed.

| Phase | Measure | 39 nodes | 300 nodes | 300 nodes before |
|---|---|---|---|---|
| All nodes start at once | Time until all vote; state changes / attempts | 1.26 s; 267 / 795 | 3.10 s; 1,302 / 8,129 | 2.96 s; 1,255 / 8,150 |
| Idle | Messages/s per node, median / maximum | 476 / 1,834 | 424 / 12,644 | 428 / 12,473 |
| Writers running for 3 s | Connections per node, median | 233 | 410 | 678 |
| One node lost | Time until replaced; state changes | 0.75 s; 23 | 0.50 s; 12 | 0.57 s; 12 |
| | State notices/s, all nodes | 21,700 | **217,000** | 3,187,000 |
| | State downloads, all nodes | 48 MB/s | 597 MB/s | 542 MB/s |
| | Messages/s per node, median / maximum | 1,648 / 3,353 | **2,314 / 14,288** | 12,895 / 32,296 |
| One zone lost with its writers | Time for all takeovers | 0.02 s (136) | 0.02 s (1,336) | 0.02 s |
| Zone down for 10 s | Connections per node, median | 268 | 597 | 1,162 |
| Zone returns | Time until it votes; state changes | 0.15 s; 26 | 0.96 s; 204 | not measured |
| | Messages/s per node, median / maximum | 6,160 / 10,207 | 6,266 / 18,485 | |
| | State downloads, all nodes | 173 MB/s | **3,435 MB/s** | |

**The first limit was then the download of the whole state while a zone returns.** For a second, each of 667 clients fetches
24.5 kB about 210 times. The median node sends 13 MB/s and the busiest 37 MB/s. Encoding that state takes 130 us and decoding it
210 us (a loop of 3,000 on the shared 32-core VM), so by calculation the busiest node spends a fifth of its event loop on it, and
each client 4% of an I/O thread. That is survivable at 300 nodes, but grows with nodes x writers.

| Option | Result |
|---|---|
| A minimum interval between a client's downloads | Not built. A vote of a newer generation does not count until the client has that state (R17), so the interval would add to append latency at every cluster size |
| Send only the changed partitions | Built later; see [state-deltas.md](state-deltas.md) |

The second limit is the controller, whose idle traffic grows linearly with the node count. *Wrong guess:* that its 12,644 messages/s
were all probes. Half are pings: the channel's 50 ms tick coincides with the 100 ms probe in simulated time, finds a request
outstanding after two silent ticks, and pings. A scratch change that counts silence from the request gave 6,350. It was not kept,
because it delays the detection of a dead node by up to one tick, and real timers should coincide only rarely (not measured).

The third is the single compare-and-set key, where 84% of the attempts conflict when 300 nodes start at once.
