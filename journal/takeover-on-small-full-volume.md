# A takeover's tail did not fit on a small, full volume

Topic: capacity. Date: 2027-01-10. Result: A node whose volume reduces its capacity becomes full early enough for one maximal tail.

**Found by** an independent tester (a model) before release 0.4.1: find 2 of the tests of full volumes, `takeover-refused-on-full-volumes 64MiB`. Release 0.4.0 does not have the bug.

**How it showed.** c1 was down, another program filled the volume of b1, and the writer died with two appends of 2 MB pending on a1. b1 refused that tail, so the log could be neither opened nor truncated.

**Cause.** Since [tails are admitted by size](join-filled-volume.md), a tail must end below the tail limit, which was a twelfth of the capacity and two files above the soft limit.
The full volume had reduced the capacity to 37 MiB, so that distance was about 4 MiB. The last admitted append can use 2 MiB of it, and a tail has up to 4 MiB.

**Fix.** `SpacePolicy` lowers the soft limit until the distance is 6.25 MiB. A configured capacity of at least 64 MiB already has that distance, so the limit changes only if the volume reduces the capacity to less than 63 MiB.
The tester proposed a larger reserve of files. That was not built, because appends use the reserve up to the soft limit.

**Cost and limits.** Such a node becomes full up to 4.25 MiB earlier. A third of the compaction limit remains for appends, so a volume below about 12 MiB has less than that distance.
The margin holds one tail. Appends that were accepted before the node measured the full volume, internal logs and other tails can use it first.

**Tests.** `NoSpaceTest.storesAMaximalTailAfterTheLastAppendOnAFullVolume` fails in all three cases without the fix. `acceptsAppendsOnAVolumeThatIsTooSmallForAMaximalTail` covers the lower bound.

**Script.** It exits with 0 with `PADDING_BYTES` of 0, 1,000,000 and 2,000,000, in one run each.
