# A tail on a slow link discards a large push

2027-01-09

**Open.** Found by an independent tester (a model), client part. At 2 Mbit/s, a record of 2 MiB needs 9 s. An established tail and a consumer received it only after 129 s and 167 s, with 32 and 42 MB of traffic and no error.
At 1 Mbit/s nothing arrived within 230 s. A stall without end was not shown. [The fix for appends and replays](large-frames-on-slow-links.md) does not cover pushes.

**Cause.** `SubscriptionTable.handleTick` ends the subscriptions of a channel whose ping is 0.2 s overdue, and ignores `isReceivingMessage`.
The push is discarded on arrival, and the next voter pushes another copy. The copies also delay the query that would switch to pages.

**Test.** `SlowLinkTailScenarioTest.establishedTailReceivesALargeRecord`, expected to fail. It allows 40 s of simulated time, and the tail needs 53 s and six copies. A new tail, which reads pages, needs 26 s and three. No test covers the consumer.
