# One stalled disk made `describeLog` time out

2027-01-09

**Found by** an independent tester (a model), node part. While one node's reads stalled, `describeLog` always failed for two of six logs with 6,900 owners each.

**Cause.** `ArchiveLoader` started with the same node for every archive, and waited 3 s each time.

**Fix.** It continues with the node that answered, so a stalled node costs one timeout. It does not hedge.

**Test:** `ArchiveScenarioTest.describeAsksANodeWithStalledReadsOnlyOnce`. **Cost:** none.
