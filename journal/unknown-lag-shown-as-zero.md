# An unknown lag was shown as 0

2027-01-09. Found by an independent tester (a model), commands part, and for expired consumers the tester of the consumers part.

## How it showed

`consumer list` showed a lag of 0 and exited with 0 for a consumer whose logs the caller could not read, and for six expired consumers that had each missed about 40,000 records. `ConsumerLagBinder` uses the same call.

## Cause

The query summed a listing that nodes had filtered by rights, and counted released records as committed. Reading the code showed a third case: during an unfinished open it used a lower bound of the log's end.

## Fix

The listing requires the right to read the whole prefix. `listConsumerCursors` fails for an expired consumer, and the other two queries omit it. All three read the registry again at their end, and wait for the exact end of each log.
`consumer list` then shows `?` and exits with 1, and the gauges are NaN.

## Test

Three tests of `ConsumerCursorScenarioTest`, and `RunawayLogIT.capExpiresAStoppedConsumerUntilItIsDropped`, which had expected exit code 0.

## Cost

One more round trip per query. `consumer list` lists a prefix without logs once more for each of its consumers. Nodes of 0.3.0 still filter the listing.
