# Alerts on realistic series

2027-01-08

`PuffinQuorumLost` counted only nodes with the highest state version, to ignore an isolated node. The version rises every 30 s and nodes
are scraped at different times, so the node that saw the loss was behind at every other evaluation, which reset `for`. The earlier
tests used constant series, covered 9 of 23 alerts, and ran in no test command.

Tests of all alerts, with rising versions, gaps and a second cluster, fail on the rules of 0.2.0 for six of them:

| Alert | Stayed silent when |
|---|---|
| `PuffinQuorumLost` | The version rose, or another cluster had a higher one |
| `PuffinAllNodesDown`, `PuffinNoController`, `PuffinScrapeTargetsMissing` | A healthy cluster shared the job |
| `PuffinNodeNotReady` | The node restarted repeatedly, so its series had gaps |
| `PuffinRecordsDamaged` | The damage was found before the first scrape, so the counter never increased |

A node now counts as isolated only if its version is behind its own cluster's and has not changed for a minute. That raises the alert's
delay from 30 s to 1 minute. Counting only nodes whose version rises would be simpler, but is silent when ZooKeeper loses its quorum too.

The cluster's id is a separate series that rules join. As a label on every series it would have changed all existing queries, and a
node that is down has no series of its own anyway.
