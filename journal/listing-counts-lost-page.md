# A listing counted a lost page as empty

Topic: reads. Date: 2027-01-10. Result: A quorum call counts only the results that its type of response defines.

**Symptom.** A lead from the consumer tests of 0.4.0, by an independent tester of 0.4.0 (a model). In a simulation with a damaged page of deleted logs in one zone and a lagging second zone, `listLogs` returned without the third zone, in five of five seeds. Consumers find their logs with the same listing.

**Cause.** `QuorumCall` counted every result except three, so `NOT_STORED` was a vote with no logs.

**Fix.** `Vote.isCountable` lists the results for each type of response, and the call repeats any other. Such a listing now waits for the remaining zone or for the repair.

**Test.** `DeletedLogScenarioTest.listingDoesNotCountADamagedPageAsEmpty`.
