# Nodes ignored the cursors of 0.2.0

2027-01-09. Found by two independent testers (models), in the consumers and operator parts.

## How it showed

A consumer had committed everything in 0.2.0. After the upgrade, the nodes charged it for all stored records and expired it before it ran. Without a cap they kept those records until it ran.
`listLogCursors` was also refused for a principal that may read the log, but not the consumer's whole prefix.

## Cause

Only a running instance copied the old cursor shards, so nodes took the cursors as 0. The shards stayed in use for as long as the registration, and each names many logs.

## Fix

`CursorMigration` runs on the first voter of partition 0. It reads a consumer's shards from a quorum, stores the cursors on a quorum of each metadata log, and then clears `format2Id` in the registration.
Until then the cap charges that consumer nothing, releases count its cursors as 0, and clients read the shards. Afterwards clients of 0.3.0 skip the shards too. It also runs in clusters that 0.3.0 has upgraded.

Whoever sees the cleared id reads a quorum later, and so finds the cursors. A merge of forks may restore the id, which only repeats the copy. No format changes, so a rollback to 0.3.0 keeps the cursors.

A voter accepts these cursors only from a peer, but even for a log whose entry it lacks. A shard that names a lost log would otherwise keep its consumer exempt from the cap for ever.

## Test

`ConsumerMigrationScenarioTest.nodesCopyTheCursorsBeforeTheCapAppliesAndWithoutAnInstance`. `holdsRecordsThroughoutAndResumesAtTheOldCursor` now blocks the copy, so that it still covers the client's reading of the shards.

## Cost

Once per consumer: 32 reads, one write per cursor and one write to ZooKeeper. With TLS, nodes of 0.3.0 refuse the copy, so it finishes once a majority is upgraded. `listLogCursors` needs the wider right until then.
