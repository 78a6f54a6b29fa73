# Faults that the simulator found in version 0.3 (2027-01-08)

Earlier ones are in [simulator-bugs](simulator-bugs.md). A seed reproduces its run only on the commit named with it.

## In the product

| Seed | Invariant | Cause | Fix and scenario |
|---|---|---|---|
| 20009967 on 8c61fb53 | `QUORUM_COMMIT` | A node read an old entry, which listed a segment as open, and then that segment's truncation index, which a later owner had set. It derived a commit in the segment's own epoch, where none had occurred. A stale marker could have contradicted it and stopped the partition | The node applies that truncation only to the closed segments. `StaleEntryScenarioTest` |

## In the simulator

| Seed | Cause | Change |
|---|---|---|
| 20015390 on d094d1b8 | A closed segment learned of a truncation before any process had announced its commit in the open one | The oracle records a majority's acknowledgements per log |
| 20000313 on 96eb7974 | A removed node restarted for ever, because a lost history still listed it, and the operator waited for it | Only the stored and the latest history count |
