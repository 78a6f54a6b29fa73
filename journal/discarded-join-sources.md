# A join waited for a dead node after a tail was deleted

2027-01-09

**Found by** the simulator: an outage sequence failed PROGRESS. a1 was to replace the paused a0, and had not joined after 2.3 s. Zone c then restarted, and the partition waited for a0.

**Cause.** The log of an uncommitted tail was deleted between the join's read of b1's state and its read of that tail. The join discarded b1 as a source, and only a new attempt reads such a source again.
The attempt ended only when no read was pending, so it waited for the timeout of its read from a0.

**Fix.** An attempt that has discarded a source and lacks sufficient ones ends at once if every pending source is down or unreachable. The conditions on sources are unchanged. In the same run, the join takes 30 ms.

**Test:** `FailedNodeScenarioTest.joinDoesNotWaitForSilentVoterAfterItsTailIsDeleted`.

**Cost.** While a needed tail stays unavailable beside a dead node, attempts repeat as often as they do without a dead node.
