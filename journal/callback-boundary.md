# One boundary around an owner group's callbacks

Topic: ownership. Date: 2027-01-10. Result: An application call affects only its own log, and nothing continues after its worker has ended.

## Problem

Seven finds of the group tests of 0.4.0 had one cause. Each call site had its own list of exceptions, progress was counted per task, and all application code shared 16 threads.
The simulator had missed them, because its callbacks could only throw `IllegalStateException` or wait before they started.

## Decision

- `SerialExecutor.invokeCallback` wraps the calls that build or start a state. It counts their return as progress, and ends the task if the worker has ended meanwhile.
- A handler and `writeSnapshot` do not change the state, so whatever they throw keeps it. A handler's task is not ended, because its request still needs a response.
- The store, and the stages of abandoned requests, have their own pools.
- `CallbackPool` replaces a thread whose task has waited for 250 ms, or has been runnable for 5 s.
- `BlockedCalls` delays a log that has two blocked calls by a minute, and doubles that with each further one.

## Options that were rejected

These were judged by reasoning, and not built or measured.

| Option | Why not |
|---|---|
| Guard only the insertion into the map of served logs | `startServing` would still run on a discarded state |
| Replace a thread only at the callback timeout | Sixteen logs that block together would make every healthy log time out first |
| Replace every thread after 250 ms | Under CPU overload each new thread slows the others, so the pool would grow to its limit and delay the heartbeats |
| At most two blocked calls per log, without a retry | Two transient deadlocks would stop the log until a restart of its only member |
| Bound the store's threads with `TaskLimiter` | It returns a permit while the call still blocks |

## Costs and limits

A member can have 1,024 blocked callback threads and 128 blocked store threads beside its active ones. Beyond that, blocked calls delay the others again.
An executor of the application's own gets the limit per log, but no replacement threads. Each callback now reads two volatile fields; that cost was not measured.

## Test

`BlockableTask` runs a simulated member's callbacks on threads that alternate with the simulator's, so a callback can block in simulated time and the run stays deterministic.
`RandomGroupTest.callbackAffectsOnlyItsLogAndServedLogsAnswer` uses it. Before the change it failed for all six seeds that were tried, each at a handler's exception, and nine scripted tests of `GroupCallbackTest` failed.
