# Leaked clients stop a writer on the same host

Topic: client. Date: 2027-01-10. Result: Their reconnections sustain themselves, and evict every connection within 0.1 s. KI-487 is open.

Found by a model's test of 0.4.0. Three nodes had 448 file descriptors each. Beside an idle `log append`, one process built 300 clients that each opened a log. None of 3,000 further lines committed in 20 s, in three of three runs. Release 0.3.1 fails too, and 0.2.0 passed.

## Cause

This was traced in the simulator, with a limit of 56 connections per node.

1. An evicted channel stays closed only if it has sent nothing for 1 s. But a new connection sends `IdentifyClient`, `GetTime` or `RenewLeases`, and is evicted before that second ends. So it reconnects forever, and evicts another.
2. The idle clients open 2,000 connections per second to the three nodes, and each lasts about 85 ms. A fifth of them are probes of endpoints, which repeat every 50 ms.
3. `SessionBudget` identifies a client by its principal and host, so it evicts the writer's connections as soon as the others. A writer on another host is unaffected.
4. The writer's channels reconnect at independent times, so it keeps losing all of them, and repeats the recovery of R29.

## Fixes

Treating every evicted channel without a pending request or subscription as unused makes the test pass. But busy clients then skip their backoff: `ConnectionLimitScenarioTest` counted 9,253 connections, where it allows 5,400.

Next to try: count only the application's own operations as use, and let nodes evict connections that have carried no append or open first.

Test: `LeakedClientsScenarioTest`.
