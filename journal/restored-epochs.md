Superseded in part by [second-import-token](second-import-token.md), [import-onto-complete-log](import-onto-complete-log.md) and [restores-without-reservation](restores-without-reservation.md).

# A restored log answered for its source's epochs

2027-01-09. Found by an independent tester (a model), operator part.

## How it showed

Epoch 1 appended sequences 0 and 1, and epoch 2 sequence 2. After an export and an import, `resolveAppend` said `ABSENT` for the acknowledged append of epoch 2, and `COMMITTED` for sequence 2 of epoch 1.

## Cause

The import wrote every record in epoch 1, and later opens used the source's epochs again. A restore with `setFirstSequences` did the same.

## Options

| Option | Assessment |
|---|---|
| Import above the export's greatest epoch | Later epochs of the source may have only absent appends, which a reused epoch reports as committed |
| Export the last promise too | Files of 0.3.0 lack it, and an incomplete export or one of old disks understates it |
| Import at a very high epoch | An application with its own fencing tokens could never open the log |
| **Reserve the epochs until the first ordinary open** (chosen) | It needs no knowledge of the source and no new format |

## Fix

`RestoredEpochs` (R13). When a client with `setFirstSequences` opens a log at its first sequence, it sets `oldestResolvableEpoch` to its epoch plus 2^32 plus 1,024 per millisecond of Unix time, so every earlier epoch is expired.
The time term covers a source that was itself restored. Further opens by such clients keep low epochs and extend the reservation. The first other open ends it:

- Without a token, it seals again at the reservation's end.
- With a token, which exceeds the source's epochs by contract, that token becomes the oldest resolvable epoch.

In both cases every resolvable epoch belongs to this cluster. `log import` finally opens each log at the greatest epoch in the file, which fences stale tokens and moves the reservation above that epoch.
A repeated import opens no finished log. The export now states a deleted log's epoch, also if it never had a record.

## Tests

`RestoredOutcomeScenarioTest`, `ImportIT.expiresTheSourceEpochsAndAcceptsTheNextFencingToken` and `RecordExporterTest`.

## Cost and limits

- An import opens most logs twice, and the first ordinary open takes another round.
- The restoring client's own epochs are expired too. So are those of 0.3.0 clients until a later client has opened the log.
- A command without `--epoch` that ends the reservation takes an epoch near 2^51, above most applications' tokens.
- A writer of 0.3.0 can lower the oldest resolvable epoch again, when it forgets the import's range: after a truncation, 256 further ranges and the outcome retention.
- A log that the file does not name starts at epoch 1. Files of 0.3.0 omit deleted logs. Logs that 0.3.0 has imported are not repaired.
