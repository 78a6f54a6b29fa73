# A restarted slot skipped the lost records

Topic: consumers. Date: 2027-01-10. Result: A restart discards the slot's pages and ignores its commits.

**Symptom.** Find 1 of the gateway tests of 0.4.0, `restarted-slot-skips-lost-records` and `restarted-slot-skips-lost-records-in-java`, by an independent tester of 0.4.0 (a model). An application discarded a poll, called `restartSlot`, and continued the manual's loop. The discarded records never arrived in 13 of 16 rounds in Python, and 28 of 30 in Java.

**Cause.** The restart was asynchronous, so later polls returned further pages of the old assignment. Their commit moved the cursor before the new assignment read it. A review suspected the same for `revokeSlot` after a cancelled poll, which a test with a callback executor confirmed.

**Fix.** See [the design](consumer-event-queue.md).

**Test.** `RandomConsumerGroupTest`, `ConsumerPollScenarioTest`, `EventBufferTest` and `test_consumer_group.py`. Both scripts pass.
