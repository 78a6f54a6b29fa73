# A consumer at the subscription limit could not commit

2027-01-09. Found by an independent tester (a model), who followed leads from code reading.

## How it showed

One consumer of 40,000 logs on nodes with 512 MiB received its records. Every commit timed out with "the nodes may be overloaded".

## Cause

Near its limit, a node refuses the requests of connections that hold more than their share, and the consumer's subscriptions counted against its commits. The refusal was recorded in the
consumer's scope, and not in that of the waiting commit.

## Fix

A connection has a separate share for calls, subscriptions and watches. A tail whose subscription is refused polls, as before. A commit that times out names the last problem of the cursor writes.

## Test

`ConsumerProgressScenarioTest.commitsAndFindsLogsAtTheSubscriptionLimit`, which fails without the fix in two of its five seeds, and `namesTheProblemOfACommitThatTimesOut`.

## Cost

None.

## Rejected or failed

A lower limit for subscriptions would have made tails poll that get pushes today.
