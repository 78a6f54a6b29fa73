# Concurrent iterators exhausted the heap

Topic: client. Date: 2027-01-10. Result: An iterator keeps the charge of its page.

- **Found by:** an independent tester of 0.4.0 (a model): find 1 of the client tests of 0.4.0, `concurrent-iterators-exhaust-heap`.
- **How it showed:** 300 replays with `iterateRecords` ended with `OutOfMemoryError` in 128 MiB.
- **Cause:** The stream released a page's charge when it passed the page to the iterator.
- **Fix:** The charge lasts until the last record is taken, and an iterator without one reads small pages. See [the design](read-memory.md).
- **Test:** `IteratorMemoryTest`.
- **Script:** exits with 0.
