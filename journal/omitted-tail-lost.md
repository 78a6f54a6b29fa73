# A join that omitted a tail lost acknowledged records

Topic: capacity. Date: 2027-01-10. Result: A join never omits a tail, so R18 is that of 0.4.0 again, and two full zones can wait for space (KI-460).

An independent tester of the fixes for full volumes (a model) found this regression on real processes, in 3 of 3 runs of `omitted-tail-lost-after-donor-rejoins`. No submitted commit had it.

Node b restarts on an undetected older disk and omits the tail that a holds, because a is indispensable. Then c starts, and a rejoins, which installs a set in which a is dispensable. When a fails, b and c settle the log below acknowledged records.
The [argument](joins-on-full-volumes.md) assumed that every later join copies the tail, but the donor's own join has nothing to copy.

The tester proposed to require a restarted node of the third zone in the set. That was not built: a removal of that node may drop it, and the rule has no proof and no model. The omission was deleted instead.

`commitsSurviveTheRejoinAndFailureOfTheirOnlyHolder` in `FullVolumeJoinScenarioTest` fails in 5 of 5 seeds with the omission, and passes without it.

## Cost, and the tests that changed

Without the omission, 21 of the 32 seeds of `everyLogCanBeOpenedAndTruncatedAfterRandomFaults` wait for space, and so does `writersTruncateTheirLogsAfterBothFullVotersHaveRestarted`. Both tests came with the omission, and are now expected failures of KI-460; the first runs one seed.
All 32 seeds still run in `randomFaultsBlockNoJournalAndLoseNoRecord`, which is weaker: it adds space before the opens. The test of an unreachable holder no longer requires that a second node has joined.
Find 1 of the storage tests of 0.4.0 is thus fixed only in part. Storing a position without its records, which needs a new format, would end the wait.
