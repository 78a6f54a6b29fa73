# What grows with the cluster

2027-01-08

## Problem

288 nodes, 306 writers and 400,000 logs had collapsed at 200,000 records/s, with 1,250 connections per node, four socket writes per record and a
controller that changed eight times in 35 s. Nothing showed which messages those were. Nodes now count them by type, and
`bench/run-scenario scale` compares sizes at an equal load per node. [batched-transitions](batched-transitions.md) covers the metadata writes.

## Changes

| What grew | Change | Evidence |
|---|---|---|
| Every idle connection was pinged once a second | A client sends only the keepalive, every 5 s. A silent connection is replaced when its node's incarnation changes | With the next row, 448 to 91 messages/s on the median idle node of 300 (simulated), while nodes omitted these pings too. They need them, so the gain is now smaller: without them, repair took 5 s to copy a record, and an isolated node kept a reader waiting for 5 s |
| Every node probed one node of each zone ten times a second, to be ready to claim the controller's role. When heartbeats stopped, all of them probed the controller | Three nodes per zone do. One more per zone joins them in each tick without a heartbeat, which replaces the random delay of claims | The median node no longer probes |
| Every process tried to reconnect to every dead node about six times a second | An unused channel to a node that is down and votes nowhere tries every 5 s | By reading; not measured by itself |
| A reader pinged every node that it followed up to eight times a second | At most 80 pings a second, in turn | 23, 118 and 410 pings/s per node at 9, 36 and 144 nodes before the change; not measured after it. A reader on 48 nodes notices a silent one up to 0.6 s later |
| A node without ZooKeeper polled all peers in turn, and kept each connection | Eight peers | By reading |
| A lagging node fetched one state from up to four peers | One fetch at a time, or another after 100 ms | By reading |
| Every node polled every ZooKeeper server, at an interval that grew to 14 s. Health showed a 4 s pause for that long, and every starting node reported all servers | The controller and each zone's first node poll every 2 s. Other nodes verify their own paths once a minute, and poll every 2 s only while they report a problem | Tests with a fake server; not repeated on 288 nodes |

Not built: closing unused connections. A takeover needs the nodes of its log's metadata partition, which are any nodes, and a handshake costs more
than minutes of keepalives.

## The controller

- A write that took a second counted as blocked, also if it only conflicted. The controller then stopped its heartbeats, and its successor met the same
  conflicts. Each answer of the store now restarts that second.
- The silence of a node's previous process counted against the new one, so the controller could remove a node that had just rejoined. A new incarnation
  now ends the silence.
- Writers' lag reports are gone, since [writers leave a slow path themselves](slow-paths.md). With them went the second source of evidence and its rules. The price: a node
  whose network alone is slow keeps its partitions, and so delays their takeovers while another zone is down.

With 144 nodes the role did not move during a minute of overload. It moved four to eight times in the two runs with 288 nodes whose starts failed.

## Health

One sample above four times the median failed `cluster health`, and one of 300 nodes nearly always has such a sample. Slowness endangers no record, so
a node now fails the check only if the controller has marked it `SLOW` and it still holds partitions. Without a controller the check fails anyway, and
names every node above 10 ms. All checks of durability are unchanged, and so is their cost: one connection, three requests and one durable write per node.
The command took 3.4 s with 9 nodes, 4.2 s with 36, and 8 to 13 s with 288, on a saturated 2-vCPU machine. It has not passed on a cluster above 36 real nodes,
because none was healthy.

## Comparison of sizes

One run each, before the bound on a reader's pings, and without idle pings between nodes. Every node had a 2-vCPU virtual machine, and two writers shared another. TLS, `customer-3s.yaml`, and per
node 2,000 records/s, 1,400 logs and two thirds of a writer. The 25 s that were measured followed 35 s of warm-up, so the CPU time probably still includes compilation.

| Nodes | CPU per record | Messages received per record | Socket writes per record | Connections per node | p50 of the median writer machine | Failed appends |
|---|---|---|---|---|---|---|
| 9 | 205 us | 0.73 | 0.67 | 48 | 6.8 ms | 0 |
| 36 | 214 us | 0.96 | 0.73 | 221 | 13 ms | 86 |
| 144 | 265 us | 1.78 | 1.08 | 784 | 394 ms | 1,353,465 |

The target was 20% above nine nodes. At 36 nodes CPU time and writes meet it, and the median does not. At 144 nothing does. The writers' machines were short of CPU time at every size
(1.4 to 1.6 of 2 cores, a p99 of 35 ms at nine nodes), and at 144 their I/O threads were up to 18 s late. At every size some tailing readers fell behind the 3 s of retention, which
left 248, 3,920 and 40,550 logs unverified. No check found a wrong answer, but each machine's results were merged alone, so owners on different machines were not compared.

| Received per second and node | 9 | 36 | 144 |
|---|---|---|---|
| Append frames | 841 | 597 | 1,191 |
| Pings | 23 | 118 | 410 |
| Status requests | 138 | 131 | 322 |
| Subscriptions and their cancellations | under 30 | under 30 | 465 |
| Digest comparisons | 22 | 72 | 130 |

A zone that grew from three to six nodes under this load stored records on the new nodes 6.6 to 8.3 s after their processes started. The median writer machine's p99
rose from about 45 ms to 118 ms in one second.

The run of 288 nodes with 96 writers and 400,000 logs never reached its load, because the start failed.

The changed random draws also exposed a tail that waited 1.7 s for a record while every node was isolated. After its return to the preferred zone it tried each voter
at the longest backoff before it queried. The return now resets that backoff.

## The next limits

1. **Connections still grow with the number of clients.** Metadata logs are spread by hash, so each I/O thread of a client with many logs connects to every node: five to
   seven connections per client and node here. A cold JVM spends seconds on those handshakes.
2. **Anti-entropy** compares with every peer that shares a partition. That stops growing at about twice the partitions of a node.
3. **The controller** receives and sends 12,000 messages/s with 300 nodes (simulated), and a new one connects to all nodes at once.
