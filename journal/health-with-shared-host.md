# Health passed for a writer of 0.3.0 that shared its host

2027-01-09. Found by an independent tester (a model), operator part.

**How it showed.** A firewall dropped new connections from a host to zone c. An earlier client of 0.3.0 on that host kept its connections. A second one opened a log, appended once and stayed idle.
Health passed for 55 s, and the second client's next append did not commit after zone a had stopped.

**Cause.** `LegacyWriterLinks` accepted any connection from the writer's host, because [a voter lacks the writer's id after a reconnection](writer-lacks-zone.md).

**Fix.** A voter's connection no longer counts if it has an id that the writer's node has received on another connection. Ids are random, and each is sent on one channel per node, so that connection belongs to another channel.
A connection that shares any id with the writer's still counts, and so does one from its host that shares no id with that node. Every channel of 0.3.0 pings and reconnects by itself.

**Cost.** Nothing on the append path. The wait of up to 45 s for an idle writer of 0.3.0 to contact a new voter now also applies if the host has other connections to that voter.
By reading, a node that still lists the broken predecessor of a connection can fail health for up to 7.5 s after that fault.

**Open.** A connection without an id, such as a reader's, still counts for every writer of 0.3.0 on its host. An earlier writer's connection can lack one until its next lease renewal, within 30 s, or its next append.
`healthFailsForAWriterThatDeclaresNothingBesideAConnectionWithoutAWriterId` is expected to fail.

**Failed attempt.** Requiring the id failed health on a healthy cluster after a restart and after a reconnection, in 4 cases of `WriterLinkScenarioTest`.

**Rejected.** Requiring the id only on old connections: 0.3.0 ends a renewal at its quorum, and so skips a voter whose channel is saturated or briefly unresponsive.

**Tests.** `WriterLinkScenarioTest.healthFailsForAWriterThatDeclaresNothingAndSharesItsHost` fails without the fix.
`healthPassesAfterARestartBesideWritersThatDeclareNothingAndShareAHost` and `LegacyWriterLinksTest` cover healthy clusters.
