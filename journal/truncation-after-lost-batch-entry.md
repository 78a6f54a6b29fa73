# A truncation split a batch after a false statement

Topic: recovery. Date: 2027-01-10. Result: Fixed. Once a disk has been given up, a truncation among earlier owners' records reads the record at its point (was KI-240).

**Found by** a reviewer of 0.4.0 (a model).

**Symptom.** After a false statement to `trust-disks`, `truncateLog` accepted a point inside a batch.

**Cause.** Only the flag `hasBatches` made a truncation look for a batch, and the statement had lost the entry with that flag while the batch survived.

**Fix.** The owner also reads the record if the point lies below the end that its open settled, and any node has a `minDiskIncarnation`. Its own batches need no such check, because a writer whose entry is lost fails.
The usual next step is to decommission the given-up node, which would erase that evidence. So `trust-disks` also sets the field to 1 on the trusted nodes, which no used disk is below.

**Cost.** One read per such truncation. An added node has that field too, so a cluster that has ever grown pays it. Reading in every cluster would need no evidence, but adds reads after each mass takeover. After a statement, a node also asks the trusted nodes once for kept copies before it collects orphans.

**Tests.** `ReadersAfterLossTest.truncationInsideABatchIsRefusedAfterTheLossOfTheEntryThatAnnouncedIt`, which was an expected failure, and an assertion of `ZoneWitnessScenarioTest` for the evidence.
