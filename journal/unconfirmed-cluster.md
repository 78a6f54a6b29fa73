# A stray endpoint selects no cluster

2027-01-09

Known from [cluster-identity](cluster-identity.md), and shown by an independent tester (a model). With three endpoints down and a fourth in another cluster, a client without a cluster id wrote a second history there.

**Cause.** `EndpointProbe` accepted a minority's state once all other endpoints had failed.

**Fix.** More than half of the endpoints must have answered with that cluster's id, or be node addresses in its state. Unreachable nodes are in the state, so an outage delays no client that lists advertised addresses.
Once the others have failed, as many endpoints as the cluster has zones suffice too.

**Failed attempt.** A majority alone locked new clients out after the replacement of every node, when a list has three retired and three current addresses.

**Cost.** A client cannot distinguish retired addresses from those of a cluster that is down. Without `setClusterId`, it therefore no longer starts if half of its endpoints are unreachable retired addresses or aliases, and fewer than one per zone remain.
Its operations time out with a message that names them. The simulator gives the id to clients with such a list, and repairs the list of one that has no state when the faults end.
It first took a delivered state for an accepted one, so it did not repair the list in seed 2537. Only a client that has connected to a node now counts as having a state.
A list that is mostly of another cluster, or names as many of its nodes as it has zones, remains undetectable without the id while the right cluster is down: the client sees the same as after a replacement. `usesNoOtherClusterWhoseEndpointsAreAllListed` shows it.

**Test.** `ClusterIdentityTest.usesNoClusterThatAMajorityOfTheEndpointsDoesNotConfirm`.
