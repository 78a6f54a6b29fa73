# Existing cursors could stop appends after an upgrade

2027-01-09. Found by an independent tester (a model), consumer part. A regression of [cursor-heap-limit](cursor-heap-limit.md), never released.

## How it showed

Nodes of 0.3.0 at 80% of their replica limit stored 900,000 cursors, which would count as another 21% after the upgrade. At the limit, new logs and appends after a takeover are refused.

## Cause

Cursors were charged to the limit that logs and segments had had to themselves.

## Fix

Cursors have a budget of their own, a quarter of the limit's heap, in addition to it. Only their excess counts. New consumers are refused from half of the budget in place of 1/32 of the limit.

Not counting the excess was rejected: cursors that fill an otherwise empty node, followed by logs, would have used twice the limit.

## Test

`CursorLimitScenarioTest.cursorsWithinTheirBudgetStopNoTakeoverAppendOrNewLog`. `nodesRefuseFurtherCursorsAndConsumersUntilADrop` now needs 64 consumers in place of 30 to reach the refusal.

## Cost

Replicas and cursors together may use 5/4 of the limit before new logs are refused. A node of 0.3.0 above that still needs more memory before its upgrade.
