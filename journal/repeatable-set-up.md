# A set-up that an orchestrator can repeat

Topic: operations. Date: 2027-01-10. Result: `--bootstrap` is safe at every start, `cluster init` is idempotent, and probes need no certificate.

## Problem

A model that installed the product as a new user found that nothing was declarative. `--bootstrap` had to be removed after the first start, a second `cluster init` failed,
and a kubelet's probes cannot send the client certificate that the health paths required. Turning TLS off for that port also exposed `/metrics`.

The first is a safety matter. `--bootstrap` gives an empty server the zxid 0, with which it votes. After a disk replacement it can thus elect a stale server while the
current one is down, and two such servers start an empty ensemble. `BootstrapElectionTest` shows both without the change.

## Options for `--bootstrap`

| Option | Outcome |
|---|---|
| Ask the peers with `srvr` before the start | A server without a quorum answers "not serving", whether or not it has data |
| Our own handshake before the start | A second protocol with its own TLS, and a race with servers that have moved on |
| Read the notifications of servers with the zxid -1 | ZooKeeper's message class is not public |
| An empty server accepts only a unanimous election | Not enough. A stale server still counts its vote, and leads until its timeout, while the current one waits. Two empty servers would also accept a stale third |
| **An empty server votes for no candidate with data, and accepts a leader without data only unanimously** | Kept. It overrides two protected methods |

**Why it is safe.** A server counts as empty until its first synchronization sets its epoch. It never adds a vote to a candidate with data, so such a leader has a majority of servers that kept their disks,
as without the flag. A leader without data needs every other server's vote, and a server with data never gives it.

*Wrong guess:* to define empty by the zxid 0. Servers that have synchronized but hold no transaction yet would then refuse a leader whose zxid is only its new epoch.
*Another:* to waive unanimity once a candidate reports that it leads. A server that synchronized once, before any transaction, could then lead with an empty server's vote.

**Costs.** A new ensemble needs all its servers, so a rebuild after the loss of a machine needs `--bootstrap-without`. In an ensemble of five that still has its first leader, an empty
server with the flag joins only while all four others run. `puffin local` now always passes the flag, so the fault tests exercise this election.

## The other two

`cluster init` compares the partition count, the zones and each given node. Further nodes are no difference, so the command still succeeds after `node add`.

The admin port now asks for a certificate instead of requiring one. A second port for probes would need another setting and another firewall rule. Without a certificate, `/health/ready` omits its cause, which can name nodes.
