# Queued outcomes deadlocked blocking appends in callbacks

Topic: client. Date: 2027-01-10. Result: Outcomes that wait for the callback executor never refuse a log without pending appends.

An independent tester of the memory fixes (a model) found this regression with `queued-outcomes-deadlock-blocking-appends`. Outcomes had become part of the append budget.
Behind 3,000 blocked callbacks they filled it, and a blocking append in such a callback then waited for memory that only the callback's return releases.

`MemoryBudget` now ignores the outcomes' bytes for a log without pending appends. A blocking append reaches that state by itself, because commits do not depend on the executor.
Ignoring them for every log was rejected: each writer could then turn 4,096 appends into outcomes before its first refusal, which is the original leak.

The cost is a looser bound. Beside a budget that is full of outcomes, one append per log can use up to the limit again.

Test: `queuedOutcomesRefuseNoWriterWithoutPendingAppends` in `ClientMemoryScenarioTest`.
