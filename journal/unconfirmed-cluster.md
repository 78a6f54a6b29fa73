Superseded by [required-cluster-id](required-cluster-id.md).

# A stray endpoint selects no cluster

2027-01-09

Known from [cluster-identity](cluster-identity.md), and shown by an independent tester (a model). With three endpoints down and a fourth in another cluster, a client without a cluster id wrote a second history there.

**Cause.** `EndpointProbe` accepted a minority's state once all other endpoints had failed.

**Fix.** More than half of the endpoints must belong to the answering cluster. Once the others have failed, as many endpoints as the cluster has zones suffice too. An endpoint belongs to it if it

- has answered with that cluster's id,
- is the address of one of its nodes, or resolves to the same IP address and port, or
- is one of the last 256 addresses that its nodes have left by a decommission or a start elsewhere. The cluster state records these from feature level 5 on.

One current address therefore suffices, as in 0.3.0, if the rest of the list names nodes that are down, moved or decommissioned.

**Failed attempts.** A majority of current addresses locked new clients out after the replacement of every node. With one endpoint per zone added, it still refused a list of two names while one node was down,
and PROGRESS and the simulator were weakened to match.

## What no client can decide

Let the list be U, which is unreachable, and E, which answers for cluster X, and let X know no address of U. In one execution X is the client's cluster, and U holds addresses that it has not recorded.
In another, U is the client's cluster, which is down, and E is a mistake. The client has the same configuration and receives the same messages in both, for any length of time.
So it either writes a second history in the second or waits in the first, and only the cluster id distinguishes them.

| E is | The client | Wrong if |
|---|---|---|
| At most half of the list, and fewer endpoints than X has zones | Waits. Its operations time out with a message that names U | U holds addresses retired below feature level 5, beyond the last 256 or in a change that a metadata rollback lost, deleted DNS aliases, or proxies of nodes that are down |
| Larger | Uses X | The list is mostly of another cluster. Waiting here too would let one such address stop every new client, and would not help if the whole list is wrong |

`usesNoOtherClusterWhoseEndpointsAreAllListed` shows the second row, and is expected to fail. The test of 0.3.0 with one refusing socket that the cluster never knew is the first row, so it is expected to fail too, and has three passing forms:
with a former address, with an alias and with the cluster id. The simulator gives no client the id. When its faults end, it repairs the list of a client without a state only if half of it is unknown to the cluster.

**Cost.** The first row. A state with former addresses has format 4, and a change of them is sent as a whole state instead of a delta. Aliases of nodes that are down delay a client's start by 0.5 s and their lookups.

**Tests.** `ClusterIdentityTest`, `RetiredEndpointScenarioTest`, `FormerAddressesTest` and `ReplacementIT`.

## Former addresses confirmed another cluster

An independent tester (a model), operator part, listed three endpoints: one that staging had left, one that only production knew, and one that staging had taken over. With production down, the client wrote to staging.

A former address now counts neither for nor against a cluster, and the client waits up to 0.5 s for its answer. So the other endpoints need a majority among themselves, which makes the first row above more frequent;
the simulator's repair of endpoint lists follows the same rule. The test is `usesNoClusterThatOnlyAFormerAddressConfirms`.
If the answering cluster has formerly used *every* unreachable endpoint, the two executions are again indistinguishable, and `usesNoOtherClusterThatHasFormerlyUsedAllUnreachableEndpoints` is expected to fail.
