# A standby with a slow load never caught up

Topic: ownership. Date: 2027-01-10. Result: It stays open as KI-450. Handovers and failovers complete, and each costs one load.

Suspected by an independent tester of 0.4.0 (a model) from reading the code, and confirmed by the test below.

## How it showed

If a load takes 2 s longer than the time between two snapshots, the standby loads one snapshot after another. With loads of 3 s, it loaded five snapshots in 20 simulated seconds, and applied no record.

## Cause

The owner truncates the records after the snapshot while the standby loads it.

## Attempts

I expected a handover to stall too, and let a successor that was overtaken twice report that it is ready. The test passed without that change, so I removed it. A successor only needs the records that were committed at the start of the move, and a later snapshot has them.

Two fixes for the standby were considered and not built. Buffering the records during the load needs memory in proportion to the load's duration, and does not cover a slow store. Delaying the truncation needs the standby's position, which the owner does not receive, and conflicts with freeing space at a limit.

## Test

`SlowStandbyTest`.
