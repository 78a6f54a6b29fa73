# A minority of the endpoints selects no cluster

2027-01-09

Known from [cluster-identity](cluster-identity.md), and shown by an independent tester (a model). With three endpoints down and a fourth in another cluster, a client without a cluster id wrote a second history there.

**Cause.** `EndpointProbe` accepted a minority's state once all other endpoints had failed.

**Fix.** More than half of the endpoints must have answered with that cluster's id, or be node addresses in its state. Unreachable nodes are in the state, so an outage delays no client that lists advertised addresses.

**Cost.** A client cannot distinguish retired addresses from those of a cluster that is down. Without `setClusterId`, it therefore no longer starts if half of its endpoints are unreachable and are retired addresses or aliases.
Its operations time out with a message that names them. The simulator gives the id to clients with such a list, and repairs the list of one that has no state when the faults end.
A list that names mostly another cluster remains undetectable without the id.

**Test.** `ClusterIdentityTest.usesNoClusterThatAMajorityOfTheEndpointsDoesNotConfirm`.
