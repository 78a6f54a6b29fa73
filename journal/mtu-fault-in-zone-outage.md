# A voter that receives no large packet blocks tombstones during a zone outage

Topic: membership. Date: 2027-01-10. Result: Reports of peers need two zones and feature level 6. KI-486 is open.

Found by a model's review of the journal and the manual of 0.4.0. Both cases are limits of [the removal of such a voter](voters-that-peers-report.md), and neither has met a real MTU fault.

A tombstone waits for anti-entropy with every voter. If one answers only small requests, tombstones accumulate up to the replica limit, and takeovers wait. In the simulator with a limit of 100 replicas, the 99th takeover takes over 10 s.

Cause: the controller removes a voter only if peers in a majority of zones report it. With one of three zones down, only one can. At feature level 5, none does.

Fix to try: during an outage, accept the report of the one remaining zone if a substitute passes the same requests.

Tests: `BlockedTombstoneScenarioTest` has both cases.
