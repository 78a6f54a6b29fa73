# The cap expired a consumer on stale cursors

2027-01-09. Found by two independent testers (models), in the commands part and among the leads.

## How it showed

A consumer committed every record before its truncation. One node was paused for 0.25 s around a commit, and the consumer expired. After a rebalance, a consumer expired for records that it had committed
since the move.

## Cause

A release round asks one voter for the cursors, which is safe for a release, because an old cursor only delays it. The same answer was stored as what the consumer holds. It also stayed
stored while rounds skipped the segment, as they do on a former member.

## Fix

Release rounds no longer account for anything. `HeldLogMeasurement` reads each log's cursors from a quorum (R17) with `GetStatus`, which 0.3.0 answers too. A scan sums only what it has confirmed itself,
and only on voters, so no old value survives.

An exact scan keeps the truncation indexes of the scan before it, and reads all cursors later. Cursors and trim indexes only rise. Its total is therefore at most what the consumer held at one
instant, the start of that scan, although it visits the logs one after another. The expiry is not written if its turn at the metadata store comes more than 2 s after the scan.

The same mistake had a third form. A consumer without a cursor was charged from the node's own trim index, which may lag. A node that had missed a release could so expire a consumer that had just
registered. The exact scan takes the trim index from a quorum too.

Extending `ReleaseLimits` with every consumer's cursor was not built. It would save requests, but nodes of 0.3.0 could not have confirmed anything, and its size grows with consumers times segments.

## Test

In `ConsumerCapScenarioTest`: `voterThatMissesACommitCausesNoExpiry`, `formerMemberChargesNothingAfterTheCommit` and `newConsumerIsNotChargedForRecordsThatAQuorumHasReleased`.

## Cost

While records are held, a node sends up to 2,500 status requests per second to each other zone, with or without a cap. The metrics and the cap lag by one pass: 16 s for 40,000 held segments.
The metrics omit a log whose metadata log has no quorum. Nodes of 0.3.0 keep their own rule until they are upgraded.
