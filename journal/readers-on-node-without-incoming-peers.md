# Readers wait on a node that its peers cannot connect to

Topic: reads. Date: 2027-01-10. Result: The node checks only its outgoing connections. KI-478 is open.

Found by an independent tester of 0.4.0 (a model): find 3 of the consumer tests of 0.4.0, `readers-stall-on-node-that-peers-cannot-reach`.

While ZooKeeper was down, a firewall rule dropped the traffic from peers and writers to one node's port. Readers in its zone received no record and no error for the remaining 64 s. With a cut in both directions, the delay was below 2 s.

Cause: `IsolationMonitor.checkPeers` tests the node's outgoing channels, but anti-entropy pushes states over incoming ones.

Fix to try: also require incoming pings from the peers. Counting requests is wrong, because idle anti-entropy sends none.

Test: `StaleSubscriptionScenarioTest.tailsLeaveANodeThatPeersCannotConnectTo`.
