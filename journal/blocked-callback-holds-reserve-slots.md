# A blocked callback stops other readers

2027-01-09

**Open.** Found by an independent tester (a model), client part. With 16 MiB of read-ahead, one reader had 24 replays whose callbacks blocked on an executor.
A replay and a tail of another log then neither delivered nor failed until the callbacks returned, against READ-11. One subscription per reader does not show it, nor does 0.3.0.

**Cause.** A page keeps its read-ahead bytes or its reserve slot until it leaves its reader's `CallbackQueue`. Pages of the reader's other subscriptions queue behind the blocked callback and take all slots of the event loop.
The wait for a slot in `PagePrefetcher.readDemandedPage` has no timeout.

**Test.** `BlockedCallbackScenarioTest.blockedCallbackDelaysNoOtherReader`, expected to fail.
