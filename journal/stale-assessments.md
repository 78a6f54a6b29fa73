# The controller judged a restarted node by its previous process

2027-01-09

**Found by** the simulator, in seed 23312028 of older code. An independent tester (a model) saw no case in 18 restarts of real processes, but found the remaining window by reading.

**Cause.** A pending write of the controller is computed again from the newest state, with the assessments of the last tick. If the node had started in between, it was published as down and could lose the voters
that it had just rejoined. The previous process's last report also counted until the new one answered.

**Fix.** An assessment and a report apply only to the incarnation that was observed.

**Test:** `ControllerTest.appliesNoAssessmentOfEarlierProcessToRestartedNode`. **Cost:** none.
