# Timeouts are reported as a lost archive

Topic: consumers. Date: 2027-01-11. Result: Fixed. Only answers that a node stores no copy count as a miss.

An independent tester of history numbers (a model) suspected it from the code. `ReadersAfterLossTest.consumerOutlastsTimeoutsOfArchiveReads` showed it: a consumer whose reads of an archive timed out failed with "has lost an archive",
and the error advised a commit beyond records that still existed. It needed no statement, because `mayHaveGivenUpDisk` also holds after `node add`.

Cause: `LogQuery` counted every failed load as a miss, and never reset the time of the first one.

Fix: a load is a miss only if every member of the partition answers `NOT_STORED`, and any other result resets that time. While a member is unreachable, the consumer therefore waits.
The earlier test of a lost archive had dropped the reads, and so asserted this bug. It now redirects them to an archive that no node has.

Health still mentions `consumer skip` after a `node add` if every zone lacks records. That stays, because its advice covers only consumers that have failed at those records, and the command refuses while a node has or may have them.
