# Recovered segments could exhaust a small heap

**Found by** an independent tester (a model), limits part. The first fix of [recovery-at-replica-limit](recovery-at-replica-limit.md) had caused it. **The excess is fixed; the wait is open.**

**How it showed.** 22,000 logs used 84% of the limit of a 128 MiB heap. After three restarts of the cluster, a new owner opened them, appended and truncated. Nodes reached up to 114,585 replicas.
In one run of three, two exited with `OutOfMemoryError`. In the others, opens or truncations timed out, and appends waited for minutes. Without that fix, nodes reached 101,000 replicas, and the appends committed.

**Cause.** Recovered segments could use all the heap that joins may use. That is 3/2 of the limit from 384 MiB, but over twice the limit at 128 MiB, where mass takeovers and truncations need the rest.

**Fix.** They use at most 3/2 of the limit on every heap. Nodes then stayed near 100,000 replicas, and none exited.

**What remains.** The tester's script failed in one of two runs. In that one, under heavy load and with heap histograms taken, the new owner's appends were pending 4 minutes after its truncations, and the replica count had not fallen. In the other, all had committed after 3 minutes.
[refusals-overload-a-full-node](refusals-overload-a-full-node.md) has the probable causes. At the same proportions in the simulator, tombstones expire and the appends commit (`newOwnerContinuesAfterItsTruncationOnASmallHeap`), so no test shows that wait.
The simulator does show opens that time out, because the recoveries' empty segments fill the takeover reserve.

**Cost.** Below 384 MiB, appends and opens wait after fewer losses. In the simulated case 15 of 42 opens succeed at first, instead of 31. Nothing per append.

**Tests.** In `WriterRecoveryScenarioTest`, `recoveredSegmentsLeaveTheWorkingMemoryOfASmallHeap` fails without the fix, with 195 replicas at a limit of 100. `newOwnerOpensAllLogsAfterRepeatedLosses` is expected to fail.
