# An earlier timeline was restored into its source

Topic: recovery. Date: 2027-01-10. Result: A restore refuses a cluster with the consumer of any of the store's timelines.

Found by an independent tester of 0.4.0 (a model): find 8 of the backup tests of 0.4.0, `earlier-timeline-restores-into-source`.

## How it showed

A restore of timeline 1 into the cluster of timeline 2 exited with 0, and fenced a live writer.

## Cause

The check looked only for the selected timeline's consumer, which the next timeline drops.

## Fix

It looks for those of all timelines.

## Test

`RestoreTargetTest`. The script now exits with 0.
