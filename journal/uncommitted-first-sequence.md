# A consumer adopted the first sequence of a failed import

2027-01-09. Found by an independent tester (a model), client part, by reading the code.

## How it showed

In the simulator: an import that was to start a log at sequence 1,000 stored its first entry on one node, and died. A consumer read that entry. Another client then created the log
at 0 on the other two nodes. The consumer waited at 1,000, and skipped every record below.

## Cause

`PrefixFollower` skips to the retained sequence of the latest entry, which need not be committed. Records that nodes have released stay released, but a first sequence is a choice
of the log's creator, and is final only once an entry commits.

## Fix

If no entry of the log is known to be committed, the consumer proves one before it skips anything.

## Test

`ConsumerProgressScenarioTest.ignoresTheFirstSequenceOfAnImportThatNeverCreatedItsLog`.

## Cost

One query for a newly imported log.
