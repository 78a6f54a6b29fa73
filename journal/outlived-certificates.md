# A connection outlived its certificate, and a revoked principal still read metrics

2027-01-09. Found by code reading.

## How it showed

The manual listed the first as a limit. It also said that removing a principal's rules revokes it, although any trusted certificate read the admin endpoint.

## Cause

Validity was checked only in the handshake, and the admin endpoint checked no rule.

## Fix

Each end closes a connection when the other's chain expires; so does the admin endpoint. A client with a renewed certificate reconnects.
`/metrics` needs a node's certificate or any access rule, at each request. The two health paths stay open to every trusted certificate, because an orchestrator restarts a node whose probe is refused.
Connections to ZooKeeper are its library's, and are unchanged.

## Test

`MutualTlsTest.closesAConnectionWhenEitherCertificateExpires` and `RunningNodeTest.servesOnlyHealthToPrincipalWithoutRule`.

## Cost

A certificate that was not renewed now stops its holder at the expiry, instead of at its next connection. Prometheus needs a rule before the upgrade.

## Later: only the validated path counts

2027-01-10. The timer used the earliest expiry of everything that the peer presented. A tester (a model) appended a cross-signature of the trusted authority by a retired one to every file.
At its expiry all connections closed, and the next handshakes failed with "this process's certificate has expired" until the next reload, although a new start accepted the same files.

The JDK's trust manager does not return the path that it validated. `PeerTrustManager.getPathValidity` therefore removes the certificate that expires first and validates again, until
that fails or the leaf is first. The usual chain, whose leaf expires first, costs no further validation. The same function serves nodes, clients, the admin endpoint, ZooKeeper's connections and the warnings.

| Option | Assessment |
|---|---|
| Stop presenting the cross-signature | Locks out peers that still trust only the retired authority |
| Walk the issuers ourselves | A second path builder, without PKIX's constraints. It misses an intermediate that is presented twice, with two issuers |
| Validate again when the timer fires | Right for connections, but the warnings need the time in advance |
