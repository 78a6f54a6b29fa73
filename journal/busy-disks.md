# Compaction and repair made healthy disks look faulty

Topic: capacity. Date: 2027-01-10. Result: The saturation probe now counts and pauses a node's background writes. In one run on real processes, two nodes were marked as slow before, and none afterwards.

## Problem

In [a stress run](hour-of-stress.md), all disks were limited to 20 MB/s, and the controller replaced two healthy nodes in turn, because "fsync takes 61.6 ms" beside a median of 7.1 ms.

Compaction writes 1 MiB at a time, which takes 52 ms at that rate, and a group commit waits behind it. The [saturation probe](even-overload.md) exists to tell such a disk from a faulty one, but it knew only about appends:

- It started after a series of slow commits of at least 64 KiB. A small commit behind a large write ended the series, and so did a fast one between two such writes.
- Its empty commit waited behind compaction too, or contained up to 512 KiB of repaired records.

The substitute then repaired and compacted, and was marked in its turn. Neither an overload nor uneven placement is necessary: a light load and compaction on three of six nodes suffice.
The first guess, an overload alone, marked no node in six simulated runs with three writers, because all nodes then compacted at about the same time.

## Options

| Option | Assessment |
|---|---|
| Excuse a node unless a faster peer writes as much | Not built. A healthy disk that compacts at 20 MB/s and a faulty one beside a peer at 18 MB/s give the same reports |
| Excuse a node while it compacts or repairs | Not built. A repair can take hours, and would hide a faulty disk for as long |
| **Pause compaction and repair for the probe** | Only a healthy disk finishes the empty commit quickly, whatever else it was writing |

A commit's size is now all that the disk has written since the previous one. A much smaller commit does not end the series, unless such commits take half of the time.
The pause lasts for at most 1 s, because the journal may need the space that compaction frees. A disk whose commits take less than 5 ms is never probed.

That left one false verdict in two simulated repairs. A saturated disk must write half as fast as any node, but the reported rate is a moving average, and was still 4.5 of 10 MB/s when the latency counted as severe.
That comparison now waits for 1.5 s of slow commits. A disk that has lost most of its bandwidth can therefore be replaced about a second later than before.

## Result

| `BusyDiskScenarioTest` | Nodes marked before, two seeds | Afterwards, twelve seeds |
|---|---|---|
| Compaction under overload | 3 and 1 | 0 |
| Compaction under a light load | 3 and 2 | 0 |
| Repair at 10 MB/s, during which the other nodes also compact | 2 and 3 | 0 |
| A disk with 50 ms per write that compacts, or is being repaired | Detected | Detected |

Six real nodes of 256 MiB, with modelled disks of 20 MB/s, received 20,000 records/s for 60 s from three processes. Each of 600 logs was truncated every 16 s. Each row is one run on an overloaded machine.

| Version | Marked as slow | Marked as full | p99 |
|---|---|---|---|
| Before | 2, one of them at 61.6 ms | 2 | 4.3 s |
| Afterwards | 0 | 0 | 0.6 s |

## Open

- The probe now also runs on a disk of up to about 200 MB/s that compacts without a break, at most twice a second. Its effect on the p99 there was not measured.
- A busy disk can also be reported for a stalled read, which a later stress run saw once. That was not examined.
- The node that [its peers reported as down](open-leads-0.4.md) at twelve times the capacity is another mechanism, and was not examined.
