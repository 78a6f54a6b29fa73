# Open leads and unbuilt designs of 0.4

Topic: verification. Date: 2027-01-10. Result: What models' reviews and tests suspect but have not shown, and the design of one admission policy.

## Unconfirmed, by reading

| Lead | Scenario |
|---|---|
| A node accepts an append that ends inside a batch | The test kit's `forceUnknownOutcome` once stored only a batch's first record, and the next takeover hung |

## Seen, without a test

- `zookeeper start` creates world-readable files under umask 022. They hold no payloads.
- Just after a jump of its clock, `importRecord` caps a future timestamp instead of refusing it. `--cap-timestamps` with a fast clock fails midway, and completes when repeated.
- A loaded node was marked with "is DOWN: it responds normally", for 0.4 s.
- A consumer with the empty prefix receives the logs of owner groups and their snapshots. A full cluster accepts no snapshot, so a group cannot free its own space.
- A backup needs a log's token offset, and no online call returns it.

## One admission policy

`decide(source, id, replica)` would return accept, use the reserve, or refuse with a cause and its limit. The sources are live, draining, relay, repair, urgent repair and state change. The causes are disk, reserve, volume, heap, log limit and
full quorum, and quotas would be further ones. It would absorb the checks in `ReplicaService`, `FrameService`, `ReplicaTable`, `ReplicaLimit`, `RelayLimit` and `Backfiller`.
