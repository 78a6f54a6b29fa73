# The rolling upgrade, and the last full stop

2027-01-08

## Rolling upgrade

Six nodes with TLS on one machine went from the last build without timestamps to the first with them, back, and forward again, one node at a time. The level was then
raised. A load generator of each build ran 5,000 records/s with takeovers and tails, the old one during the first 170 s and the new one from the first rollback to the end. History recorders of both builds ran as well.

| Check | Result |
|---|---|
| Load generators | 1.86 million records, no failed append, and a worst latency of 131 ms |
| History | 830,547 commits and no violation. The recorders fence each other, so they have rejected appends by design |
| `raise-level` with old nodes, and with only an old client | Refused both times |
| The old build on a directory of level 4 | Did not start, and every file kept its checksum |

`RollingUpgradeIT` repeats the sequence in about two minutes. Its old release is the current build with a `Release` class of level 3, so it cannot show that
an older decoder reads what a newer build writes at level 3. The simulator has the same limit; its oracle checks that nothing of level 4 is written before the raise.

**A fault that the second level exposed.** A node compared the level only after it had replayed its journal, and a replay takes an entry of an unknown type for
a gap. It now first reads the level in its own copy of the cluster state. That also holds when ZooKeeper has been restored to a time before the raise.

## The full stop from 0.2.0

The target was at most 10 s without appends for 40,000 logs. **It is missed.** One 8-core VM ran three nodes, three ZooKeeper servers and one application
with five records of 1 KB in each log. The time runs from the old client's last acknowledgement to the new client's acknowledgement in the last log.

| Procedure | First log, s | Last log, s |
|---|---|---|
| Restart ZooKeeper too, wait for health, then start the application | 12.9, 14.0, 16.2 | 18.6, 20.3, 22.2 |
| Leave ZooKeeper running, and start the application with the nodes | 9.0, 9.4, 14.2 | 13.4, 14.3, 22.6 |

The changelog now has the second procedure, and `node check` finds a refused configuration or mount beforehand. Other runs of the second procedure, most with tracing or on a busier host, took 15-20 s.
Its parts are 0.6 s for the stop, 3 s until the nodes serve, 5 s for the joins and 4-5 s for the opens of one cold client. The two or four partitions with all the segments are joined last, because
each of their pages waits behind the small joins.

| Experiment, on the traced build | Last log, s | Conclusion |
|---|---|---|
| None | 16.6-19.6 | |
| No ordinary join while a join restores a quorum | 13.8-18.4 | Looked like a gain, but a version with a guard for silent sources took 13.6, 13.8 and 15.6 beside the untraced build's 13.4, 14.3 and 22.6. The noise is too large to decide, and it delays third voters. Not adopted |
| Pages of 8,192 replicas | 13.9-18.2 | Within the noise |
| The large partitions first; 1,024 joins at once; no warm-up | 14.9-18.2 | No gain |
| Nodes with only the C1 compiler | 11.4, 12.4 | The largest part is cold code: seven JVMs compile on 8 cores. Not a setting for a running node |

The VM's speed varied with its host's load, so the procedures' ranges overlap. A deployment with a machine per node and many writers has less work per process. It was not measured.
