# `consumer read` repeated records after SIGTERM

Topic: consumers. Date: 2027-01-10. Result: It commits every 64 KiB, and waits while its output makes progress.

**Symptom.** Find 5 of the consumer tests of 0.4.0, `consumer-read-repeats-records-after-sigterm`, by an independent tester of 0.4.0 (a model). With a downstream program that read 1 MB/s, the output ended inside a line, and the next run repeated over 15,500 records.

**Cause.** The command committed only after a whole poll of up to 64 MiB, and the shutdown hook gave up after 10 s.

**Fix.** A poll has at most 64 KiB or one batch. The hook gives up only after a timeout without a printed line, because a batch of 2 MiB can still take longer.

**Test.** `ConsumerReadIT.signalEndsASlowOutputAtTheCommittedRecord`. The script passes.
