# A jumped clock admitted a future timestamp

Topic: time. Date: 2027-01-10. Result: A timestamp that an unconfirmed clock admits waits in the hold, and stops the writer if the confirmed time refuses it.

Found by an independent tester of 0.4.0 (a model): find 5 of the history tests, `clock-jump-admits-future-raise`. KI-350 and lead 4 of those tests have the same cause.

## How it showed

A client's wall clock jumped a year ahead, and the application passed that time to `raiseTimestamp`. The call succeeded, and the next owner's records were dated a year ahead.
`importRecord` committed such a record with the cluster's time plus 2 s. A raise during a hold also moved the appends that were accepted before it, imports included.

## Cause

The check used the unconfirmed clock, and its result went straight into `lastTimestampMillis`. That field is the floor of every held append, and goes into the entry that closes the segment.

## Options

| Option | Assessment |
|---|---|
| Cap the value at the release, as the review proposed | The call succeeds and does something else than it says. An effect could be dated before its cause without an error, and KI-350 would remain |
| Check with the local clock that has advanced less | Refuses valid timestamps after every suspension, and a jump of both clocks still passes |
| Block the call until the time is confirmed | The calls are documented as free of I/O, and run on I/O threads |
| **Check again at the confirmation, and stop the writer** | Nothing wrong is stored, and the error names the value. It costs a takeover, only if the clock jumped and the value is invalid |

## Fix

`TimeHold` keeps what a log accepts while the clock is unconfirmed, and `lastTimestampMillis` does not change meanwhile. Each held append carries the raises that preceded it.
The cap in `computeTimestamp` is gone. The stopped writer's pending appends are unknown, as after every stop, because a clone may commit them (R29).

## Tests

`RunningClockScenarioTest`: `raiseToAJumpedClocksTimeIsRefused`, `raiseToAJumpedClocksTimeReachesNoEntry`, `heldRaiseAppliesOnlyToLaterAppends` and `importOfAJumpedClocksTimeIsRefused`.
The last one was an expected failure that required an `IllegalArgumentException`. It now requires the stop, and that the log lacks the record. The test that asserted the cap is deleted.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
