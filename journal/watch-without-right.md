# A node that lacked a rule hid logs from a consumer

2027-01-09. Found by an independent tester (a model), commands part.

## How it showed

A consumer opened while one node still lacked its rule. It received 46 of 60 records, and no error, also after the rollout.

## Cause

The node accepted the watch and omitted each name that the principal could not read. Its listings omitted them too. A consumer without logs that lost its right on all nodes retried for ever.

## Fix

A node refuses a watch unless the principal may read the whole prefix, and so the client uses another voter. A consumer's listings set the new field
`requiresAllLogs`, with the same check. The consumer fails with `RequestRefusedException` once no quorum is left beside the voters that deny its watch or its connection.

## Test

`WatchRightsTest`, and the two tests `ConsumerProgressScenarioTest.failsWithoutLogsIf...`.

## Cost

Nodes of 0.3.0 ignore the field, so the fix is complete only when all nodes are upgraded. The check of a watch also protects clients of 0.3.0.
