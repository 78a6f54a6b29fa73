# A second import consumed the next fencing token

2027-01-09. Found by an independent tester (a model), restore part. A regression from [restored-epochs](restored-epochs.md).

## How it showed

The source wrote with token 7. After the import of an earlier and then a later export, an open with token 8 failed with `FencedException`. No record or outcome was wrong.

## Cause

The first import ended with an open at epoch 7, to fence the source's tokens. An epoch has one open, so the second import needed epoch 8.

## Options

| Option | Assessment |
|---|---|
| Omit that open | A stale token would end the reservation, which gives wrong outcomes |
| A new field in the metadata entry | Clients of 0.3.0 could not read the log |
| The source's last epoch plus 1 as the oldest resolvable epoch | Clients of 0.3.0 would pass it, and reuse the source's later epochs |
| **2^62 - 1 plus the source's last epoch as the oldest resolvable epoch** (chosen) | It states the least token in an existing field, and still expires every epoch for 0.3.0 |

## Fix (R13)

`Reservation` has that encoding, and `setLastSourceEpochs` supplies the epoch. It replaces `setRestoresExistingLogs`, which no release had. The import writes in epochs 1, 2 and so on, and opens a new log once instead of twice.
An ordinary opener reads the reservation from its grants, and fails with `FencedException` if its token does not exceed that epoch. An export of a reserved log without records states the source's epoch again.

## Tests

`ImportIT.secondImportAcceptsTheNextFencingToken` and `repeatedImportConsumesNoTokenAndAnExportKeepsTheSourceEpoch`, and `RestoredOutcomeScenarioTest.restoredLogAcceptsOnlyTheTokensAboveTheLastSourceEpoch`.

## Cost

A client of 0.3.0 does not know the encoding, so its stale token can open the log until the first ordinary open, as after an import by 0.3.0. Its outcomes are expired. The manual's `log recover` prevents both.

## Still open

If the target's own epoch has reached the source's last one, the import's open still takes the next token. That happens with older copies of the source, after a refused open with the source's last token, and if the source's token is below the number of imports.
No fix exists while a token is an epoch: the import must fence to add a record or a reservation, R2 grants only a greater epoch to a new owner, and it grants that epoch once. The error is explicit, and a greater token succeeds.
`RestoredOutcomeScenarioTest.secondRestoreAcceptsTheTokenAfterTheLogsOwnEpoch` is expected to fail.
