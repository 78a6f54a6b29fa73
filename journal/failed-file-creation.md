# Appends used the reserve while no file could be created

Topic: storage. Date: 2027-01-10. Result: After a failed creation, the capacity grows only by files that the node has created.

**Found by** an independent tester of 0.4.0 (a model): find 3 of the storage tests of 0.4.0, `failed-file-creation-deadlocks-journal`.

**How it showed.** Another program had used all inodes. The capacity alternated between its setting and the allocated size, appends used up the reserve, and no log could be opened.

**Cause.** `FilePool.setLimits` ended the suspension once a second, and `SpacePolicy` then trusted the free blocks again.

**Fix.** `setLimits` now retries the creation. The suspension ends once the pool has created a file beyond its reserve, or has reached its limit.
One successful creation, as the tester proposed, would let each freed inode admit another burst into an incomplete reserve.

**Test.** `NoSpaceTest.keepsItsReserveIfFileCreationFailsDespiteFreeBlocks`.

**Script.** It passes: 12 rounds, in which every log was opened.
