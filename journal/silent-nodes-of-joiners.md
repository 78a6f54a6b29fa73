# Health missed the nodes that only a joiner cannot reach

Topic: membership. Date: 2027-01-10. Result: A blocked joiner reports the nodes that it cannot reach, and health and `trust-disks` count them as missing.

An independent tester (a model) found this before the release: find 3 of the cluster tests of 0.4.1, `witness-wait-beside-isolated-zone-is-not-named` and `witness-wait-is-not-named --peers`.

**Symptom.** Joins waited for a [zone witness](whole-zone-witnesses.md) that the operator reached and its peers did not. Health had no `SOURCE_MISSING`, and `trust-disks` printed "0 remain blocked" and changed nothing.

**Cause.** `UnavailableSources` counted only the nodes that had not answered the command, but a join needs answers to its own node.

**Fix.** While a join of a partition without a quorum lacks responsive sources, `SilentNodeTracker` samples all registered nodes once per second. Those that are silent in two successive samples are the new field `NodeCheck.silentNodeIds`.
`JoinerReports` adds them to the missing nodes. The statement is then the one that an operator with the joiner's connections would send, so `JoinRule`, `DiskTrust` and the request are unchanged.

Both sides of a network partition report each other. The joiners that reach the most nodes take precedence, and a report counts only if a majority of zones remains. A node that refuses the metadata store is never added, because it is evidence of a later history.
Health names the waits that remain without proposing `trust-disks`, and the command counts their partitions as blocked.

| Not built | Why |
|---|---|
| The union of all reports | An isolated joiner would make every other node missing |
| The controller's `DOWN` condition | It is stale without a controller, and the controller's links are not the joiner's |
| Counting a witness that responds with a refusal | `trust-disks` would give up the node that has detected a restored ZooKeeper |

**Cost.** A blocked joiner connects to every node. Health names such a wait about 2 s after the nodes count as unresponsive. Release 0.4.0 skips the field, and its nodes report nothing.

**Tests.** `ZoneWitnessScenarioTest` has four new scenarios. Three fail without the reports, and the fourth checks that an isolated joiner does not make the voters of a quorum missing. Both scripts exit with 0.
