# Accepted appends exceeded the reserve of a small node

2027-01-09. A lead that an independent tester (a model), storage part, read in the code. Shown in a unit test, not on a real process.

## How it showed

A store of 64 MiB accepted 10 MiB of appends as its volume filled. They never became durable, and neither did the truncation behind them, until another program freed space.

## Cause

The reserve was eight files, which is 4 MiB at that capacity. A node reads up to 8 MiB of appends and one more record before it can learn that no file can be created.

## Fix

The reserve is at least 10 MiB and three files.

## Test

`NoSpaceTest.writesTheAppendsThatItHasAcceptedWhenTheVolumeFills`.

## Cost

A node below 256 MiB allocates up to 7.5 MiB more at its start, within its capacity.
