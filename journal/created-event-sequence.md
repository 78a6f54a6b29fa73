# `CREATED` stated a sequence that nodes had released

Topic: consumers. Date: 2027-01-10. Result: The consumer asks the segment's voters first, and reports a later release.

**Symptom.** Find 6 of the consumer tests of 0.4.0, `created-event-states-wrong-next-sequence`, by an independent tester of 0.4.0 (a model). A new consumer received `CREATED` with `nextSequence=0`, and then a page from 100.

**Cause.** The event used the retained sequence of the metadata entry, which lags behind the nodes' releases.

**Fix.** A log without a cursor costs one more query before its `CREATED`. That alone is not enough: a node can apply a release after the query, if it decided on it before the registration. A `TRUNCATED` with the new sequence then precedes the page.

**Test.** `ConsumerSkipScenarioTest` has both cases. The script passes.
