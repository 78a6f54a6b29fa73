# Health did not pass under load

2027-01-09

**Found by** an independent tester (a model), final history check. With five zones, `cluster health --wait` reported `NOT_SYNCHRONIZED` for 155 s after the last fault, and passed once the clients had stopped.

**Cause.** Whenever a delivery of states showed that a voter lacked a record, its comparison counted as behind for 12 rounds, and then until every busy bucket had been delivered again: 3 to 8 s.
A takeover can leave a last record on a mere quorum, so this is routine, and health needs all 640 comparisons of that cluster at once. An instrumented rerun with the same load needed 40 s. It showed such
a miss of one to four records about every 6 s, each in a different comparison, and two brief silences of a node.

**Fix.** After a single miss, the voter is behind until the delivered buckets are equal, or are delivered again without a missing record. Its own report counts the records until it has copied them.
A second miss within 12 rounds requires the former wait, so a writer that does not reach a zone still fails the check. So does a silent voter, as before.

**Tests:** `RepairScenarioTest.occasionalMissedRecordsDoNotKeepVotersUnsynchronized`; `voterThatKeepsMissingRecordsIsNeverSynchronized` guards the other side.

**Cost.** A writer that cannot reach a zone, and appends to a partition less often than every 3 s, failed the check only while its records were being repaired; it now [declares the link](writer-lacks-zone.md). Tombstones still wait for the delivery of every earlier change.
A cluster in which some node is silent for 0.4 s every few seconds still does not pass.

## A second report

Another independent tester (a model) saw `NOT_SYNCHRONIZED` for 127 s with five zones, and 40 operations that timed out or stayed pending after the last fault. One record in twenty had up to 2 MiB, and the run had no control.
**Both are effects of an overload, and end with it.** Nothing was changed. The reruns shared 32 cores with other work, at a load average of 90 to 125, and each was run once:

| Run | Capacity | Operations that timed out or stayed pending | Health after the last fault | After the clients' exit and the audit |
|---|---|---|---|---|
| The same options | 384 MiB | 71 | Fails for 150 s: all nodes are full | Passes in 2 s |
| Hardly any large records | 384 MiB | 0 | Passes in 5 s | Passes in 2 s |
| Large records, 100 s of faults | 1,200 MiB | 0 | Fails for 150 s: `RECORDS_MISSING`, `NOT_SYNCHRONIZED` | Passes in 2 s |

- **The operations waited for space.** All five nodes of the tester's run were full, and its audit read 297 MB of retained records. Of the 40, 34 were waits for the commits of eight writers. Each of those had received
  `StorageFullException`, and kept committing as truncations freed space. The other six exceeded a timeout of 5 s. The checker knows no full cluster.
- **The voters did lack records.** The tester's 127 s were within the period of client faults, but a run without any fault fails the check too. In 32 s of it, a node was sent 1.2 GB, and each node had to copy 7 to 29 MB from its peers, in
  bursts every few seconds. A node's partitions also became unsynchronized all at once, as they do when a peer is silent for 0.4 s. Health decides whether the next zone may be stopped, so it should fail then.
