# Cancelled pushes blocked the rounds of periodic delivery

Topic: consumers. Date: 2027-01-10. Result: A stream stops counting as assembling when its pushes end.

**Symptom.** A lead from the consumer tests of 0.4.0, by an independent tester of 0.4.0 (a model). In a simulation with periodic delivery and a buffer of 1 MiB, a committed batch was not delivered within three intervals.

**Cause.** A push that ended inside a batch reserved 2 MiB of the buffer. Periodic delivery then cancelled the subscription, and the reservation stayed. No round starts while the buffer is full, so only the fallback after 3 s resumed the stream.

**Fix.** `RecordStream.advance` reports the state again. The partial batch is then as uncharged as that of a stream with a backlog.

**Test.** `ConsumerPollScenarioTest.roundsContinueAfterPeriodicDeliveryHasCancelledPushesInsideABatch`. Two earlier workloads did not reproduce it, because a node pushes a new commit whole. The test delays the subscription, so that the node reads the batch in parts.
