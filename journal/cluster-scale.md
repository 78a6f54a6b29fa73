Superseded in part by [cluster-tail-latency](cluster-tail-latency.md): it has the later runs and their diagnosis.

# Reaching the full load on separate machines

Goal: 1.2 million records/s on 36 nodes at a p99 of 7.5 ms. Result: the rate, but not the latency. Every row is one run on
virtual machines whose speed varied over minutes, so only large differences mean anything.

## The roofline

A node takes 100,000 records/s, about 105 MB/s. An append needs one round trip (2.3 ms), one synced write (0.4 ms) and half
a flush interval (1 ms): 3.7 ms. Bytes and fsyncs are far from their limits. Packets are not. A small C program sent the
same bytes with no disk or protocol, from three senders per machine to three servers each:

| Flush interval | p99 per sender, 9 servers, 4 cores | 9 servers, 8 cores | 36 servers, 8 cores |
|---|---|---|---|
| 0.5 ms | 3-25 ms; one machine 42-155 | | |
| 1 ms | 3-21 ms; one machine 16-57 | 3-20 ms | |
| 2 ms | 2-13 ms; one machine up to 866 | 3-14 ms | median 5.5, slowest tenth 13-24, slowest 5,000-7,000 |
| 3 or 4 ms | 2-10 ms; one machine 9-29 | 3-13 ms | median 5.3, slowest 5,400 |

So a cluster-wide p99 of 7.5 ms was below this network's floor, and 15 ms at it.

## Affinity against hash placement

27 writers, 9 nodes on 4 cores, 150,000 records/s. The second run also changed the collector from ZGC to G1.

| Placement | p50 | p99 | Records/s per node | Client CPU per record |
|---|---|---|---|---|
| Hash | 20.6 ms | 9,900 ms | 15,000-79,000, after the controller had moved partitions | 90 us |
| Affinity | 6.3 ms | 23 ms | 49,000-52,000 | 64 us |

Hash placement collapsed at half the per-node load. The comparison was not repeated at 12, 36 or 100 writers, and the cost
of affinity for takeovers and replay was not isolated.

## The cascade at 36 nodes

Nine nodes had carried 300,000 records/s at p50 5.9 and p99 16 ms. At four times the size, the first 15 s looked the same.
Then one node lagged, the controller moved its partitions, and the cluster never recovered.

| Change, each on top of the previous | p50 | Median machine's p99 | Shed | Nodes marked slow | Writes/s per node | Node cores |
|---|---|---|---|---|---|---|
| None; 99 writers on 33 machines | 20.6 ms | 5,000 ms | 582,000 | many | 8,600 | 1.19 |
| Without tailing readers (not kept) | 16.2 ms | 5,300 ms | 381,000 | many | 7,900 | 1.21 |
| 102 writers on 51 machines, huge pages, no ping after a commit notice | 17.0 ms | 550 ms | 467,000 | 30 | 9,900 | 1.17 |
| Repair yields to live appends; the grace period survives the predecessor's recovery | 18.9 ms | 480 ms | 249,000 | 35 | 9,800 | 1.22 |
| **Flushes two round trips apart (at most 2.5 ms), and up to 5 ms for many connections** | 9.5 ms | 22 ms | 36,000 | 1 | 7,400 | 0.85 |

Two wrong guesses. Tailing looked like the cause, because it adds a connection per reader, but the run without it collapsed
too. Then repair looked like the cause, because bulk reads appeared with the first move; throttling it removed that load
and not the cascade. The cause was that every node ran within a few percent of its packet limit, so the writers that left one
slow node pushed the next one over. A quarter fewer writes gave enough headroom for that run.

It is not enough for five minutes: the long run marked nodes slow 237 times. At 800,000 records/s, before any of these
changes, p50 was 6.8 ms, p99 40 ms, and the median machine's p99 about 20 ms.

## The node's event loop

A profile at 67,000 records/s was flat. Of the process's samples: system calls of the loop 18%, the journal's append 8.5%,
finding the replica 6%, reading its state 3%, checksums 2.4%, decoding 2%. Nearly all of the user time is cache misses.

| Change | Own gain |
|---|---|
| Positions inline in the replica's state | Decode to response on a stub store, 40,000 logs, median of a run: 1,410-1,780 ns before, 1,250-1,350 after |
| An index with the key inline in the replica | 1,250-1,330 ns: none in that test, whose hot logs stay cached. Kept because the lookup had been 23% of a real node's loop, and is now 8% |
| Repair status in constant time | Removed 3-4% of the samples, and a stall of about 1 ms per poll |
| G1 instead of ZGC, 9 nodes at 300,000/s | 7.9 against 9.7 us per record, p99 59 against 232 ms; pauses of 4-16 ms, about six in 45 s |

An end-to-end comparison of the first three together, at 800,000 records/s on one machine, showed nothing: both commits
were limited by the disk.

## The later diagnosis

The packet limit was only part of the cause. Sampling each machine showed two more.

**The hosts.** Some VMs lose 30 to 50% of their CPU time to other tenants, and which ones changes over minutes. Such a VM cannot
carry its share as bare TCP (`bench floor`: p50 1.9 to 3.2 s, against 3 ms on the others). A VM's tunnel is at 45% of a core
under the full load, so it is not saturated by itself.

**Writers that kept moving.** [writer-affinity.md](writer-affinity.md) has the cause and the fix. It doubled the packets, and it
may be what the table above calls a cascade; the number of rolls was not recorded in those runs. The controller's part is in
[controller.md](controller.md).

Of a node's 6,800 writes a second at the full load, about half acknowledge appends and most of the rest push records to the 34
reading processes of its zone. Truncation, once suspected, accounts for fewer than 700 by calculation, so batching it was not built.

With these fixes, the five-minute run marked no node slow instead of 237 times, shed 0.002% of its records instead of 0.9%, and had
a p99 of 34 ms instead of 10 s. It also used other machines, chosen by their steal time, so the code's share of that gain is unknown.

Single takeovers then queued behind a lost zone's replays for up to 20 s; [replay-admission.md](replay-admission.md) has the fix.
[cluster-tail-latency.md](cluster-tail-latency.md) continues with the later runs.
