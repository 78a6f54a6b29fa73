# One full volume and a pause stopped the cluster

Topic: capacity. Date: 2027-01-10. Result: A barrier waits for space, so the full voter still answers the paused node's join.

**Found by** an independent tester of 0.4.0 (a model): find 2 of the storage tests of 0.4.0, `one-full-volume-and-pause-stop-cluster`.

**How it showed.** Only b1's volume was full, and c1 paused for 3 s. Nothing committed afterwards, although a1 and c1 were healthy.

**Cause.** The controller removed c1, and the barrier copied a1's tails to b1, which [blocked its journal](join-filled-volume.md). The join of c1 then needed an answer from b1.

**Fix.** The barrier [waits for space](joins-on-full-volumes.md), and a silent voter [stays for the restart timeout](silent-voter-beside-slow-disk.md) beside a full one.

**Test.** `FullVolumeJoinScenarioTest.commitsResumeAfterAPauseBesideOneFullVolume`.

**Script.** It passes: commits resumed after each of eight pauses, and all 40 logs were opened.
