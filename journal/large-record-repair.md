# Repair of large records ended the returning node

**Found by** an independent tester (a model), replication part.

## How it showed

A node missed one record of 2 MiB in each of 450 logs. When it returned, it exhausted its direct memory within 2 s, and again at every start.

## Cause

`Backfiller` charged each read to its window by the mean record size, which is 1 KiB after a start. It sent about 480 reads at once, and retained every response until the
journal took it, without correcting the charge.

## Fix

A response is charged with its real size. If that would take the window above 16 MiB, the response is dropped, and its replica's next read reserves that size.

## Cost

When sizes jump, one window of responses can cross the network twice. Starting the mean at the largest record would avoid that after a start, but not after a run of small records, so it was left.

## Test

`LargeRecordCopyScenarioTest.repairRetainsOnlyTheResponsesThatFitItsMemory`. Its first version passed without the fix, because the simulated disk took each response before the next one arrived. It now slows that disk.
