# An expired consumer reported deletions without their records

Topic: consumers. Date: 2027-01-10. Result: A deletion that passes undelivered records needs a confirmed registration.

**Symptom.** Find 4 of the consumer tests of 0.4.0, `expired-consumer-reports-deletion-without-records`, by an independent tester of 0.4.0 (a model). A paused instance expired, and then reported `DELETED` for up to 40 logs whose records it had never delivered.

**Cause.** Only a skip of released records confirmed the registration. `SlotProgress` had the same flaw, because its listings omit deleted logs.

**Fix.** A deletion goes through `FollowedLog.skipTo`. Each progress round ends with a request to one partition, and confirms the registration if the client's state then lacks the consumer. That costs one round trip and three requests per round. Asking all partitions would cost more than the round's listings. By reading, a progress event can therefore still pass a log that was created, filled and deleted before the expiry has reached that one partition.

**Test.** `ConsumerSkipScenarioTest`, and `RandomConsumerGroupTest.expiredGroupPassesNoUnprocessedRecord`. The script passes.
