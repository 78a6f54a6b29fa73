# A second independent stress run of 0.4

Topic: verification. Date: 2027-01-10. Result: No wrong answer in 67 minutes, and the clients' stalls ended with their causes or backlogs. A disk overload can still replace a healthy node, and can halve the goodput.

The tester (a model) had written none of the product. It chose the faults from ordinary production, and preferred those that [the first run](hour-of-stress.md) had left out. The load ran for 67 minutes without an interruption.

## Set-up

Commit 046d6584 ran as real processes, with each server in its own network namespace. The ZooKeeper servers were rolled to 8b86c4a1 in minute 18, and all servers to 91a32da2 in minute 60. The clients stayed on 046d6584.

| Part | Size |
|---|---|
| Nodes | Two per zone, and a third during a replacement. Each had 1 GiB on tmpfs, 2 GiB of memory and a modelled disk of 125 MB/s; 64 partitions |
| ZooKeeper | Three servers of `puffin zookeeper start` |
| TLS | Everywhere except the admin endpoint. The certificates of nodes and clients lasted 7 minutes, and were renewed every 5 |
| Ledger | Three open-loop processes with two I/O threads and 300 unevenly loaded logs each. Together they had 5,400 records/s of 1,000 B, 60 tails and 9 takeovers per second. Retention was 30 s, and 2 s during overloads |
| Beside it | A lightly loaded process with 3 takeovers per second and a consumer of 300 logs; an owner group of three members and 60 logs |
| History | Two `verify record` processes throughout |

The ledger and the recorders retained about 200 MB per zone, which is within the [sizing rule](../docs/operate/sizing.md) of a third of a node. No node became full.
**The nodes had less than the documented 8 GiB of memory and the few GiB for journal files**, and no cores of their own.

The machine was shared, and had up to 282 runnable threads on 32 cores. A probe that slept for 10 ms was never more than 47 ms late, but that does not show a lack of CPU time.
A second probe, from minute 22 on, needed a median of 47 ms and up to 426 ms for 30 ms of computation. The nodes' `off_cpu` stall metric showed the same periods.

The ledger committed 24.7 million records and completed 37,000 takeovers. Its own checks of sequences and payload headers, in acknowledgements, tails and 8.2 million deliveries to the consumer, found nothing. No writer terminated except by a takeover, and no server exited by itself.
`verify check` found no violation in 1,129,012 committed, 164,172 rejected and 44,086 unknown appends, 11,126 takeovers and 1,285,234 deliveries to consumers. It received the four periods without a majority, so it also checked P5.

**A mistake of mine kept zone c down from minute 43 to minute 53.** I decommissioned a node during that zone's loss, the command waited for the zone as the manual says, and my script gave up before it restarted the zone.
The next two zone faults thus became losses of the majority. I repeated them at the end.

## Stalls

A stall is a wait of 1 s or more, or a refusal, in a ledger process. Each row is one run unless it says otherwise.

| Condition | Stall | Ended with its cause? |
|---|---|---|
| A rolling restart with the group's members; a rolling upgrade; a node that crashes five times | None | |
| A running node is replaced; a destroyed one is replaced; a zone returns with empty disks | None | |
| A zone is killed and 300 logs are taken over, and then a node of another zone is killed | None. The group's logs of that zone paused for about 1 s | |
| A node is drained while another zone is down | One of 1.1 s, on the overloaded machine | Yes |
| A zone is silent, and a node of another zone loses its disk | One open of 1.0 s | Yes |
| A zone is down, and a node of another zone is paused, or shares its core with four busy loops | None, but both times the writers were on the other node of that zone, so this shows little | |
| Zones are silent in turn, for 6 s of every 10; zone a drops the packets of zone b while a node of zone c is killed; two nodes lose 10% of their packets | None | |
| ZooKeeper is paused for 60 s while a node restarts; it lacks a quorum for 50 s while a node is paused | None | |
| The certificate authority is replaced; 15 renewals of all certificates | None | |
| A neighbor reaches its quota, and then a node and another zone are killed | None | |
| All connections of all servers are silently dropped (two runs, and one with a zone down) | 3.7, 2.9 and 6.4 s | Yes |
| The ledger's certificate expires for 31 s, with a zone down | 36 s | Yes. Commits resumed 4 s after the renewal |
| A ledger process, a group member and a recorder are paused for 20 s | That process only | Yes |
| No majority for 40 s, by a partition | 41 s | Yes, after 2 s |
| No majority, because a second zone is stopped (two runs); all servers are killed | Up to 72 s | Yes. Commits resumed 11, 8 and 22 s after the processes were started. In the last case the last node served after 17 s |
| A zone is down, and one node's disk takes 400 ms per write (two runs) | Appends 6.6 and 12 s; takeovers 2 to 5.5 s throughout | Yes. [By its rules](../docs/internals/membership.md#limits-on-substitution), the controller does not replace that node during a zone's loss |
| A zone is down, and the clients cannot reach one other node (two runs) | 41 and 61 s, for about half of the logs | Yes. See the second finding |
| A zone returns (three of many returns) | 1.2, 3.0 and 7.3 s | These came after the return. In the two longer ones the nodes' loops were off the CPU for 60 to 95% of the time, so I attribute them to the machine |
| A neighbor offers 65 MB/s to disks of 30 MB/s, and a zone restarts meanwhile | Four of 1.3 to 3.5 s | The last one ended 3 s after the neighbor's backlog. They were not traced, and CPU time was not short during the first two |
| The same neighbor, with a zone down | 3.8 s. Once the second zone had returned, the ledger's backlog took 22 s to drain | Yes, 4 s after the neighbor's backlog |

