# A superseded process mistook the horizon for a rebuild

2027-01-09

Found by an independent tester (a model), nodes part. A paused node was replaced by a clone. After about 140 restarts of other nodes it resumed, logged "The metadata was rebuilt", restarted, and ended the clone.

**Cause.** A rebuild ends an incarnation by assigning the version before its own. The node recognized that as the lineage's horizon, but the horizon also passes through the version of every start.

**Fix.** The node compares the incarnation with the rebuilds that the lineage lists. It costs nothing.

**Test.** `BatchingClusterStateStoreTest.stopsAsSupersededWhenHorizonEqualsIncarnationOfSuccessor`.
