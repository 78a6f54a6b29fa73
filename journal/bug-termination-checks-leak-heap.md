# Each call of waitForTermination retained a future

Topic: client. Date: 2027-01-10. Result: All calls share one future.

- **Found by:** an independent tester of 0.4.0 (a model): find 5 of the client tests of 0.4.0, `termination-checks-leak-heap`.
- **How it showed:** A test of `waitForTermination().isDone()` before each append exhausted 128 MiB after 1.5 million calls.
- **Cause:** Each call returned a copy, which its source references until it completes.
- **Fix:** Writers and the client return one `SharedFuture`, which no caller can complete. Weak references to the copies would lose the stages of `allOf`, which do not reference their sources.
- **Test:** `ClientMemoryScenarioTest.repeatedWaitsForTerminationRetainNoFuture`.
- **Script:** exits with 0, with 1 MiB of growth after 3 million calls.