| Overload | Offered, records/s | Goodput, records/s | Latency was normal after | Marked as slow |
|---|---|---|---|---|
| Network of 80 Mbit/s per node, a zone down | 60,000 | 15,600 | 14 s | 0 |
| All nodes on two cores | 120,000 | 48,400 | 4 s | 0 |
| All nodes on one core, of which other processes took more than half, a zone down | 90,000 | 3,000 | 3 s, with the limit lifted | 0 |
| Disks of 9 MB/s, a zone down | 45,000 | 12,600 | 3 s, with the limit lifted | 2 |
| Disks of 9 MB/s | 70,000 | 8,300 | 12 s | 5 |
| The same, with the limit 40 s earlier and all load on one node per zone | 70,000 | 7,400 | 18 s | 9 |
| Disks of 15 MB/s | 100,000 | 14,800 | 9 s | 4 |
| Disks of 9 MB/s, on 91a32da2 | 70,000 | 11,900 | 19 s | 0 |
| Disks of 15 MB/s, on 91a32da2 | 100,000 | 11,400 | 12 s | 1 |

The lightly loaded process completed every takeover within 2.4 s, except on the single core, where one took 10 s. Truncations timed out there too.

## Findings

### A ZooKeeper server rejoined 45 s after a partition had ended

After a silent partition of 65 s, the isolated server stayed in `looking` for another 45 s, and `cluster health` failed as long. That happened in both runs. It is the wait on dead election connections that the first run found, but it needs no firewall.
With the fix in 8b86c4a1, health passed 7.6 s after such a partition. With dropped election connections and a killed leader, the old build had no leader after 30 s, and the new one had one after 2.6 s.

### A log stays on a node that only its writer cannot reach

Kill a zone, and then drop the packets between the clients and one other node. Its peers still reach it, so it is not replaced. About half of the logs then wait until the link returns, although their zone has another node.
Opens take 5 ms meanwhile, through a forwarder, and reopening all logs of a process ended its stall. Without the zone's loss, nothing stalled. This is now [KI-371](../docs/known-issues.md).

### A disk overload replaces healthy nodes

The first run had seen this once. Here the controller marked nodes as slow in all four disk overloads of 046d6584, although all disks had the same limit. With all zones up, it moved all partitions off them, and the copies saturated the substitutes.
In one run that began before the overload: one node per zone had the whole normal load, at two thirds of its disk's rate, and goodput fell from 5,400 to 1,300 records/s. Such a disk has less room for repair than the sizing example asks for.
That run also moved 64 partitions off a busy node because "a read of its disk has stalled".

[A fix](busy-disks.md) was made during the run. It reduced the marks, but one remained, for "fsync takes 96.4 ms" beside a median of 8.8 ms, and that node lost all its partitions.

### Under a disk overload, the writers crowd onto one node per zone

In the last run at 15 MB/s, all writer threads were on the same three nodes for 35 s, while the other three wrote less than 2 MB/s. CPU time was not short. Goodput was less than half of the 24,400 records/s that the same disks had reached in the best 5 s of the earlier run.
It began at about the time of the mark above, but the same pattern lasted 5 to 10 s in the run at 9 MB/s that had no mark. The cause was not traced. The goal of 90% goodput is thus missed when disks bind, and the manual's statement that the cluster keeps its throughput did not hold.

To reproduce either finding, limit six disks to 15 MB/s, and let six writer threads offer 100,000 records/s for 40 s, with a retention of 2 s.

## Not tested

- Nodes of the documented memory size, real disks, five or seven zones, and nearly full nodes.
- Delays between zones, because the kernel had no `netem`. Host names, DNS and changes of address, which the first run covered.
- The gateway, backups and consumer groups. Clients of a later commit than 046d6584.
- The true capacity under the limits on CPU and network, so those rows do not check the goal of 90%.
- The history check did not get the periods without a fault, so it did not check for timeouts in them.
