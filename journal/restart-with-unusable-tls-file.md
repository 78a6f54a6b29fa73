# An in-process restart exited on an unusable TLS file

2027-01-09

Found by an independent tester (a model), part on leads. A running node tolerates an empty certificate file. If it had to restart within its process at that moment, the process exited.

**Cause.** The restart waited only after a `ConfigException` or an `IOException`. TLS files and the ZooKeeper secret are reported with `IllegalArgumentException`.

**Fix.** The restart also waits after that, and logs the cause. It costs nothing.

**Test.** `NodeSupervisorTest.restartWaitsForUsableTlsFile`.
