# A connection outlived its certificate, and a revoked principal still read metrics

2027-01-09. Found by code reading before this round.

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
