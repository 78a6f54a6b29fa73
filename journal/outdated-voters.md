# A voter with an outdated cluster state stopped opens

2027-01-09

**Found by** the developers, who wrote it down as a limit; an independent tester (a model) showed it on real processes. c1 accepted connections, but could open none to its peers or ZooKeeper. After 60 s,
a client that c1 answered first could open no log.

**Cause.** A client confirms the lowest tombstone generation of its first quorum (R15). That of c1 had expired on the other voters. The controller saw c1 answer, and kept it.

**Fix.** A node reports the version of its stored cluster state. If that is outdated and has not advanced for the restart timeout of 10 s, the node is `DOWN`, and loses its voters long before two generations have passed.
Only a controller raises the generation, so the case does not arise without one. The client is unchanged, so clients of 0.3.0 are protected too.

**Test:** `FailedNodeScenarioTest.voterThatCannotFetchClusterStateIsRemoved`.

**Cost.** None in normal operation. A node of release 0.3.0 reports no version, and is not judged by it.

**Rejected:** the write timeout of 2.1 s as the bound. A node needs longer to leave a silent ZooKeeper server.
