# A tail keeps a push that is still arriving

2027-01-09

Found by an independent tester (a model), client part. At 2 Mbit/s, a record of 2 MiB needs 9 s. An established tail and a consumer received it only after 129 s and 167 s, with 32 and 42 MB of traffic and no error.
At 1 Mbit/s nothing arrived within 230 s. [The fix for appends and replays](large-frames-on-slow-links.md) did not cover pushes.

**Cause.** `SubscriptionTable.handleTick` ended the subscriptions of a channel whose ping was 0.2 s overdue, although the answer was only queued behind the push.
The push was discarded on arrival, and the next voter pushed another copy. A tail's return to its preferred zone cancelled an arriving push likewise.

**Fix.** A tail tries each voter once, and stays with the last one while the bytes of a message keep arriving. It does not return to its preferred zone meanwhile.

**The first fix** stayed with the first voter, and needed one copy. Another tester (a model) slowed only that voter's path: the record then took 35 s, where 0.3.0 needed 0.5 s through another zone.
The second fix counted voters that had failed long before, which a third tester (a model) showed. A subscription that has delivered records may now be left again.

**The third fix** undid the gain for a series of records, as a fourth tester (a model) showed: [slow-link-repeats-pushes](slow-link-repeats-pushes.md).

**Cost.** If the reader's own link is slow, it receives one copy from each voter, as a hedged read does.

**Tests.** `establishedTailReceivesALargeRecord`, `tailLeavesAVoterWhosePathAloneIsSlow` and `tailLeavesTheLastVoterIfThatBecomesSlowLater` in `SlowLinkTailScenarioTest`. A consumer uses the same code, and has no test of its own.
