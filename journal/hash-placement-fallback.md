# Hash placement put new logs on a voter that the writer could not reach

Topic: client. Date: 2027-01-10. Result: Both placements search for a usable partition.

Found by an independent tester of 0.4.0 (a model): find 4 of the history tests of 0.4.0, `hash-placement-stalls-new-logs`.

Zone c was down, and the client could not reach one node of zone a. All opens succeeded through forwarding, and 8 of 24 first appends were still pending after 40 s.

`HashPlacement` fell back to the partition of the metadata log without checking it, and with few partitions it always chose that one. It now shares `FallbackSearch` with `AffinityPlacement`.
A node counts as reachable only if neither its append channel nor its control channel has failed, because an unused channel counts as responsive.

A log that is placed before the client has noticed the failure still waits, which is [KI-371](idle-log-on-unreachable-voter.md).

Tests: `UnreachablePartitionScenarioTest.newLogsCommitWithHashPlacement` and its variant with few partitions. Each fails in five of five seeds without the fix. The find's script now passes, with 0 of 24 appends pending.
