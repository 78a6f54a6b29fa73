# A zone loss on nine nodes, with and without the replay

Topic: measurements. Date: 2027-01-10. Result: Not run yet.

## Question

On separate machines, the p99 of release 0.3 stayed high for as long as the new owners replayed their logs. Does avoiding the replay, by the standbys of an owner group, remove that?
One machine cannot answer this, because it has no network for a replay to saturate. The smallest cluster with the customer's load per process and a spare node in each zone has nine nodes and 24 writers.
