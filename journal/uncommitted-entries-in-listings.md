# A listing uses only committed entries

2027-01-09

Found by an independent tester (a model), core part. A deletion reached one node and never committed, but `listLogs` omitted the log. A creation that reached a minority was listed likewise.

**Cause.** The listing took the greatest position of a quorum without a proof that it is committed.

**Fix.** A log whose greatest position is above the quorum's commit positions is queried like any other read. Agreement on existence is no proof: one node's old deletion and another's uncommitted one
can enclose a committed open.

**Cost.** One query per log whose entry is changing. A listing now waits for the recovery of an unfinished open or deletion under its prefix.

**Test.** `StaleViewScenarioTest.listsALogWhoseDeletionReachedOnlyAMinority`.
