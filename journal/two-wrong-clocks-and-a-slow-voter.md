# Two wrong clocks and a slow voter shift timestamps

2027-01-09

**Open.** Found by an independent tester (a model), client part. One of three healthy nodes was 300 s ahead, and a writer process that was also ahead opened 3,000 logs at once.
Up to 201 logs got timestamps 300 s ahead, although a majority of nodes had the right time. A single wrong clock shifts nothing.

**Cause.** `ClockQuery` ends a round after 0.5 s, although its two votes disagree and the third voter is responsive. `finishRound` then accepts an estimate without an agreeing quorum.

**Test.** `SlowClockVoteScenarioTest.twoWrongClocksShiftNoTimestampIfTheThirdVoterIsSlow`, expected to fail. It delays the third voter's status responses by 0.7 s.
