# Readers wait on a node that has no heap for their logs

Topic: reads. Date: 2027-01-10. Result: The node treats an absent replica as an idle log. KI-477 is open.

Found by an independent tester of 0.4.0 (a model): find 2 of the consumer tests of 0.4.0, `readers-stall-on-node-without-heap-for-replicas`.

Node a1 had 512 MiB, the others had 2 GiB, and there were 56,000 logs. Appends to 30 new logs committed, but a consumer in zone a completed only 8, 0 and 0 of them in three runs, and tails 10, 0 and 3. No error appeared in 60 s, and health named only the other nodes.

Cause: `AntiEntropy.handleSynchronize` creates no replica while `admitsCopy` is false. `SubscriptionService.pushRecords` treats the absent replica as an idle log, and an idle subscription has no timer.

Fix to try: let `IsolationMonitor` also require `admitsCopy`. If no voter qualifies, readers must poll, or consumers would stop just when space must be freed.

Test: `StaleSubscriptionScenarioTest.tailsLeaveANodeWithoutHeapForTheirReplicas`.
