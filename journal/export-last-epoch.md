# An export omitted a log's last epoch

2027-01-09. Found by an independent tester (a model), import part. [second-import-token](second-import-token.md) was incomplete.

## How it showed

Token 7 appended, and token 9 took over without a record. After an export and an import, the stale token 8 opened the log, and epoch 9 resolved as absent instead of expired.
The same happened to an acknowledged append of epoch 9, if its log was exported again between an import and the first open.

## Cause

Only the line of a log without readable records had `Reservation.getLastEpoch`. Other logs had only the epochs of their records, and an import writes those in epoch 1.

## Options

| Option | Assessment |
|---|---|
| A last line with a null payload for every log | Scripts that follow the manual would take the log for empty, or count a record too many |
| The last epoch as the last record's `epoch` | It misstates the record |
| **A new field in every line** (chosen) | The import of 0.3.0 ignores unknown fields, and a file that was cut or filtered by line keeps the value |

## Fix

Every line has `lastEpoch`. The import reserves the greatest `epoch` or `lastEpoch` of a log's lines; a missing field counts as 0.

## Tests

`ImportIT.refusesTokensUpToALastEpochWithoutRecords` and `ExportFileTest.readsTheGreaterOfEpochAndOptionalLastEpoch`.

## Cost

14 to 32 bytes per line. A script that refuses unknown fields must accept this one.

## Still open

A file that 0.3.0 exported lacks the value, so no import can know it. `node export` of 0.3.1 reads the directories of 0.3.0, so export them again.
`RestoredOutcomeScenarioTest.exportWithoutALastEpochRefusesTheSourceTokens` is expected to fail.
