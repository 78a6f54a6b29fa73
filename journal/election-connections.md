# ZooKeeper's election replaces silent connections

Topic: operations. Date: 2027-01-10. Result: After a firewall has dropped the election connections, a leader is elected in under 3 s, where there was none after 120 s.

## Problem

A [stress run](hour-of-stress.md) found KI-340. ZooKeeper 3.9.6 keeps one election connection per pair of servers, and sends nothing on it between elections.
If a firewall drops that connection silently, or a server gets a new address, the votes stay in the socket until TCP gives up. ZooKeeper opens no other connection meanwhile.

## Options

Only the last was built. The others were assessed from ZooKeeper's source.

| Option | Assessment |
|---|---|
| `zookeeper.quorumCnxnTimeoutMs` | It limits only the handshake. The receiving thread then sets the socket's timeout to 0 |
| `zookeeper.tcpKeepAlive` | The kernel's default sends the first probe after two hours, and none while a vote is unacknowledged. ZooKeeper has no setting for the intervals |
| `multiAddress.reachabilityCheckEnabled` | It tests the host and not the connection, so it misses the firewall. It also changes the protocol's version |
| A read timeout on every connection | An idle ensemble would reconnect and log stack traces for ever |
| Heartbeats | Servers of 0.3.1 would not send them during an upgrade |
| **While looking for a leader, reconnect to each server that has sent no vote for 2 s** | Chosen |

A server in the quorum answers every vote, and one outside it resends its own within a second. Silence is therefore evidence only during an election, and the check costs nothing at other times.
`ElectionConnectionManager` resolves the server's name again, and opens a second connection with ZooKeeper's usual handshake. Both ends then close the old one, so the other server needs no change.
A needless reconnection is safe, because ZooKeeper repeats the last vote on each new connection.

ZooKeeper has no accessor for a vote's sender, so one field is read by reflection. If a later version renames it, no server starts, and every test of an ensemble fails.

## Results

Three processes of `puffin zookeeper start --listen-host 0.0.0.0` ran in network namespaces on one machine, with host names from a hosts file. nftables dropped the port pairs of the established election connections.
Each time ends when all running servers serve again.

| Fault | Before, with and without TLS | After, without TLS | After, with TLS |
|---|---|---|---|
| The election connections are dropped, and the leader is killed; three times | No leader after 120 s | 2.6, 2.6 and 2.6 s | 2.9, 2.7 and 2.7 s |
| A running follower gets a new address; servers 1 and 2 | Server 1 had not rejoined after 120 s | 4.3 and 4.3 s | 6.4 and 6.2 s |
| The running leader gets a new address | Not run | 4.5 s | 4.6 s |
| The end of a silent partition of the leader that lasted 65 s | 44.5 and 45.6 s, presumably TCP's retransmission backoff | 0.6 s | 0.9 s |
| The leader is killed after 300 idle seconds, with intact connections | Not run | 0.4 s | 0.4 s |

During those 300 s, no server logged a line, and all election connections kept their ports. Both tests of `ElectionConnectionTest` time out without the change.

Two servers that waited 60 s for the third to bootstrap reconnected five times without need, and logged 1,645 lines instead of 1,487. A server resends its vote only after a second without any vote,
so the other's votes can keep it silent.

## Limits

- A server that listens on one address cannot accept connections at a new one, and still needs a restart.
- The dropped connections stay invisible until the next election, which they delay by about 2 s.
- No run mixed this version with 0.3.1 during one of these faults.
