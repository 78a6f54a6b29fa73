# Full logs do not block other moves

2027-01-09

Found by an independent tester (a model), client part. 128 logs reached their limit during a move, and no other log of the event loop left a paused node.

**Cause.** A move holds one of 128 slots while it waits for its sent records, which the nodes refused.

**Fix.** A move that is still draining after one second gives up its slot and continues without one.

**Test.** `BlockedMoveScenarioTest`.
