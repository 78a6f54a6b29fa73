# Pages for a callback executor count as read-ahead

2027-01-09

Found by an independent tester (a model), client part. 400 replays on an executor held 220 MiB against a limit of 16 MiB, and exhausted the heap.

**Cause.** A demanded page was assumed to be delivered on arrival, but it waited in the executor's queue.

**Fix.** Such a page is charged until it leaves that queue. One that arrives without budget is dropped, and its stream then charges its pages in advance. Stalled subscribers can hold the whole budget, so each event loop
has four reserve slots of one page. A subscriber requests its next page after its callback, so that a blocked one holds no slot.

**Rejected.** Charging every first page in advance: its size is unknown, so either small logs would be throttled or large ones would exceed the limit.

**Cost.** While the budget is exhausted, a stream may read a page twice.

**Test.** `ReadAheadScenarioTest.pagesInTheQueueOfACallbackExecutorCountAsReadAhead`.

**What remains.** The pages in reserve slots, and one behind each running callback, are not charged, so `queuedPagesStayWithinTheReadAheadLimit` is expected to fail. No fix was run.
Subtracting the slots from the budget is no general fix: four records of 2 MiB per I/O thread take a whole budget of 16 MiB with two threads, and the application decides how many callbacks run.
A strict limit needs the eviction of pages that wait behind a blocked callback.
