# Tests that fail rarely

## A certificate test that hung in 2% of runs

`DeploymentIT.zooKeeperAdoptsRenewedCertificatesAndReportsUnusableOnes` timed out once in CI, and the output did not say in which wait.

The test replaces ZooKeeper's authority, waits until the nodes export the new expiry, and then empties server 1's file. That gauge is the minimum
over the servers that respond, so server 2 alone satisfies it. If server 1 had not reloaded yet, it correctly kept its previous certificate, which no
node trusts any more, and its `tls_reload_failing` gauge could never be read.

A probe at that line showed server 1 behind in 2 of 95 runs; the first 15 had suggested that the guess was wrong. The test now waits for server 1's
own log line, and all 95 runs passed with that wait. No assertion or limit changed.
