# Connections outlived their certificate or its authority

Topic: operations. Date: 2027-01-10. Result: `PeerCheck` is the one rule for nodes, clients, ZooKeeper and the gateway.

Found by an independent tester of 0.4.0 (a model): finds 4 and 11 of the gateway tests (`resumed-session-admits-expired-caller`, `python-client-ignores-renewed-certificate`), and finds 5 and 12 of the security tests (`removed-authority-keeps-connected-client`, `zookeeper-accepts-tls-1-2`).

Each listener had its own rules. None checked an open connection after a reload. The gateway checked neither open connections nor resumed sessions, because gRPC's shaded Netty does not recognize the trust manager's interface.
The gateway and ZooKeeper also accepted TLS 1.2.

`PeerCheck` validates a chain again only when the trusted certificates have changed. Nodes and clients run it on the reload thread, because thousands of validations would stall an event loop.
The gateway runs it at each call and once a second, and drains a connection before it closes it.

That fix would have turned every expiry into an outage for Python, which read its files once. It now builds a channel for changed files, if they are complete and the key matches.

A tester found that each renewal left a call and a connection behind (`certificate-renewals-leak-write-calls`). Both now end with their last writer, which `test_renewals_leave_no_unused_call` shows.

**Cost.** A gateway's caller with mutual TLS loses its writers when the certificate of their connection expires, and must open them again. A stream cannot move to another connection.

Tests: `removedAuthorityLosesOnlyItsOwnConnections` in `MutualTlsTest`, `closesEachConnectionOfARemovedAuthority` in `ReloadingSslContextTest`, `ZooKeeperProtocolIT`,
and `test_removed_authority_ends_connections_and_sessions_and_renewed_files_are_used` in `test_listener.py`.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
