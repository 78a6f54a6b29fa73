# Owner groups at the customer's load

Topic: ownership. Date: 2027-01-10. Result: A lost zone's logs serve after 1.3-1.6 s and a fresh JVM takes over in 0.3-0.5 s; the deploy's pause and the others' p99 are not shown to meet their targets.

[Later runs](standby-pacing.md) on tmpfs replace the VM's figures.

"VM" is an otherwise idle 32-core VM, with three runs. "Shared" is a 32-core machine with a load average of 35 to 200, data on tmpfs, and one run each. Its latencies are only indications.

## The load

The generator's processes do not communicate, so nothing routes a request to a log's new owner. Each log's arrivals are therefore a function of the seed and the sequence. A new owner continues at the log's end, with the original
scheduled times, as a router with idempotency keys would. That also makes the final state computable without the log. A lost acknowledged record would be written again identically, so the merge compares each owner's acknowledged end with its successor's start.

Members send themselves their signals. The same workload then works on several machines, and a log that nobody takes over counts as infinite instead of missing.

## Results

| Target | Shared, three members | VM, nine members |
|---|---|---|
| Zone and owners lost, 3 s | 1.64 s | 1.52, 1.31, 1.38 s |
| One owner killed, 2 s | 1.44 s | 6.5, 6.0, 5.7 s |
| A deploy's pause, p99 50 ms | 35 ms, at 4,000 records/s per member | 354, 569, 307 ms; p50 121, 74, 57 |
| p99 of the other logs, 15 ms | 19-84 ms in the worst 10 s; 8.8 ms in that deploy | 2.6-11 s in the worst 10 s |

**The VM's runs were overloaded, and that was my mistake.** Its six nodes shared one disk, which carries this rate with 3 s of retention, and I assumed that it would with 60 s. In every deploy, the p99 rose to seconds after 30 to 35 s of load, and
the other runs were already there before their first fault. The slowest stage was the disk, at 9 to 85 ms, and the backlog drained while a zone was paused, when the disk had a third less to write. That points to the disk, but no run on tmpfs confirms it.
The kill came when the backlog had returned. In the one run whose backlog had ended before the zone's loss, the p99 during the loss was 16.5 ms.

The deploy misses its target there even before the overload: the other logs' p99 per second was 9 to 81 ms. That run replaced a member every 4 s, which is faster than one can leave, with 18 JVMs and six nodes on one machine. Its members were still compiling, on 3 cores in all.
Separate machines have to settle the last three rows.

## Standbys against snapshots alone

Shared, three members with 400 logs and 12,000 records/s each, 60 s of records, and a paused zone.

| | Standbys | Snapshots alone |
|---|---|---|
| Until the last log serves | 1.64 s | 3.33 s |
| The others' p99, before and during the loss | 58, 74 ms | 21, 46 ms |
| CPU time per record, members and nodes | 46 and 46 µs | 38 and 44 µs |
| Live heap of two members with 800 states of 64 KiB, in a separate run | 150 MiB | 98 MiB |

The machine's load differed between the runs, so the second row decides nothing. Standbys stay the default: only they meet the 3 s, and the replay of the alternative grows with the state and has to cross a real network.

## Callback threads

Each record passes the callback executor three times: its request, its commit, and the standby's page. Shared, two members, 24,000 records/s:

| Executor | Cores of its threads | Members' µs per record |
|---|---|---|
| 64 threads on one queue, as before | 1.11 | 108 |
| A `ForkJoinPool` in FIFO mode | 1.88 | 128 |
| One thread, which one blocked callback would stop | 0.37 | 72 |
| One thread, and a further one whenever a task has waited 0.5 ms (chosen) | 0.42 | 82 |

I expected the `ForkJoinPool` to be the cheapest, and it was the most expensive.

## A move's pause

Shared, three members replaced by fresh JVMs. Each cell is the p50 and p99 in ms. The second run had a lower machine load, 37 against 58, so it overstates the gain.

| Step | 16 moves at a time | 4 at a time |
|---|---|---|
| The owner drains | 0.2, 5 | 0.1, 2 |
| Its report reaches the coordinator | 7.5, 29 | 4.7, 10 |
| The assignment reaches the successor | 8.4, 47 | 4.4, 11 |
| The open | 21, 82 | 8.4, 20 |
| All | 39, 121 | 18, 35 |

I had suspected the two steps through the coordinator, but the open was the largest. The floor of this design is about 15 ms: two appends with their pushes, and the open's round trips.
With four at a time, an owner whose callbacks block needed 2 s for every four logs, which a test caught. A release that has waited 200 ms therefore no longer counts.
Not built: sealing the metadata log before the release, which saves one round trip but fences the draining owner's reads. A deploy also moves each log about twice, because a leaving member prefers the standbys to its replacement.

## A fresh JVM

The manual has the [figures](../docs/develop/handover.md#a-fresh-process). By their medians, connecting at the build gains 0.38 s by itself, the warm-up a further 0.52 s, and the AOT cache 0.17 to 0.35 s.
The benchmark has no replay, and its 1.24 s without preparation equals the earlier measurement with one. A client connects at its build only if no call is waiting, because a short command would otherwise pay for handshakes that it never needs.

## Members that cannot read

An independent test gave one member a wrong MTU. Its heartbeats committed, so it stayed in the group, and the logs that it was given never served.

| Case | Rule |
|---|---|
| It does not receive the table | Heartbeats state its position in the assignment log. The coordinator evicts it after 10 s of committed updates without progress |
| It is the coordinator | It stops when it has not received its own heartbeats for as long |
| It cannot read a log or a snapshot | The takeover fails when no takeover of that member has received a page for 10 s |

Relying on the client's timeout for the last case took 47 s for three logs. I first blamed the other takeovers, and made one failure end them all, which changed nothing: a read's timeout starts in its turn, and the standbys' reads were ahead of it.
The price of these rules is that a takeover in an unavailable partition now moves between members, with a backoff of up to 30 s.

The same test found that a snapshot beyond the heap discarded the state on each member in turn, and that a limit for all logs stopped a snapshot log, which holds two snapshots during a save. The first now counts as a failed snapshot, and that limit excludes a group's own logs.

## The simulated group

`GroupScaleTest` with 1,000 members, for 200,000 and 1,000,000 logs: 4,665 and 4,681 bytes/s per idle member, a join moves 89% and 94% of an even share, and a failover takes 1.2 s.
