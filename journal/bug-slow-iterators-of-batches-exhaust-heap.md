# Slow iterators over large batches exhaust the heap

Topic: client. Date: 2027-01-10. Result: Open as KI-520.

- **Found by:** an independent tester of 0.4.1 before its release (a model): find 3 of the memory tests, `slow-iterators-of-batches-exhaust-heap`. Release 0.4.0 has the bug too.
- **How it showed:** 150 iterators, each on one batch of 2 MB with 5 ms per record, ended with `OutOfMemoryError` in 128 MiB.
- **Cause:** An iterator returns its reserve slot when its thread has received the batch, and then holds the batch without a charge.
- **Options, neither built:** Keeping the slot until the batch is consumed deadlocks a thread that merges five iterators.
  Evicting the rest of a batch breaks the rule that a reader receives whole batches, because a truncation or an outage can fail the second read.
- **Change:** The manual and the changelog now state the limit.
- **Test:** `UnchargedIteratorTest.iteratorsThatPauseInsideALargeBatchHoldOnlyASlice` is expected to fail.
