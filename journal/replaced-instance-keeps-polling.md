# A replaced instance of a consumer group kept polling

Topic: consumers. Date: 2027-01-10. Result: It stops, as the manual says.

**Symptom.** Find 8 of the consumer tests of 0.4.0, `replaced-group-instance-keeps-polling`, by an independent tester of 0.4.0 (a model). After a second process had taken its member name, the first had no slots and no error.

**Cause.** The member only logged the conflict, and waited for the other process to end.

**Fix.** The instance stops with `ClosedException` if its fenced heartbeat log grows and the table lists another process with its name. Growth alone could be a recovery's. Members of owner groups still wait.

**Test.** `ConsumerGroupTest.instanceStopsWhenAnotherProcessTakesItsName`. The script passes.
