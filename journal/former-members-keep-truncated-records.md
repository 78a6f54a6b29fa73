# Former members keep truncated records during a zone outage

Topic: capacity. Date: 2027-01-10. Result: Nothing trimmed their open segments while a zone was vacant. They now keep only the last frame of each log, for which KI-474 stays open.

Found by an independent tester in this round (a model), in two forms. In both, zone a had three nodes, and zone c was down.

- `former-members-stay-full-in-zone-outage`: nodes of 256 MiB were 38% full under a load with truncation and hash placement, and two to six of them restarted, 25 s apart. Nodes without a partition then held 217 MiB or were `FULL`,
  and appends got `StorageFullException` for 37 to 75 s. Without the restarts or with zone c up, the longest wait was 0.3 s.
- `former-member-keeps-quota-after-truncation`: idle logs were at `maxSpaceShare`, their voter restarted, and the owner truncated everything. After another node had stopped, 5 of 8 new logs got `QuotaExceededException` for all 60 s of the check.

Cause, by reading: `RecordReleaser` trims only on voters, `OrphanCollector.applyEntry` covers only closed segments, and `HistoryReleaser.scanPartition` does nothing while a zone is vacant. `QuotaTable.measureReplica` also charges partitions in which the node does not vote.

Fix to try: let `HistoryReleaser.trimNextPage` copy the voters' trim indexes while a zone is vacant, too.

Test: `RestartInOutageScenarioTest.formerMemberReleasesTruncatedRecordsDuringAZoneOutage`.

## Partial fix

While another zone is vacant, a former member now copies its successor's trim indexes once per scan. Of 20 truncated records it keeps the last, instead of all (`formerMemberKeepsAtMostTheLastTruncatedRecordDuringAZoneOutage`).

R14 forbids a trim beyond the replica's own commit position, and a restarted node knows only the position that its last append carried. So it keeps the last frame of each log, and the original test still fails.
Removing those too needs the successor's commit position in `CheckRangesResponse`. The testers' scripts were not run again.
