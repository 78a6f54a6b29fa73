# The documented rollback of quotas never passed health

Topic: operations. Date: 2027-01-10. Result: The guide and the error name the end marker.

Found by an independent tester of 0.4.0 (a model): find 9 of the operator tests of 0.4.0, `rollback-with-quotas-never-healthy`.

## How it showed

After `quotas` was removed, the nodes reported `CONFIG_FILE_UNUSABLE` and advised `quotas: []`, which 0.3.1 refuses.

## Cause

A file without the key and without the end marker looks cut. The marker was accepted, but neither the guide nor the error said so.

## Fix

Both name it. The guard stays, because a cut file would otherwise drop all quotas.

## Test

`NodeServerLifecycleTest.refusesFileThatHasLostItsLimitsSinceTheLastStart`. The script follows the old guide, so it still exits with 1. A copy that writes the marker exits with 0.
