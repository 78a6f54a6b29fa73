# Forwarding control calls through home nodes

Topic: client. Date: 2027-01-10. Result: A writer has 9 connections at 300 nodes instead of about 300. A forwarded mass takeover is three times slower, so forwarding starts above 16 nodes per zone.

## The problem

Metadata logs are placed by hash, so whoever opens, tails or collects segments needs every node. At 300 simulated nodes, release 0.3.1 had 619 connections per client and 1,110 between a node and the others, and a client sent 33,000 pings to open 1,000 logs.
A client that could not hear two nodes also could not open the logs that both voted for, although it reached every zone.

All figures here are from the simulator, one run each. [Real processes](constant-cost.md) ran later.

## First, fewer messages

`bench/scale/check_scale.py` at 96 nodes. The second column has the changes of this table as a prototype, and the third has forwarding too.

| Figure | Before | These changes | With forwarding | Change |
|---|---|---|---|---|
| Pings per client start | 2,911 | 257 | 11 | A new connection pings six witnesses (R29), and the others only after two ticks without an answer |
| Idle pings per node and second | 171 | 74 | 54 | Idle pings go only to nodes that share a partition |
| Idle queries per node and second | 54 | 24 | 22 | A voter skips leased segments in 15 of 16 orphan cycles. With 255 of 256, orphans outlasted the progress limit in 12 of 600 seeds |
| Cursor requests per record | 2.70 | 0.82 | 0.82 | A flush waits longer the more requests it has |
| Writer's connections | 100 | 100 | 9 | |
| Reader's connections | 112 | 113 | 48.5 | |
| Connections per node | 373 | 387 | 151 | |

Three further changes have tests, but no figure of their own:

- A tail renews its generation at the metadata log alone, because R15 takes the confirmation from that quorum.
- A node asks its own zone for cursors, and a random one in every fourth retry. The interval is 10 ms per node of a zone, between 100 ms and 1 s, so small clusters release space as early as before. Segments are grouped by the node to ask, since rounds of 256 would each reach most nodes.
- A writer keeps its partition during the first second of a handshake, and all opens share one fallback. Each had used its metadata log's partition, which spread a slow starter over all nodes.

The prototype also skipped leased segments on a former member. That node keeps its lease bits and learns of truncations only from this cycle, so it no longer skips.

## Options

| Option | Why it lost, or won |
|---|---|
| One multiplexed connection per node | Saves a factor of 2.3, and still grows with the cluster |
| Metadata logs in a few partitions | 150 instead of 213 connections at 96 nodes, and twelve nodes would serve all takeovers of a zone loss |
| Tunneling whole connections through a node | Not built. Hellos, pings and sessions would still be one per client and node |
| Forwarding in every zone of more than three nodes | Built in 0fab1ba4, and lost at 36 nodes; see below |
| **Forwarding above 16 nodes per zone, and as a fallback everywhere** | Chosen in 2ab89fa5. A direct connection that exists anyway is always used |

`count-simulated` with `cpuModel=true faults=true logsPerClient=400 ratePerClient=50 partitions=320 consumer=false tailedFraction=0.05 takeoversPerClient=1`, and `maxDirectNodesPerZone` to force each path.
Times are p50/p99 in ms. In the zone loss, the other zones' clients open all logs of the lost zone's clients at once.

| Nodes, clients | Path | One takeover | With a zone down | Zone loss | Logs in it | Connections per client; per node |
|---|---|---|---|---|---|---|
| 6, 18 | Direct | 7.9/8.6 | 11.0/13.5 | 161/182 | 2,400 | 18; 73 |
| | One home node | 7.9/8.8 | 11.1/12.4 | 150/173 | | 14; 61 |
| 36, 108 | Direct | 7.9/8.6 | 11.0/12.8 | 95/136 | 14,400 | 86; 370 |
| | Forwarded | 8.2/9.2 | 11.5/13.2 | 243/368 | | 30; 201 |
| 96, 96 | Direct | 7.7/8.6 | 10.7/11.9 | 34/57 | 12,800 | 197; 337 |
| | Forwarded | 8.1/8.9 | 11.4/12.7 | 100/186 | | 42; 181 |

