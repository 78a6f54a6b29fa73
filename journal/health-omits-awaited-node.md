# Health did not name the node that joins waited for

Topic: membership. Date: 2027-01-10. Result: Fixed. Health takes the awaited nodes from the rule that joins use.

**Found by** an independent tester of 0.4.0 (a model): find 6 of the history tests of 0.4.0, `health-omits-awaited-node-at-level-5`.

**Symptom.** `SOURCE_MISSING` said "waiting for the state on ,", and offered only `trust-disks`, although the start of a1 ended the wait.

**Cause.** `BlockedJoins` omitted every lost member, but joins awaited one that a later proposal had named as continuous. Conversely, it could name a replaced member that no join awaited.

**Fix.** `JoinRule.listAwaitedNodes` serves health and `trust-disks`.

**Tests.** `JoinRuleTest` has this case. It also checks for every set of answers that the list is empty exactly if the join may proceed, and that the listed nodes' answers end the wait. The script exits with 0.
