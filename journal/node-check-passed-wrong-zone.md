# The check of a node passed a wrong zone

Topic: operations. Date: 2027-01-10. Result: The check compares the zone with the node's copy of the cluster state.

Found by an independent tester of 0.4.0 (a model): find 10 of the operator tests of 0.4.0, `node-check-passes-wrong-zone`.

## How it showed

`node check` exited with 0 for a node whose start then failed. The guide's list of keys to set omitted `zone`.

## Cause

Only the start compared the zone.

## Fix

`StartChecks` compares it too, and the guide names the key. A node that has never started has no copy, so only its start can compare it.

## Test

`NodeServerLifecycleTest.checkRefusesAnotherZoneThanTheStoredOne`. The script now exits with 0.
