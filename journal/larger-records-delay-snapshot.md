# Larger records delayed a snapshot

Topic: ownership. Date: 2027-01-10. Result: Fixed. The owner counts the bytes since its last snapshot.

An independent tester of 0.4.0 (a model) reported this as find 2 of the groups tests of 0.4.0, `larger-records-delay-snapshot-until-full`. After 300,000 small records, 214 MiB of large ones caused no snapshot, and the nodes filled.

The size since the last snapshot was the number of records times their lifetime mean. It is now a difference of byte counts. Only a takeover estimates it, from above.

Test: `GroupLimitTest.largerRecordsReachTheIntervalByTheirOwnSize`. The script now exits with 0.
