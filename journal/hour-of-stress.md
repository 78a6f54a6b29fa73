# An independent stress run of 0.4

Topic: verification. Date: 2027-01-10. Result: No wrong answer, and at the documented sizing every stall of the clients ended with its cause. A ZooKeeper election and the placement at 76% did not.

The tester (a model) had written none of the product, and worked from the manual. The plan was an hour on six nodes. **The run lasted 50 minutes, and only the first 35 had two nodes per zone.**
The test suite then needed the machine, so three nodes were decommissioned, and the shortened schedule ended early.

## Set-up

Commit 7038eea6 ran as real processes, each in its own network namespace, with host names from a private DNS server.

| Part | Size |
|---|---|
| Nodes | Two per zone, with 768 MiB on tmpfs, 1 GiB of memory and a modelled disk of 125 MB/s; 64 partitions |
| ZooKeeper | Three servers of `puffin zookeeper start` |
| TLS | Everywhere except the admin endpoint. Certificates lasted 5 minutes, and were renewed 70 to 130 s before their expiry, 260 times. The ZooKeeper servers had long-lived ones after minute 27 |
| Ledger | Three open-loop processes with one I/O thread and 400 logs each, records of 2 KB, 60 s of retention, 60 tails and 15 takeovers per second. A fourth, lightly loaded process made 5 more |
| Neighbor | Another principal with 32 logs and records of 128 KiB |
| History | Two `verify record` processes throughout |

The [sizing rule](../docs/operate/sizing.md) fills two nodes per zone to 33%, which was 4,100 records/s. The phases at "75%" had 76 to 79% of live bytes, because the recorders' logs grew to 106 MB.
Ordinary load took 4 to 5 cores. The machine was shared, and had up to 443 runnable threads. A probe that slept for 10 ms was never more than 44 ms late, so the machine explains no stall below.

The ledger committed 17.7 million records and completed 56,000 takeovers, and no writer terminated. `verify check` found no violation in 789,488 committed, 118,172 rejected and 58,163 unknown appends,
12,875 takeovers and 985,405 deliveries to consumers. No node exited by itself. A ZooKeeper server exited three times at its start while DNS was down, as the manual says.

## Stalls

A stall is a wait of 1 s or more, or a refusal, in a ledger process.

| Condition, with two nodes per zone | Stall | Ended with its cause? |
|---|---|---|
| 33%: a rolling restart; a node down for 70 s | None | |
| 33%: all ZooKeeper servers paused for 45 s; two killed while a node restarts | None | |
| 33%: DNS silent for 100 s, with ZooKeeper's leader killed and all connections reset | None | |
| 33%: a zone restarts at new addresses; a running node changes its address | None, but see the first finding | |
| 33%: nodes of two zones restart with each other's addresses | 6.8 s | 5 s after they served again, which is within the JVM's documented DNS cache. Not traced |
| 33%: a neighbor that saturates the disks, during a zone's restart | None. `cluster health` took 97 s | |
| 33%: a neighbor under five reloads of its quota, with a node killed | None. The neighbor resumed within 3 s of a higher share or a truncation | |
| 33%: a neighbor without a quota fills the cluster | 31 s, 105,800 refusals | Yes, 4 s after its truncations began |
| Network limited to 160 Mbit/s per node; 80,000 records/s for 30 s | 21 s, at 17,800 records/s | Yes, with the backlog, after 11 s |
| All nodes on one core; 120,000 records/s for 30 s | 20 s, at 27,600 records/s | Yes, with the backlog, after 18 s |
| Disks limited to 20 MB/s; 72,000 records/s for 30 s | 33 s, at 6,100 records/s | Yes, with the backlog, after 25 s. See the third finding |
| 76%: ZooKeeper's leader paused, and then killed; a zone silent for 60 s, and its return | None | |
| 76%: a node down for 90 s | Three of up to 2.1 s, 5,624 refusals | **No.** See the second finding |
| 76%: a destroyed node is replaced | Two of 1.5 s, 4,713 refusals | Yes, but no refusal was expected |
| 78%: no node fault | Four of up to 2.1 s, 9,102 refusals | **They had no cause** |
| 79%: a rolling restart that continued although `cluster health` had failed | Up to 9.7 s | Only once I had reduced the retention |

