# Repeated losses of all connections stop logs that are never truncated

Topic: protocol. Date: 2027-01-10. Result: Each recovery adds a segment. KI-485 is open.

Found by a model's review of the journal and the manual of 0.4.0, which described it as a [capacity limit](connection-renewal.md).

In the simulator, 20 logs on nodes with a limit of 100 replicas stop at the fifth loss, with six records each, and still wait 2 minutes later.

Cause: a writer that has lost all its connections cannot exclude a clone of itself, so R29 closes its segment and starts another.

Fixes to try: grants that a node can revoke, with which a writer could continue its segment, or merging small closed segments.

Test: `RepeatedConnectionLossScenarioTest`.
