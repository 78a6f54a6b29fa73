# The cluster id is required

Topic: client. Date: 2027-01-10. Result: Only the id tells a client's cluster from another one, so it is required off loopback, and the vote among endpoints is deleted.

**Problem.** [unconfirmed-cluster](unconfirmed-cluster.md) proves that a client without an id cannot distinguish "my cluster is down, and this endpoint is a mistake" from "this is my cluster, and
the other endpoints are retired". Two releases refined a vote all the same: majorities, one endpoint per zone, DNS aliases, and 256 former addresses in the cluster state. Both errors remained, as three
expected failures. A reviewer (a model) started another cluster at the same addresses, and `log append` returned sequence 0 with exit code 0. The README's example omitted the id.

| Option | Result |
|---|---|
| Remember the first cluster that a client reaches | Already done. A takeover is usually the first request of a new process, which remembers nothing |
| The id as a part of the endpoint string | Every parser of endpoints changes, and a second way to set the id appears |
| Require it everywhere | Every quick start and every application's unit test breaks, for no gain |
| Require it off loopback, and read `PUFFIN_CLUSTER_ID` in the library too | Chosen. An application can upgrade without a code change |

`build` and the commands check it before they connect, so the error comes at the start of a process and not as the failure of some operation. That costs a blocking lookup, but only without an id.
A name that does not resolve is not loopback. `cluster status` is exempt because it prints the id. A tunnel on loopback can still lead to any cluster; the id works there too.

Without an id, all endpoints are asked, and two different answers are refused. The client waits 1 s for silent endpoints, except those that the answer lists as nodes, so that a paused zone does not delay a start.

**The former addresses could not be removed from the format yet.** The plan was to skip them when decoding. But the checksum in each delta covers them, so between releases every delta would fail its check and cause a download of the
whole state, and running clients of 0.3.1 without an id depend on the list. This release therefore never adds or reads an address. It passes the list on unchanged, and empties it when the level is raised.

**Variables reach further than intended.** Once the library reads the environment, every internal client inherits the id and the zone of the user's real cluster: the node's warm-up, which has a scratch cluster, the demo, the fault runner and the test kit.
Each now sets both itself. The builder for simulation reads no variable.

**The zone.** A client without a zone reads from a zone chosen by hash, so two of three reads cross zones. A review measured 2.95 instead of 2.15 cross-zone bytes per payload byte. Requiring the zone would break
clients outside all zones, so it defaults from `PUFFIN_ZONE`, and the first reader or consumer logs one warning. `setZone("")` is an explicit choice and logs none. Nor does `log read` without `--follow`.

**Tests.** `ClusterIdsTest`, `ClusterIdentityTest`, `ClusterIdentityIT`, `UnknownZoneTest` and `FormerAddressesTest`. Simulated clients now have the id, and the simulator no longer repairs endpoint lists for the vote.
A first version of the tests used the wildcard address as a non-loopback name of their own sockets, but the connections were refused. They now use a name that an empty hosts file does not resolve.