During the three overloads, the lightly loaded process completed every takeover within 1.5 s. In the overloaded processes, opens took at most 2.1 s, but their first appends queued behind the backlog, and 143 waited over 10 s.

| Condition, with one node per zone | Stall | Ended with its cause? |
|---|---|---|
| About 75%: a zone's loss and return, a replaced disk, a rolling restart | None. Before these, my mistake filled the nodes to 86%, which refused 1,813 appends | Yes |
| A neighbor at its quota while a zone is lost | None | |
| A disk overload with a lost zone; a network overload with a paused node | 40 s and 38 s | Yes, with the backlog |
| All existing connections of all nodes are silently dropped | 1 s | Yes |
| Two nodes change their addresses while DNS answers NXDOMAIN | 22 s | 8 s after DNS, which is within the JVM's negative cache |
| Two zones paused for 25 s | 27 s | Yes, after 4 s |
| All servers killed | 21 s | Yes. Commits resumed 5 s after the nodes served, and the backlog took 3 s more |

## Findings

### ZooKeeper's election waits on dead connections

The servers' election connections are idle between elections, and have neither a keepalive nor a timeout. A server queues its votes on such a socket, and opens no other.

| Trigger | Result |
|---|---|
| A running follower, with `--listen-host 0.0.0.0`, gets a new address | It stayed in `looking` for 155 s, until a certificate's expiry happened to close the sockets. With long-lived certificates it stayed for 205 s, until I restarted it |
| The packets of the existing election connections are dropped, as after a firewall's idle timeout, and then the leader is killed | No leader for 94 s, until the third server had returned. A fresh cluster repeated that, with no leader for 276 s, again until that return |

New connections worked throughout, `cluster health` named the cause, and appends continued. But no failed node can be replaced meanwhile, and nothing shows the dead connections before the leader fails.
The wait presumably ends when TCP gives up, after about 15 minutes; I did not wait for that. Restarting one of the waiting servers ended the first case.

To reproduce it, list the connections on the election port with `ss`, drop exactly those port pairs with nftables, and kill the leader. It has since been [fixed](election-connections.md).

### Placement does not settle at 76 to 79% with three writer threads

Each thread writes to one node per zone, so three threads load two nodes in the ratio 2:1, and the busier node always fills. Live bytes swung between 63 and 87%, and both the writers and the controller kept moving.
In 146 s without a node fault, 1,200 logs moved 16,004 times, where the goal is less than once per log in ten minutes. A ZooKeeper follower was down then, and DNS failed for the last two of the four stalls.
Appends were refused whenever nodes of two zones were full at once. That also happened 70 and 87 s after a failed node had returned, and `cluster health` then failed for 120 s. After a zone's clean restart it failed for 150 s.

To reproduce it, run three such writers at 78% for four minutes. [The earlier measurements](placement-near-capacity.md) had six writers, which divide evenly. I could not run that control, so the uneven division is my explanation and not a proven cause.
Nodes of 768 MiB also have larger reserves, relative to their size, than real ones. At 33%, nothing was refused without a neighbor that filled the cluster.

### A disk overload replaced healthy nodes

All disks had the same limit. The controller nevertheless marked the two nodes of one zone as slow in turn, five times in 52 s, for example because "fsync takes 61.6 ms" beside a median of 7.1 ms.
It emptied the marked node four times, so one node had all 64 partitions. The goodput of 6,100 records/s was no more than a cluster with one node per zone reached under the same limit, about 7,000.
The manual says that no node is replaced for being busy. This is one observation, which began just after a phase at 76%, with uneven placement. The overloads of the network and the CPU marked no node as slow.

### A minor one

The connections between ZooKeeper servers are closed at the old certificate's expiry, even after a timely renewal. That caused three elections of half a second each. No client noticed them.

## Not tested

- A full hour, and the last 15 minutes with two nodes per zone: there, an overload during a zone loss, a second node's loss during a zone loss, and the replacement of a running node under load.
- Six or more writer threads at 75%, five or seven zones, and real disks, delays between zones or nodes of realistic size.
- Each overload's true capacity, so no figure here checks the goal of 90% goodput. The offered rates were at least four times the goodput.
- Owner groups, the gateway and backups. Consumers ran only in the recorders, whose waits I did not measure.
- The history check did not get the times without a majority, so it did not check P5.
