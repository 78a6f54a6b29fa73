Superseded by [moves-without-quorum](moves-without-quorum.md): KI-371 is fixed.

# An idle log stays on a voter that its writer cannot reach

Topic: client. Date: 2027-01-10. Result: KI-371 is wider than its entry said, and is open.

Found by an independent tester of 0.4.0 (a model): find 3 of the history tests of 0.4.0, `idle-logs-stay-on-unreachable-voter`.

Zone c was down, and the client could not reach its voter in zone a. Its logs were idle before both faults and for 10 s after them. All 24 of the next appends were still pending after 40 s.

Cause: only an active stream offers a move (`AppendStream.handleTick`), and `AffinityPlacement.movesIdleLogs` needs a large zone. The next append goes to the old partition, and then [blocks the roll](voter-unreachable-for-a-writer.md).

Fix to try: if the append route has no quorum and a destination has one, let `OwnedLog.rollSegment` suspend the stream and recover, as `DeletionDrain` does. That covers active logs too. `HashPlacement.chooseDestination` must then name a destination.

Test: `UnreachablePartitionScenarioTest.idleLogsCommitIfTheirVoterIsUnreachable`.
