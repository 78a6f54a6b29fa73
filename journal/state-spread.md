Superseded in part by [cluster-size](cluster-size.md): a node fetches from one peer at a time.

# A cluster state that only one zone knows

## Problem

Nine nodes on separate machines carried 300,000 records/s with TLS when zone A was paused, with its ZooKeeper server. The worst 10 s p99
was 1,417 ms. The stage timings showed that **no writer committed anything for about 1.3 s**, from the moment at which the controller removed
zone A's voters. No run on one machine had shown this, and neither had an earlier run of the same command.

Nodes answer with a new generation as soon as they hold it. A writer counts those answers only with that state, and gets it only once nodes
of two zones hold it (R17, R23). A node whose session is with the paused ZooKeeper server receives no notification, and still
counts as connected until its read timeout, so it did not poll its peers either. If that applies to a whole surviving zone, every commit waits.

This cause is an inference: the nodes do not log their ZooKeeper server. One node of zone C reported an expired session, and the length fits the
timeout. `StateSpreadScenarioTest` silences one survivor's session, and commits stopped for as long as the silence lasted.

## Options

| Option | Judgment |
|---|---|
| Connect each node to its own zone's server | Nodes do not know the servers' zones, and a server can also stall by itself |
| Keep voting at the old generation until the new state is confirmed | Would remove the wait entirely, but separates the state that replicas use from the one that joins use. Not built |
| Send the state with every request for a confirmation | 16 KB to four peers from every node for every change, although the watch nearly always delivers it |
| **Fetch the state from the peer that asks for its confirmation, if the watch has not delivered it 5 ms later** | Every commit of the scenario takes under 50 ms |

No rule changes: a node already accepted a peer's state while ZooKeeper was unreachable, and that could happen at any time.
