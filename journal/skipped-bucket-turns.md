# Some busy buckets never had their turn

2027-01-10

**Found by** the developers, who read the code for a cause of a long `NOT_SYNCHRONIZED` after a zone outage. It is shown by a unit test only, and may not be the cause of [that report](repeated-segment-deletions.md).

**Cause.** Differing buckets that keep changing [take turns](digests.md#a-bound-per-round), and a bucket was due only in exactly its round. A pass of four or more pages skips rounds. If its length shared a factor with the period of the turns,
half of those buckets or more were not sent for as long as they kept differing. Health and the removal of tombstones waited for them. That needs over 12,000 changed buckets per peer, or a pass that is as slow, and 128 differing ones in a partition.

**Fix.** A bucket stays due after its round.

**Test:** `VoterComparisonTest.sendsEveryBusyBucketWhenPassesSkipRounds`.

**Cost.** A pass of several rounds captures the buckets of all those rounds, which is the intended rate of about 128 per partition and round. Its effect on an overloaded node was not measured.
