# A restore after two imports lowered the epoch

2027-01-09. Found by an independent tester (a model), import part. A regression from [second-import-token](second-import-token.md).

## How it showed

A log was imported and opened without a token, twice, and reached epoch 3.69e15. A restore with only `setFirstSequences` then got epoch 1.84e15.
An acknowledged append of the source stayed unknown, and resolved as absent once the log had passed its epoch.

## Cause

A restore that does not know its source's epoch relies on that epoch being below a value derived from the time. `RestoredEpochs.computeMinEpoch` added that value to the known epoch, so the second import doubled it.

## Fix (R13)

The first open takes the time-based epoch itself if that exceeds the source's last known epoch by more than 2^16, or 64 ms. Otherwise it takes the sum, as before, which keeps two copies of a source with large tokens apart.

The greater of the time-based epoch and the last epoch plus 2^32 was rejected: it is 70 minutes ahead of the clock after two imports in a row, and gives two copies the same epoch.

## Tests

`RestoredOutcomeScenarioTest.restoreWithoutALastSourceEpochSkipsTheEpochsOfRepeatedImports`. `copiesOfASourceWithALargeTokenGetDisjointEpochs` covers the sum, and also passes without the fix.

## Cost and limits

No cost. A restore without `setLastSourceEpochs` still cannot exceed an epoch that is ahead of its client's clock: an application's large token, or the result of an earlier restore whose clock was wrong by more than the time between two restores.
`log import` always states the epoch.
