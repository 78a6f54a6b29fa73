# `getLastTimestampMillis` ignored held appends

Topic: time. Date: 2027-01-10. Result: The bound includes the time of a held append by the monotonic clock. No bound exists after a suspension that stops that clock.

Found by an independent tester of 0.4.0 (a model): find 7 of the history tests, `held-append-exceeds-last-timestamp`.

After a pause of 3 s, an append was dated 3.3 s after the bound that the writer had returned while it was pending. A held append has its predecessor's timestamp until its release.

`TimeHold` now records the monotonic time of each held append plus the clock's error, up to 2 s. That is right after a pause, and after a step of the wall clock in either direction.

If a suspension has stopped the monotonic clock, the process cannot tell it from a forward step of the wall clock, and both remedies are worse than the bug:

- The clock that has advanced more gives a true bound, but a year ahead after a step. Applications pass the bound to `raiseTimestamp` in another process, which would refuse it in documented use.
- Dating the held appends no later than the returned bound makes the promise true by construction, but stores timestamps that are too old by the length of the suspension.

If both clocks stop, no local bound exists at all. The Javadoc names this remainder. The bound of a committed record, which is the documented use, was always right.

Tests: `lastTimestampBoundsAnAppendThatIsHeldAfterAPause` and `lastTimestampOfAHeldAppendIgnoresAStepOfTheWallClock` in `RunningClockScenarioTest`.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
