# 300 nodes and 1,000 writers by simulation

Question: what limits the cluster size first? Command: `bin/simulate --scale 300 1000`, seed 0, production timing, 1,024
partitions, zones 2 ms apart, 4 logs and 10 appends/s per writer. The load is light on purpose, so that the overhead is visible.
Simulated processes use no CPU, so these are message counts and protocol delays. No safety check failed. The run was stopped
after 15 minutes of real time in its last phase, the zone's return. The 39-node column is `--scale 39 100`.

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

**The first limit is the fan-out of cluster state changes.** Every change makes every node send a notice on every connection,
and every client download the whole state (24.5 kB). The cost of one change is nodes x connections, and changes are not
throttled. The replacement of a single node raises every node to about 13,000 messages/s. The bare transport's p99 began to
collapse near 16,000 frames/s per node on 4-core machines, although one flush carries several messages. Three causes multiply:

1. Clients keep the connections that a load survey or a random ping opened, so connections tend towards writers x nodes even
   though affinity keeps appends on three nodes.
2. Nodes send notices to their peers, which watch the metadata store and ignore them.
3. Each joining node writes its own change.

Since then, clients keep one sample of nodes and notices go only to append connections, which addresses the first two; the run
was not repeated. Not built: a minimum interval between notices, and deltas in place of the whole state.

The next limits are the busiest idle node, whose 12,500 messages/s grow linearly with the node count because the controller
probes every node, and the single compare-and-set key, where 85% of the attempts conflict when 300 nodes start at once.
