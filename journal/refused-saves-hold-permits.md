# Refused saves blocked a member's other snapshots

Topic: ownership. Date: 2027-01-10. Result: Fixed. A save that is refused for 3 s fails and closes its writer.

A review of 0.4.0 (by a model) suspected this, and the simulator reproduced it. An append has no timeout, so four refused saves held all of a member's permits for five minutes. Their writers stayed open afterwards, and each retry added another partial message.

A save now watches its own commits, and its retry [continues an equal partial message](snapshot-triggers.md#interrupted-saves).

Test: `GroupLimitTest.refusedSavesDoNotBlockTheSnapshotsOfOtherLogs`.
