# The warehouse feed could not start after a partial write

2027-01-09. Found by an independent tester (a model), client part.

## How it showed

A write ended inside the `ü` of `ledger/zürich`. Every later start failed with `MalformedInputException`, while the consumer held records.

## Cause

`WarehouseFeed.recoverRows` decoded the whole file before it removed the incomplete row.

## Fix

It splits the bytes into rows, and decodes only complete ones.

## Test

`WarehouseFeedTest` cuts the file at every byte.

## Cost

None.
