# A large batch could exhaust the heap at every start

2027-01-09. A lead that an independent tester (a model), storage part, read in the code. Shown in a unit test, not on a real process.

## How it showed

The replay of one batch of 32 MiB allocated 198 MB. Copied tails and repair can add 64 MiB to a batch while the previous write is slow, and a node of 512 MiB has a heap of 128 MiB.

## Cause

`JournalReader` joined a batch's records in one growing buffer, only to compute their checksum. It copied the entries twice.

## Fix

The checksum is computed window by window, and the entries are copied once.

## Test

`ReplayMemoryTest`.

## Cost

None.
