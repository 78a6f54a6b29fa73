# The gateway's queue hid polls from a consumer group

Topic: consumers. Date: 2027-01-10. Result: Each poll of a caller is one poll of the group.

**Symptom.** Finds 7 and 8 of the gateway tests of 0.4.0, `polling-group-member-exceeds-poll-timeout` and `planned-move-repeats-records`, and finds 4 and 5 of the tests from public bug reports, by an independent tester of 0.4.0 (a model) each. Under a backlog, a Python instance lost its slots although it polled, and a planned move repeated up to 1,210 records.

**Cause.** The gateway took up to 8 MiB from the group, and answered further polls from its own queue. The group saw none of those, and `SlotRevoked` waited behind them.

**Fix.** The gateway polls with a limit of 1 MiB, and has no queue. See [the design](consumer-event-queue.md).

**Test.** `ReadAndConsumeTest.revocationDoesNotWaitBehindABacklog`. Both scripts pass.
