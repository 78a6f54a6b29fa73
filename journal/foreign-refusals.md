# Only the intended node can refuse a client

Topic: client. Date: 2027-01-10. Result: A refusal before the handshake's end is permanent only if the node has confirmed its identity; any other server is an unreachable node.

**Problem.** A tester (a model) stopped all nodes, and gave two of their addresses to nodes of another cluster. Writers and tails ended with `RequestRefusedException`, although the client had its cluster id.
The client counted `PERMISSION_DENIED` from a majority of addresses as its own cluster's decision. Four refusals precede the check of the identity: a node that requires TLS, a TLS alert for the client's certificate,
a missing access rule and an unsupported version. Besides, another cluster at *all* addresses failed every operation through the endpoint probe, and one such address ended a waiting administration command.

| Option | Result |
|---|---|
| Check the identity first, on the node | Needed, but it covers neither TLS nor another cluster that runs an older release |
| Retry every refusal of a handshake | A writer whose access rule is revoked would wait for ever |
| Send `Welcome`, then the refusal | A client of 0.3.1 resets its backoff at `Welcome`, and would repeat the TLS handshake every 50 ms |
| A new message with the cluster id | A new format, which a level 5 cluster may not use |
| A fixed prefix in the description, sent only after the identity has matched | Chosen. Two other failures are already recognized by a prefix |

`NodeChannel` applies the rule in one place. On a channel to a known node, every other refusal becomes `UNAVAILABLE`, so no caller needs a list of codes. On a channel to an endpoint it becomes `WRONG_IDENTITY`, and is reported
only if all endpoints agree and the client has never reached its cluster. A wrong id or missing TLS settings thus still fail at once.

**Cost.** A TLS alert cannot name a cluster. A running client whose certificate expires, or loses its trust, now waits as in an outage and continues with renewed files, where its writers used to end. The same holds for a revocation while
the nodes run 0.3.1. A principal without rights can learn a node's cluster id and node id, which are not secrets.

**Test.** `ForeignNodeScenarioTest`.
