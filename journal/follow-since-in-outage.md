# `log read --follow --since` exited during an outage

2027-01-09. Found by an independent tester (a model), commands part.

## How it showed

Started while two of three nodes were paused, the command printed that it was waiting, and exited with 1.

## Cause

The search for the first sequence is an operation with a timeout, unlike the tail that follows it.

## Fix

With `--follow`, the search is repeated after a timeout.

## Test

`LogCommandsIT.followsFromATimeThroughAnOutage`.

## Cost

None.
