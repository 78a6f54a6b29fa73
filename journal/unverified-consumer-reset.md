# A writer could reset another principal's consumer

2027-01-09. Found by an independent reviewer (a model), in the code of the fix for [cursors-beyond-the-end](cursors-beyond-the-end.md). No release had it.

## How it showed

A principal with `write` on one log sent `ResetConsumers` with the id of any consumer of that log. The running instance failed, and all its cursors were reset, including those of logs that the principal could not read.

## Cause

The node executed the opener's claim without a check.

## Fix (R26)

`LostCursorQuery` reads three states in turn, each from a quorum: the log's cursors, its entry, and the position of its open segment. The node resets only the named consumers whose cursor exceeds that end.
While a named consumer remains, it answers with a retryable failure, because only another voter may have the cursor.

The first plan compared the local cursor with the end that the requester's entry settled. That verifies nothing: every consumer passes that end once the writer has appended.
One replica cannot know the current end either, because the open segment may be in another partition, and a cursor can arrive before an entry.

## What it does not cover

A faulty writer can still settle too low an end, and so discard its log's committed records. The claim is then true. docs/security.md states this.

## Tests

`GivenUpDiskTest.falseClaimOfALostRecordResetsNoConsumer`. `consumerReceivesTheRecordThatReplacesALostOne` covers a true claim.

## Cost

An open that finds a cursor beyond the end takes three more round trips between nodes, and needs a quorum of its new segment's partition. It times out if the only voter with that cursor fails during the open; the next open succeeds.
Other opens and the append path are unchanged.
