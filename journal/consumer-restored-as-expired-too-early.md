# A consumer was restored as expired before its expiry

Topic: recovery. Date: 2027-01-10. Result: An expiry counts only from the first watermark that shows it.

Suspected by an independent tester of 0.4.0 (a model), as a lead of the backup tests.

## How it showed

A restore to a time inside an outage of the backup registered a consumer as expired that had expired only later in that outage.

## Cause

The plan merges the lists of consumers before and after the time, and the later registration of a name won.

## Fix

An expired registration that only a later list shows no longer replaces an unexpired one. The backup has the consumer's records, so it skips none. A list is read after its watermark, so an expiry between the two still counts too early; the consumer's open then fails, and skips nothing.

## Test

`StoredConsumerTest.restoresAConsumerAsExpiredOnlyFromTheFirstWatermarkThatShowsItsExpiry`.
