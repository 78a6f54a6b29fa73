# A join filled a volume, and no log could be truncated

Topic: capacity. Date: 2027-01-10. Result: Joins and barriers ask `AdmissionPolicy` before they store a tail.

**Found by** an independent tester of 0.4.0 (a model): find 1 of the storage tests of 0.4.0, `join-fills-volume-with-uncommitted-tails`.

**How it showed.** The volumes of b1 and c1 were full, and c1 restarted or paused. Then b1 grew beyond its capacity and completed no write. None of 20 logs could be opened or truncated, also after a restart of all nodes.

**Cause.** `PartitionJoin` stored every uncommitted tail of its sources. The journal then needed a file that could not be created, and only a later checkpoint could have released one.
A takeover's check also ignored the size of its tail, which on a node below 128 MiB can exceed the remaining files.

**Fix.** See [joins on full volumes](joins-on-full-volumes.md).

**Tests.** `FullVolumeJoinScenarioTest`, and `NoSpaceTest.sealsAndTrimsAfterTheLargestTailThatItAdmits`.

**Script.** It passes with a restart and with a pause, but the tails of those runs had only 1 and 6 MiB. An adapted copy appended 300 MiB/s, which left 52 MiB of tails, and restarted both full nodes.
The partition kept a quorum, and health named the waiting join. Seven of 20 opens failed until other logs had been truncated; then all succeeded, and health passed.
That run depended on an omission of tails that [was removed](omitted-tail-lost.md); such a partition now waits for space (KI-460).
