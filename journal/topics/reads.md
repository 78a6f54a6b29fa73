# Reads and repair

| Entry | Date | Result | Status |
|---|---|---|---|
| [replay](../replay.md) | 2027-01-06 | A cold replay of scattered records is bound by the disk's requests, and delays live writes | Superseded by [sorted-runs](../sorted-runs.md) and [read-scheduling](../read-scheduling.md) |
| [replay-admission](../replay-admission.md) | 2027-01-06 | Waiting replays no longer stood ahead of running ones and of tails | Superseded by [read-scheduling](../read-scheduling.md) |
| [read-scheduling](../read-scheduling.md) | 2027-01-08 | Reads are admitted by cost, shared by weight among scheduling groups, and can be cancelled | Holds |
| [read-window](../read-window.md) | 2027-01-08 | The client's read window follows the least commit latency, so jitter does not shrink it | Holds |
| [repair](../repair.md) | 2027-01-06 | Voters find and copy what they lack, and a former member stays until they have it | Partly superseded by [digests](../digests.md) and [read-scheduling](../read-scheduling.md) |
| [digests](../digests.md) | 2027-01-08 | Voters compare digests of small buckets, so idle and healthy logs cause no messages | Holds |
| [skipped-bucket-turns](../skipped-bucket-turns.md) | 2027-01-10 | A busy bucket stays due when a pass skips its round | Holds |
| [stopped-tails](../stopped-tails.md) | 2027-01-08 | Tails stopped on a node with a stalled disk, which now ends its subscriptions | Holds |
| [large-tail-copies](../large-tail-copies.md) | 2027-01-09 | Joins and relays reserve a tail's memory, and a queued read does not time out | Holds |
| [large-record-repair](../large-record-repair.md) | 2027-01-09 | Repair charges each response with its real size | Holds |
| [refusal-during-repair](../refusal-during-repair.md) | 2027-01-09 | Lower bounds from all zones end a log's refusal | Holds |
| [page-list-aliasing](../page-list-aliasing.md) | 2027-01-09 | A page copies its record list | Holds |
| [uncommitted-entries-in-listings](../uncommitted-entries-in-listings.md) | 2027-01-09 | A listing uses only committed entries | Holds |
| [executor-read-ahead](../executor-read-ahead.md) | 2027-01-09 | Pages for a callback executor count as read-ahead | Holds |
| [push-read-ahead](../push-read-ahead.md) | 2027-01-09 | Pushes count as read-ahead | Holds |
| [slow-link-repeats-pushes](../slow-link-repeats-pushes.md) | 2027-01-09 | A tail leaves its last voter only for a new delay | Holds with the next fix |
| [tail-stays-on-a-slow-voter](../tail-stays-on-a-slow-voter.md) | 2027-01-09 | A tail on a saturated connection uses up its credit and tries the next voter | Holds |
| [large-push-on-a-slow-link](../large-push-on-a-slow-link.md) | 2027-01-09 | A tail keeps a push that is still arriving | Holds |
| [large-record-reads](../large-record-reads.md) | 2027-01-09 | A read that exceeds its reservation queues again at its real size | Holds |
| [stalled-reads](../stalled-reads.md) | 2027-01-09 | A read that takes 10 s makes its node slow | Holds |
| [forwarded-join-reads](../forwarded-join-reads.md) | 2027-01-09 | Joins read through a third zone across a failed link | Holds |
| [archive-reads](../archive-reads.md) | 2027-01-09 | Archive reads continue with the node that answered | Holds |
| [late-pings-fail-health](../late-pings-fail-health.md) | 2027-01-10 | Anti-entropy finished under starvation, but each ping that was 200 ms late made its voter suspect again. Only a longer silence does so now | Holds |
| [search-before-truncation](../search-before-truncation.md) | 2027-01-10 | `log read --since` and the new `findExactSequence` fail if the record before their result is truncated | Holds |
| [listing-counts-lost-page](../listing-counts-lost-page.md) | 2027-01-10 | A quorum call counts only the results that its type of response defines | Holds |
| [readers-on-node-without-heap](../readers-on-node-without-heap.md) | 2027-01-10 | The node treats an absent replica as an idle log. KI-477 is open | Holds |
| [readers-on-node-without-incoming-peers](../readers-on-node-without-incoming-peers.md) | 2027-01-10 | The node checks only its outgoing connections. KI-478 is open | Holds |
| [repair-window](../repair-window.md) | 2027-01-10 | On a link of 150 MB/s, the network stage of the p99 after a zone's return falls from 32 to 12 ms. On one of 600 MB/s nothing changes | Holds |
