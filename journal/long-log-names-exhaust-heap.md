# Long log names exhausted a node's heap

Topic: capacity. Date: 2027-01-10. Result: A log's replicas and subscriptions share one name. The replica limit still does not count that copy (KI-465).

Found by an independent tester of 0.4.0 (a model): find 3 of the limits tests of 0.4.0, `long-log-names-exhaust-node-heap`.

**Symptom.** With 24,000 names of 255 bytes, consumers and repeated takeovers, a node with a heap of 128 MiB exited with `OutOfMemoryError` after about 105 s.

**Cause.** Each replica, tombstone and subscription kept the copy of the name that its request had decoded, about 300 bytes. The budgets assume a short name.

**Fix.** `LogName.decode` interns names of 64 bytes or more in a weak map. That one place covers requests, joins and the recovery of the store. An entry costs about 70 bytes, so shorter names are left alone.
Decoding a long name takes a lock and a lookup, once per request that has the name.

**Test.** `LogNameSharingTest`. The script passes (one run). In three of its ten rounds, 5 to 1,959 of the 24,000 opens failed, which the script accepts; their cause was not traced. During it, a node had 24,001 names for 91,711 replicas and 24,532 subscriptions, and 91 MiB of live objects.

## What stays open

The shared copy has up to 360 bytes, and `ReplicaLimit` does not count it. That is a quarter more than the budget where a node has two replicas of each log, and nearly half where it has one, as in a large cluster.

Adding it to `getUsedRatio` was not tried, for this reason: a node that 0.4.0 has filled to its limit would restart at 1.23 or more. Takeovers wait from 1.125, and only an owner can truncate or delete a log.

The design to try counts the bytes of distinct long names in `ReplicaTable.register` and `remove`, and adds them only to the refusals that leave a way out: new logs, first records and copies.
A subscription to a log without a replica on the node would count its name in `SessionBudget`. `LongNameScenarioTest` is the expected failure, and should then assert the refusal of new logs.
