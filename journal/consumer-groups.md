# Consumer groups

Topic: consumers. Date: 2027-01-10. Result: An owner group assigns 64 hash slots to one consumer per process, and no cursor needs fencing.

## Problem

One process cannot read the 1.2 GB/s of a large cluster, and two instances of a consumer each read everything. A backup needs both a division and a takeover.

## Options

Only the chosen options were built. The figures of the others are arithmetic for 1,024 partitions.

| Question | Option | Assessment |
|---|---|---|
| The unit | One registration per longer prefix | What users had to do. It needs suitable names, and has no takeover |
| | One client consumer per slot | An open asks every partition twice, so taking 64 slots would cost 400,000 requests, and each would have its own 64 MiB buffer |
| | **One consumer with a changing set of slots** | An assignment only lists the slot's partitions |
| The hash | Independent of the partitions | Every instance would watch all 1,024 partitions |
| | The partition itself | Differs between clusters, and a backup's reader has no cluster |
| | **The same hash, modulo 64** | A slot has 16 partitions, so the group as a whole watches each once |
| The slot count | A setting | Instances that disagree would both read each log. It would need a stored value and a way to change it |
| | **Always 64** | 64 instances at 200 MB/s cover ten times today's largest load |
| Stale commits | Fence cursors with the token | A new stored field, and no gain: see below |
| | **No fencing** | A paused instance can cause duplicates, as a crash does |
| Gains and losses | Callbacks | Need a second thread or a rule for their order with pages |
| | **Events in the polled stream** | Ordered by construction. The next poll confirms a revocation |
| A stuck application | Report each slot as failed | A lone instance would get them back and fail them for ever |
| | **Stop the membership until the next poll** | The others see a crash |

## Why no move skips a record

An assignment starts each log at a cursor or at its first stored record, and delivers consecutive records. By induction, everything below a committed page has been processed by some instance, whichever instance commits and whenever.
The one danger is state that outlives an assignment: the application may have discarded delivered pages when it lost the slot. An assignment therefore inherits nothing, and a cancelled tail adds no page, which a lock decides.

## Checks

`RandomConsumerGroupTest` runs 12 overlapping faults per seed beside creations, truncations, reopens and deletions, and checks every record against the processed end of its log. 180 further seeds passed.
Letting a regained slot continue at its earlier delivered position fails 1 of the 12 default seeds, and 2 scripted runs. In the simulator, the logs of a killed instance, the coordinator included,
are delivered again within 3 s. That was not timed on real processes or with thousands of logs; `ConsumerReadIT` checks only completeness there.

## Cursor requests

With slots, and before, a flush sent one request to three voters of every partition: 2.7 requests per record for slow logs. A delay of 3 ms per partition lowered that to 0.82 in the simulator with 96 nodes.
From feature level 6 on, the requests for one node also share a message, so a commit over 32 partitions on three nodes takes 3 requests. Each part has its own answer, because a refused first cursor must not delay stored ones.
The CPU time that this saves was not measured.
