# Pending batches took three times their size

Topic: client. Date: 2027-01-10. Result: A stalled batch is on the heap once, in small arrays.

- **Found by:** an independent tester of 0.4.0 (a model): find 3 of the client tests of 0.4.0, `pending-batches-exceed-heap-limit`.
- **How it showed:** In an outage, 50 MiB of pending batches took 166 MiB of heap.
- **Cause:** A stalled frame was copied to the heap while its batches kept their bodies, and G1 rounded both arrays up to whole regions.
- **Fix:** Compaction drops the bodies, and a batch that returns from such a frame rebuilds its body from it. Compact frames and large waiting bodies use `ByteChunks`. See [the design](append-memory.md).
- **Test:** `ClientMemoryScenarioTest.stalledBatchesAreHeldOnceAndCommitAfterTheOutage`, and `stalledBatchesCommitAfterARestartOfAllNodes` for the rebuild.
- **Script:** exits with 0, with 52 MiB of heap for 50 MiB.
