# A restore appended every replaced snapshot

Topic: recovery. Date: 2027-01-10. Result: The plan of a restore and retention use the cluster's rule for the logs that a consumer holds.

Found by an independent tester of 0.4.0 (a model): find 2 of the backup tests of 0.4.0, `empty-prefix-consumer-restores-all-snapshots`. A review suspected the same in retention, which a test confirmed.

## How it showed

With a consumer of the empty prefix, a restore planned 1,290 records instead of 18, and filled the cluster. Retention kept those records too.

## Cause

`StoredConsumer.holdsLog` compared only the prefix.

## Fix

Uploads store the flags; see [the decision](restore-order-and-consumer-flags.md).

## Test

`StoredConsumerTest.restoresAndRetainsReplacedSnapshotsOnlyForAConsumerOfInternalLogs`. The script now exits with 0.
