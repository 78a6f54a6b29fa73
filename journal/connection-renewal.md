# Renewing connections before their certificates expire

Topic: operations. Date: 2027-01-10. Result: A connection is replaced while it still works, so a timely renewal costs no recovery and no segment.

## Problem

A connection [ends when a certificate of its handshake expires](outlived-certificates.md), and renewed files apply only to new connections. All connections of a client share its certificate,
so they ended in the same millisecond, however early it had been renewed. To R29 that looks like a restored snapshot, and every active log continued in a new segment.
A tester (a model) found that each renewal adds a replica per log. With 18,000 logs at 69% of the replica limit, none committed after the third. Nodes whose certificates were issued together do the same to all clients.

The simulator had no certificates. It now has their expiry, as the fault `CERTIFICATE_RENEWAL`.

## Design

1. A connection knows the next expiry among the certificates that both ends presented.
2. After a random quarter to a half of the remaining time, and at least 0.5 s, its channel opens a second connection. A pool runs one attempt at a time, the most overdue first.
3. If the successor fails or expires no later, it is closed, and step 2 repeats. A certificate of 90 days that is never renewed costs about 35 handshakes per connection.
4. Otherwise the channel pings on the current connection, and switches at the answer. Subscriptions and slot bindings start again, as after a reconnection, but there is no moment without a usable connection.
5. The previous connection stays open until its requests are answered.

Nothing changes on the wire or in the accepting node, so this works at every feature level.

| Option | Assessment |
|---|---|
| Spread the closes at random before the expiry | Keeps R29's continuity only with some probability. Each close fails requests, and the voter misses frames until the new connection is confirmed |
| Replace when our own files are reloaded | Misses the other end's renewal, so it needs this mechanism as well |
| The node announces its renewal | A new message and feature level, to save a few handshakes |
| Keep a connection whose holder has since presented a renewed certificate on another | A stolen key's connection would live as long as the rightful holder renews |

## Safety (R29)

The rule is unchanged: a connection is used only after an earlier one has answered a ping that followed its handshake. The successor inherits its predecessor's state, which is confirmed or awaiting confirmation.
A restored process cannot get an answer on a connection from before its snapshot. So if it switches after the restore, the predecessor is newer than the snapshot too, and
a successor is confirmed only where its predecessor rightly is. A switch before the snapshot leaves a connection that the copy cannot use.
The messages of two connections may overtake each other, which safety never depends on.

## Tests

`CertificateRenewalScenarioTest` appends every 20 ms through four renewals, of the client or of all nodes. Each record must be on all three voters before the next, without a seal or a new replica.
`ConnectionRenewalTest` covers the ping, failed attempts and the requests of the previous connection. In `RestoredWriterTest`, a restored copy attempts renewals of its silent connections.

## Limits

- A certificate that is renewed only in its last seconds may leave no time: files are read every 2 s, and a pool replaces at most 20 connections per second. One replaced connection suffices to avoid the recovery.
- A voter may learn the commit of the frames in flight at the switch only with the log's next append or from its peers, as after any reconnection.
- ZooKeeper's connections are its library's, and still end at the expiry. Sessions survive that, and appends do not depend on them.

## Other losses of all connections

A restart of the whole cluster, or a certificate that was not renewed, still adds a replica to each active log. Avoiding that needs nodes that grant a segment to one process and can revoke it
([options](recovery-at-replica-limit.md#what-remains)), or the merging of closed segments. Neither is a small change, and a takeover adds the same replica. The manual therefore states it as a capacity limit, and
`WriterRecoveryScenarioTest` asserts the behavior at that limit.