The hop adds 0.4 ms to one takeover. In a mass takeover the nodes are the bottleneck, and each request costs them six message steps instead of two, on the loops that carry appends. The model charges only for tasks, messages and clock reads, so it overstates that ratio.
At six nodes most calls find a direct connection anyway. We had expected to forward from four nodes per zone on. But a zone loss matters most, and 370 connections are harmless now that [handshakes have their own thread](handshake-thread.md).
The limit of 16 is a judgment between the two measured sizes: it keeps a cluster of 39 nodes direct, and a client near 100 connections.

## At 300 nodes

`HEAP_SIZE=27g bench/scale/count-simulated nodes=300 clients=1000 logsPerClient=1000 ratePerClient=50 payloadBytes=100 consumer=false bareSeconds=1 warmUpSeconds=45` took 55 minutes until the end of its load phase. The other runs have 36 nodes and 120 clients.

| | 36, direct | 36, forwarded | 300 |
|---|---|---|---|
| Writer's connections, mean | 40 | 9.0 | 9.0 |
| Reader's connections, with 250 tails | 48 | 26 | 122 |
| Connections per node | 413 | 236 | 727 |
| Pings per client until its logs are open | 223 | 36 | 138 |
| Messages that nodes receive per record | 14.4 | 14.5 | 14.6 |

The load is light, so fixed traffic is most of those messages. These runs have no consumer. One of 835,000 truncations failed; the workload fences owners that may have one pending, which is [the probable cause](open-leads-0.4.md#traced).

## Safety

No rule changes, but three of them now meet a forwarder.

- **R17.** A vote names its member and generation, and the caller checks them against its own membership. No quorum depends on the connection that delivers a response. The forwarder's handshake verifies the target's id, as the client's did.
  R1 to R14 allow loss, delay, repetition and reordering, which is all that a forwarder or a hedge can add. State that belongs to a connection is never forwarded: slots, frames, lease bitmaps, declared loads and subscriptions. The target refuses other types.
- **R28.** A time sample counts from before the first attempt until the response. The target read its clock in between on either path, so a hop or a hedge only widens the interval.
- **R29.** A writer's request leaves only on a confirmed connection, which is now the one to the forwarder. A clone cannot continue it. The forwarder's own connection needs no confirmation, because it carries only what a confirmed one has delivered.
  The hedge is the danger. A clone may create a request, send it on a dead connection, lose continuity, and then repeat it on a spare that it has confirmed since. So a hedge needs a confirmed spare and an unchanged count of losses.
  Fewer connections mean fewer witnesses: nine, to six nodes. The last responsive witness is never closed as idle.
- **Rights.** The target accepts a caller's identity only from a node, which can change any replica anyway. It repeats the checks of a handshake with its own rules, and audits the caller. It cannot verify the caller's certificate, so a client that only the forwarder trusts gets the rights of its principal.

The simulator presents a forwarded request to its faults and its oracle as a message from the caller, so every invariant applies unchanged. In the random seeds, 70% of the clients treat zones of two or three nodes as large.
Forwarding between nodes needs four nodes per zone, which only scenario tests and `bench/scale` have. `RestoredWriterTest` runs clones on forwarded paths, and `HedgedCallTest` covers the count of losses.

## What else had to change

- **A forwarded open no longer proves that the client reaches the segment's voters**, and a segment with pending records cannot move. An opener now waits up to 1 s for the first handshakes with a partition, and then tries another. A writer also connects to new nodes before it moves to them.
- **A failure must not be learned once per path.** After one, a forwarder counts only when a probe through it has succeeded. A dead node is thus unresponsive as early as before.
- **Timeouts stay with the caller, per target.** A connection's rule, that a request waits while earlier ones are answered, fails on a connection that serves many targets.
- **Idle logs kept old partitions open**, at up to six connections each: 11.9 per writer. They now follow at 80 logs per second once the writer has stayed for 5 s.
- **The idle timeout is 10 s.** With 20 s a reader had 50.6 connections, above the limit of 50. The price is 1.8 handshakes per client and second at 300 nodes, six per node.
- **Peer connections that carry clients' requests get the control budget** of the loop, which other peer connections lack.

## Left open

- Home nodes are drawn at random, so some forward for more clients than others. Spreading calls over both might shorten a mass takeover.
- A node never closes a direct connection that it opened because its forwarders had failed.
- A reader still connects to every node of its zone that holds one of its tails.
