# Capacity and overload

| Entry | Date | Result | Status |
|---|---|---|---|
| [recovery-at-replica-limit](../recovery-at-replica-limit.md) | 2027-01-09 | Recovered segments use the spare heap, and an entry commits a refused truncation | Holds; open beyond that heap |
| [recovered-segments-exhaust-the-heap](../recovered-segments-exhaust-the-heap.md) | 2027-01-09 | Recovered segments use at most 3/2 of the limit on small heaps too | Holds; opens can still wait |
| [refusals-overload-a-full-node](../refusals-overload-a-full-node.md) | 2027-01-09 | A node logs a refusal once per generation, and keeps no frame that it has refused as full | Holds |
| [relays-beyond-capacity](../relays-beyond-capacity.md) | 2027-01-09 | A full node stores a relayed tail only for a reader, and does not let its writer continue | Superseded in part |
| [reader-relays-exceed-capacity](../reader-relays-exceed-capacity.md) | 2027-01-09 | A writer waits until a quorum has space, and a full node bounds the relays for a writer that does not | Holds |
| [reader-relays-exceed-replica-limit](../reader-relays-exceed-replica-limit.md) | 2027-01-09 | A relay for a reader adds segments only up to 1/16 above a node's thresholds | Holds, except in a zone outage |
| [query-waits-at-relay-limit](../query-waits-at-relay-limit.md) | 2027-01-09 | A relay passes the replica limit in a zone outage, and the bound on bytes once a current writer is blocked | Holds; open if only the reader is partitioned |
| [uncommitted-records-in-limit](../uncommitted-records-in-limit.md) | 2027-01-09 | Another zone's uncommitted records do not count toward a log's limit | Holds |
| [capacity-wait-order](../capacity-wait-order.md) | 2027-01-09 | A large wait for capacity delays no smaller one | Holds |
| [full-logs-block-moves](../full-logs-block-moves.md) | 2027-01-09 | Full logs do not block other moves | Holds |
| [raised-capacity-descriptors](../raised-capacity-descriptors.md) | 2027-01-09 | Descriptors are counted at the formatted file size | Holds |
| [backlog-exceeds-reserve](../backlog-exceeds-reserve.md) | 2027-01-09 | The reserve holds the appends that a node has accepted | Holds |
| [full-voters](../full-voters.md) | 2027-01-09 | A full voter is replaced if its partition has no quorum for appends | Holds |
| [lag-near-capacity](../lag-near-capacity.md) | 2027-01-09 | Other nodes' lag raises the limit, which ends the cascade | Holds |
| [drain-without-space](../drain-without-space.md) | 2027-01-09 | A drain names the nodes on which no remaining partition fits | Holds |
| [rebalance-without-space](../rebalance-without-space.md) | 2027-01-09 | A rebalance ends and names the nodes without space | Holds |
| [small-node-blocks-rebalance](../small-node-blocks-rebalance.md) | 2027-01-09 | Balancing skips a node on which no partition fits | Holds |
| [small-nodes-block-drain](../small-nodes-block-drain.md) | 2027-01-10 | The share limit of a drain excludes nodes without space | Holds |
| [partitions-stay-on-full-substitutes](../partitions-stay-on-full-substitutes.md) | 2027-01-10 | A full node returns uncopied partitions regardless of the eviction and share limits | Holds |
| [overloaded-substitutions](../overloaded-substitutions.md) | 2027-01-09 | In a small simulation, substitutions under overload do not outlast it | Holds |
| [full-clusters](../full-clusters.md) | 2027-01-09 | Partitions move by their measured sizes | Holds |
| [full-voter-keeps-tombstones](../full-voter-keeps-tombstones.md) | 2027-01-09 | Tombstones do not wait for replicas that exceed a voter's heap | Holds |
| [placement-near-capacity](../placement-near-capacity.md) | 2027-01-10 | Writers neither create nor keep a load that would fill a node, and repair leaves the last sixteenth to appends | Holds |
| [transient-delays](../transient-delays.md) | 2027-01-10 | A delay must last, or be large, before a writer moves. A clean restart moves nothing, and placement settles at 75% occupancy | Holds |
| [admission-policy](../admission-policy.md) | 2027-01-10 | One class decides what a node stores. Repair stops before the node is full, and snapshots may use the reserve | Holds |
| [even-overload](../even-overload.md) | 2027-01-10 | The collapse under CPU overload was starved compaction. It now has priority, and appends wait for it. A busy disk is no longer taken for a faulty one | Holds |
| [fair-flows](../fair-flows.md) | 2027-01-10 | Beside a principal without a backlog, a heavy one keeps only a millisecond or one frame in the journal | Holds |
| [quotas](../quotas.md) | 2027-01-10 | Each node limits a prefix's space, logs and rate by itself, and refuses like a full node | Holds |
| [full-substitutes](../full-substitutes.md) | 2027-01-10 | It stays so. A zone that lacks the space cannot store every record, and the full substitute already admits as much as its space permits | Holds |
| [leaking-flow-window](../leaking-flow-window.md) | 2027-01-10 | Beside a principal without a backlog, a group commit holds one bulk frame of at most 128 KiB, instead of two frames and at times several MiB | Holds |
| [quorum-heap](../quorum-heap.md) | 2027-01-10 | Voters announce their heap usage and refuse what no quorum has heap for, and tombstones expire six times as fast while they block a node | Holds |
| [recovery-from-cpu-overload](../recovery-from-cpu-overload.md) | 2027-01-10 | The takeovers of 6 to 11 s return only when other processes take the nodes' cores. The backlog needs 20 to 39 s to drain, where 20 s is the floor. Nothing was changed | Holds |
| [starved-nodes](../starved-nodes.md) | 2027-01-10 | Nodes report their queue delay to writers again. With a zone down, the simulated p99 falls from 146-256 ms to 7 ms. A writer that is starved itself no longer blames a node | Holds |
| [busy-disks](../busy-disks.md) | 2027-01-10 | The saturation probe now counts and pauses a node's background writes. In one run on real processes, two nodes were marked as slow before, and none afterwards | Holds |
| [crowded-writers](../crowded-writers.md) | 2027-01-10 | KI-380 and KI-381 are reproduced in the simulator and stay open. Writers avoid a node for up to 60 s after leaving it, and the controller's verdict can precede the saturation probe | Holds |
| [uneven-writers](../uneven-writers.md) | 2027-01-10 | KI-335 stays open, and now has a test. An attempt to move logs sooner reduced the refusals, but did not remove them on real processes, and was reverted | Holds |
| [barrier-blocked-full-voter](../barrier-blocked-full-voter.md) | 2027-01-10 | A barrier waits for space, so the full voter still answers the paused node's join | Holds |
| [crowded-returning-node](../crowded-returning-node.md) | 2027-01-10 | A move that replaces a failed voter checks no load. KI-471 is open | Holds |
| [former-members-keep-truncated-records](../former-members-keep-truncated-records.md) | 2027-01-10 | Nothing trims their open segments while a zone is vacant. KI-474 is open | Holds |
| [frame-reservations](../frame-reservations.md) | 2027-01-10 | A frame that spans reads waits for its memory in order, in one of two queues, and its connection is not read meanwhile | Holds |
| [join-filled-volume](../join-filled-volume.md) | 2027-01-10 | Joins and barriers ask `AdmissionPolicy` before they store a tail | Holds |
| [joins-on-full-volumes](../joins-on-full-volumes.md) | 2027-01-10 | A join or barrier copies a tail only if it fits, and otherwise waits; omitting the tail lost records and was removed | Holds |
| [large-records-from-many-clients](../large-records-from-many-clients.md) | 2027-01-10 | Fixed. A node reserves a frame at its start, and the frame can then finish | Holds |
| [long-log-names-exhaust-heap](../long-log-names-exhaust-heap.md) | 2027-01-10 | A log's replicas and subscriptions share one name. The replica limit still does not count that copy (KI-465) | Holds |
| [omitted-tail-lost](../omitted-tail-lost.md) | 2027-01-10 | A join never omits a tail, so R18 is that of 0.4.0 again, and two full zones can wait for space (KI-460) | Holds |
| [quotas-count-no-segments](../quotas-count-no-segments.md) | 2027-01-10 | No quota counts segments. KI-479 is open | Holds |
| [saturated-voter](../saturated-voter.md) | 2027-01-10 | Three rules of the placement each block the move. KI-470 is open | Holds |
| [snapshots-escape-quotas](../snapshots-escape-quotas.md) | 2027-01-10 | A quota matches only the start of a name. KI-481 is open | Holds |
| [moves-between-pausing-nodes](../moves-between-pausing-nodes.md) | 2027-01-10 | Open as KI-494; release 0.4.0 has it too, and its test had passed on one seed | Holds |
| [slow-senders-block-large-appends](../slow-senders-block-large-appends.md) | 2027-01-10 | Open as KI-467, a regression of the frame reservations, which stay | Holds |
| [takeover-on-small-full-volume](../takeover-on-small-full-volume.md) | 2027-01-10 | A node whose volume reduces its capacity becomes full early enough for one maximal tail | Holds |
| [measured-placement](../measured-placement.md) | 2027-01-10 | Writers leave a saturated voter at any loop utilization. KI-470, KI-471 and KI-494 are fixed, KI-380 lasts 4 s instead of 60, and KI-335 is unchanged. Its regressions, KI-540 and KI-541, [were fixed later](placement-limits.md) | Holds |
| [overload-verdicts-and-goodput](../overload-verdicts-and-goodput.md) | 2027-01-11 | Four causes of KI-570 are fixed; it remains for processors 100 times slower than a core. At four times the capacity, the goodput is 96% or more, except in one run of three with a CPU limit (80%) | Holds |
| [placement-limits](../placement-limits.md) | 2027-01-11 | KI-540 and KI-541 are fixed, and the loosened fault tests are strict again. Writers avoid a node that looks idle only because its writers have left. KI-542 is open | Holds |
