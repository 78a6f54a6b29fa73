# A full cluster stayed full after a truncation

**Partly open.** In one of two runs of the final code, a zone moved nine partitions just after the truncation, overfilled their receiver and kept moving them. A fix needs each partition's size in the nodes' reports.

2027-01-09

**Found by** an independent tester (a model), membership part. Six nodes were filled evenly, and 30% of every log was truncated. In each zone, one node had all 32 partitions and the other none, and both stayed `FULL`.

**Cause.** The [replacement of full voters](full-voters.md) gave all partitions of a full node to any node that still accepted records. That node was almost full itself, so repair used whatever a truncation freed,
and the former member never released its copy. Release 0.3.0 had a milder form: a node below 75% received all partitions of a full one, whatever their size.

**Fix.** A full node's partition moves only if the receiver stays below 75% with it, or below 85% if the partition has no quorum otherwise. `ZonePlan` adds the estimated size of the receiver's partitions that another node
of the zone has yet to release, so later rounds and a new controller count the moves that are still being copied.

**Tests:** in `PartitionPlannerTest`, `movesNothingInClusterThatFillsEvenly` and `movesOnlyPartitionsOfFullNodeThatFitOnSubstitute`.

**Cost and limits.** Nodes report only their total size, so the estimate treats a node's partitions as equal, and counts a partition twice until it is released. One very large partition can still fill its receiver.
A zone that is already overcommitted has no new way back: it needs a deeper truncation or a further node. While a node is full, the controller plans again whenever a node's size changes.

**Rejected:** requiring only that the receiver is below 75% before the move. It would still receive a whole node's records.
Counting every node as having at least an even share of partitions: the tester's script then failed, probably because a writer with affinity fills few partitions, which that estimate makes too small.
Instead, an empty node takes one partition of any size, so that a node that stays full can give up its last ones.

**Still open.** An independent tester (a model), final history check, filled three zones of two 256 MiB nodes with one log and truncated 30%. In three of six runs the controller then moved most partitions of the full nodes to
the others, all six became full, and appends still failed after a minute. From reading, the cause is the equal-size estimate above. It was not compared with 0.3.0, and the project has no test for it yet.
