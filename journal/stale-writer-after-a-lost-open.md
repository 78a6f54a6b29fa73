# A writer acknowledges records after the loss of its open

Topic: recovery. Date: 2027-01-10. Result: Nodes accept its appends until it receives the cluster state. KI-488 is open.

Found by a model's review of the journal and the manual of 0.4.0. [History numbers](history-numbers.md) name this window, but it had no test.

A false statement loses a writer's open, while its segment survives in another partition. In the simulator, a writer whose requests for the cluster state are dropped then acknowledges a record that no entry lists and no reader receives. A writer that has the state fails instead.

Cause: only the writer reacts to a given-up disk. The nodes of its segment check nothing about its metadata log.

Fix to try: let a node withhold acknowledgements on a connection until its client has confirmed a state that includes the last given-up disk. That changes the protocol, and it leaves the time until the node has that state.

Test: `UnnoticedLossTest.writerWithAStaleStateAcknowledgesNothingAfterTheLossOfItsOpen`.
