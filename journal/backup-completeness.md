# Proving that a backup is complete

Topic: recovery. Date: 2027-01-10. Result: The cluster's cursors prove a loss that the store hides, and a head hash can cover what retention keeps. Neither needs a new format.

## The problem

Four finds had one cause: the backup let the store prove its own completeness. An empty shard looked like a new one, and a short chain like a current one.
The invariant is that a chain has no gap, reaches every cursor that the backup has committed, and never changes an earlier restore.

## Evidence outside the store

Only the chosen option was built.

| Option | Verdict |
|---|---|
| Receipts | They show a lost end at once, so every reader uses them. They roll back with the store, so they do not suffice |
| Never skip beyond the truncation point | It misses committed records that were truncated, and those of deleted logs |
| Refuse an unknown log that starts above 0 | An import creates such logs |
| A count of uploads in 64 logs of the cluster | It needs opens at every handover, and the backup could not release space at a replica limit |
| **Read the backup's own cursor before each skip** | One query per skipped log, and one method, `PuffinClient.readCommittedSequence`. `listLogCursors` does not tell a cursor from a release, and fails for a deleted log |

A deleted log keeps its cursors. The choice therefore also closes a documented limit: a rollback that lost only a log that was created and deleted. The earlier entry assumed that this needed a count of uploads.
A cursor proves a loss only in a chain that was read after it, because another instance may have uploaded meanwhile.

`RandomBackupTest` now deletes an object or a shard, or rolls the store back, with and without receipts. It fails with the uploader of 0.4.0.
Its seed 1949 found a further fault of 0.4.0: if a merged run was missing but its uploads existed, a later merged run made the searches treat those uploads as if they listed every log. That order is now a gap.

## Costs

- Each assignment, `status`, `read` and restore reads the receipts, of which every stopped instance leaves one.
- A store that loses an upload with a receipt ends the timeline, even if no record was released yet. Before, the uploader silently wrote another history.
- A running instance finds a gap before its last upload at the shard's next compaction, up to 256 uploads later. A listing before every commit would only move the window: the store can lose an object after the commit too.
- An altered object or a lost part still only fails compactions and `verify`, because a copy or a deletion of the bad run can repair it.

## Later uploads and earlier restores

A restore takes no version from beyond the first upload that reaches its time. No uploader dates such a version earlier, so this changes only forged chains. I did not make it a rule of the verifier, because a clock step under 0.4.0 could then block compactions for good.

The same bound for records would be sound only while all clocks keep their bound. Without it, a restore to a time well before the watermark has every cause, whatever the writers' clocks did. Late records therefore stay, and `verify --head` names their logs.
It cannot fail for them, because an import and a paused writer cause them too.

## Tokens after a gap

A restore before a missing object now takes each log's epoch from the surviving later runs. An epoch that only the lost object had is unknown to the store, so no restore can fence it.

## What retention keeps

No upload's hash covers a base. The earlier idea, a running hash per log, needs a new format and leaves the old bases uncovered. But retention keeps exactly what a restore to a later time needs, so a hash of that state does not change at an expiry.
With `--retention`, or after an expiry, the head hash therefore also covers each log's version and untruncated records at its watermark. The text has the same form, and the verifier accepts either kind. It reads those records a second time for each such head.
Truncated records from before the expiry that a consumer still holds remain uncovered.

A removal of the receipts alone stays unreported. It loses no data, a killed instance may have written none, and the cursors and the head hash detect the shortened chain that it could hide.
