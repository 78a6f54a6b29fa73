# Partial batches exhausted the heap

Topic: client. Date: 2027-01-10. Result: The part of a batch is charged or dropped.

- **Found by:** an independent tester of 0.4.0 (a model): find 6 of the client tests of 0.4.0, `standbys-of-batches-exhaust-heap`, and find 1 of the consumer tests, `consumer-backlog-of-batches-exhausts-heap`.
- **How it showed:** 190 standbys, or a consumer with a backlog on 400 logs, ended with `OutOfMemoryError` in 128 MiB.
- **Cause:** A page that ended inside a batch released its charge, and its records stayed in the stream. Streams take turns, so all held a part at once.
- **Fix:** See [the design](read-memory.md).
- **Test:** `ClientMemoryScenarioTest` follows the references of a simulated client and sums the records that it holds. Without the fix, its cases for pushes, idle subscribers, an executor and a consumer exceed the bound of 76 MiB.
- **Script:** both exit with 0.
