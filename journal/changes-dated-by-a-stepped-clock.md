# A step of a consumer's clock dated changes in the future

Topic: time. Date: 2027-01-10. Result: A change waits for a confirmed clock.

Found by an independent tester of 0.4.0 (a model): find 5 of the backup tests, `clock-step-resurrects-deleted-logs`.

A backup instance's clock was stepped a day ahead while logs were truncated. A restore then had 30 and 51 of 256 deleted logs again. `ConsumerClock` dated each change by the local clock
that had advanced more, confirmed or not, and the backup kept that date for every later version of the log.

`ConsumerClock` no longer offers an unconfirmed time. `FollowedLog.skipTo`, which every creation and deletion passes, waits for the confirmation, and so does an observation of `ProgressMark`.
A later time is still an upper bound. The cost is one round trip for a log that starts directly after a pause or a step.

Tests: `ChangeTimeScenarioTest`, and an upper bound on every change's time in `ChangeOracle`, which had only checked the lower one.
