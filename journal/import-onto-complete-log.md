# An import onto a complete log inverted outcomes

2027-01-09. Found by an independent tester (a model), final part. [import-onto-prefix](import-onto-prefix.md) was incomplete.

## How it showed

The target started from older copies of all directories, which had every record of a log, but not its later takeovers. After `log import`, the next open received an epoch of the source, whose absent append then resolved as committed.

## Cause

The import opened no log that had all records and the file's last epoch, so nothing was reserved.

Reading showed a second path, which a test then confirmed. A reservation's end was fixed at the import. Two copies of a restored cluster therefore gave their first opens the same epoch, and a further import saw nothing to do.

## Fix (R13)

- The import opens every log that has no reservation for the file's last epoch. It asks whether the log's current epoch is expired, which only a reservation causes.
  An expired epoch of the file would prove nothing, because the source may itself have been restored.
- The first ordinary open computes its skip from its own time, not from the import's. It thus exceeds what a copy has granted earlier, unless the cluster's clocks are behind that copy's.

## Tests

`ImportIT.expiresTheSourceEpochsOfACompleteLog` and `RestoredOutcomeScenarioTest.openSkipsTheEpochsThatACopyHasGrantedSinceTheRestore`.

## Cost

An import that is repeated after an application has opened a log, but before it has appended, fences that writer and expires its outcomes. That state equals the older copy's. The manual already requires stopped applications.
