Superseded by [required-cluster-id](required-cluster-id.md).

# Endpoints of two clusters

A client used the first endpoint that answered. With one of three endpoints in another cluster, new clients wrote two
histories of one log, with the same epochs and sequences. Each I/O thread chose by itself, so even one client could use
both. Administration commands also used the first answer. `ClusterIdentityTest` reproduces it on 0.1.0.

| Option | Result |
|---|---|
| Require the cluster id | Always right, but breaks every existing application |
| Require an answer from every endpoint | No client starts during a zone outage, which is when takeovers happen |
| Require a majority of the endpoints | Fails with one of two endpoints down, and after two of three nodes are replaced; the manual promises that one valid endpoint suffices |
| Wait until each endpoint answers or fails | A paused zone delays every new client by 5 s |
| The same, but count an endpoint as confirmed if the received state lists it as a node address | Chosen |

With the usual configuration the first answer confirms all endpoints, so nothing waits. Another cluster's state does not list
our addresses, so its answer waits for ours, and the disagreement is refused. A confirmed majority waits only 0.5 s for
the rest, because two clusters cannot both have one. A minority waits for every other endpoint to fail, and at least 0.5 s,
which exceeds the reconnection backoff: after a network outage, the first endpoint to recover does not decide alone.

One case remains without `setClusterId`: every right endpoint fails while a wrong one answers. The client cannot distinguish
that from a list with retired nodes. The same list is refused whenever the cluster is up, so the mistake is unlikely to last.
