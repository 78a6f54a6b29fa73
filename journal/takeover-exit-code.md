# `log recover` exited with 1 after it had fenced the writer

2027-01-09. Found by an independent tester (a model), commands part.

## How it showed

With a short `--timeout`, the command reported a plain failure, and the live writer was fenced.

## Cause

An open that times out may have sealed the log, but its exception mapped to 1.

## Fix

`log recover`, `log truncate` and `log delete` exit with 3 if their open times out. `log append` and `log import` keep 1, which there states that no further record is in the log.

## Test

`PuffinCommandTest.reportsUnknownOutcomeIfATakeoverTimesOut`.

## Cost

These commands also exit with 3 if no node was reachable.
