# ZooKeeper with slow DNS, a balancer, NAT or an old release

Topic: operations. Date: 2027-01-10. Result: Our processes give the JDK a resolver that falls back to the last known addresses, and health asks the leader about servers that the connect string does not list.

A tester (a model) found all four with real processes.

## Slow DNS

Our transport [survives DNS outages](host-names.md), but ZooKeeper's library calls `InetAddress` inside elections and reconnections, and our commands cut the JVM's cache to 1 s.
We killed the leader and one node, with a mock `getaddrinfo` that delays each lookup. Each figure is one run on a busy machine.

| Lookup | Leader, before | Leader, after | Nodes connected, after |
|---|---|---|---|
| 1 s | 25 s; in the tester's run, none | 1 s | 2 s |
| 5 s | Not repeated | 1 s | 1 s |

| Option | Assessment |
|---|---|
| Restore the 30 s cache | A moved server is found 30 s late, and each expiry still blocks |
| `networkaddress.cache.stale.ttl` | Covers failures, but the thread that refreshes an entry still waits for the lookup, and that is the election's thread |
| A `HostProvider` for the client | Servers have no such interface |
| **An `InetAddressResolverProvider`** | Covers both. A known name waits at most 50 ms for its refresh, and only one refresh per name runs |

Only `node start` and `zookeeper start` enable it, so an application's resolver never changes. The first lookup of a name and reverse lookups still wait for DNS.
The JDK ignores providers if `jdk.net.hosts.file` is set, so the tests with hosts files do not use it. `FallbackResolverTest` has a scripted resolver instead.

## A balanced address

The monitor polled each address of the connect string, and a balancer always found a live server. Health passed, although the loss of another zone would stop ZooKeeper.
Every server reports the ensemble's size, and the leader reports its synchronized followers. If the string has fewer addresses than that size, the leader's count now decides.
A single address is polled until the leader answers. If it never does, the state is unknown, and health fails with the advice to list every server.

Refusing every balanced address would have been simpler, but breaks working clusters. A list of several followers that omits the leader is still not checked, and neither are the disks of unlisted servers.

## NAT and old releases

A server bound its peer ports to its own name's address, which behind NAT is on no interface. A wildcard `--listen-host` now covers them. A loopback ensemble is exempt, so that
a local cluster that serves clients on all addresses does not expose its peer ports.

Releases before 3.6 lack persistent watches, and close the connection at that request. The monitor reads the version from the response that it already had, and names it.
