# Continuous backup

Topic: recovery. Date: 2027-01-10. Result: 64 hash chains that the store alone fences, and a watermark that subtracts the clock bound, restore every log to one causally closed time.

## The problem

The only backup stopped every node, nothing survived the loss of a region, and seven years of the customer's 1.2 GB/s would need an exabyte of disks.
The logs are independent, but payments cross them. A restore that cuts each log at its own point can have a credit without its debit.
[The internals page](../docs/internals/backup.md) states the resulting design. This entry has the alternatives.

## Who uploads, and in what units

| Option | Verdict |
|---|---|
| Nodes upload closed segments | Segments close only at takeovers, so the recovery point has no bound. Replicas may have gaps, and every node would need credentials and a new trim rule |
| An object per log and second | 104 billion requests a month, about $518,000 at $5 per million |
| **A consumer group, with an object per slot and second** | 166 million requests, about $830. R26 already holds the records, and is simulated |

The prices are assumed list prices, and none of the rejected options in this entry was built. Other systems' public bug reports supplied nine rules, which `DataLossRulesTest` and `BackupInstanceTest` check:
an unknown outcome never justifies a deletion; release only after a durable commit; never reuse a name for a replacement; the store alone is always restorable; hold before uploading;
load all state before deleting; holds survive membership changes; collection must not race compaction; stop when fenced, and verify each next sequence.

## Fencing

`If-None-Match` on numbered objects fences only while those objects exist. After a compaction has deleted number n, a paused uploader can create it again, and would then release records that no chain has.

| Option | Verdict |
|---|---|
| A control log per shard, and `verifyOwnership` before each commit | The first plan. It needs 64 more logs and a fenced state, and makes the store's safety depend on the cluster |
| Check that n-1 still exists | Two paused uploaders defeat it: one repeats its write of n-1, and the other then finds that |
| Never delete the chain: a small object per upload, and the data elsewhere | Twice the writes, and 5.5 million permanent objects a day |
| Delete only after a grace period | Unsafe for a longer pause, and needs clocks |
| **List the runs that reach n, and compare their hash** | One listing per commit, at most every 1.5 s. It needs no ownership at all |

My first version confirmed only before a commit. That is wrong: a stale uploader can write the deleted numbers up to the end of a run, and then the *live* next number, with a wrong predecessor hash.
It now also confirms at each bound of a run.

Compaction needs no ownership either, once the bounds of runs are fixed multiples. Two compactors then write equivalent runs, and the loser's parts are collected with the inputs.
A base that ended at any run could overlap a concurrent long run in part, so it ends only where a long run does.

## The watermark

"Every record with a timestamp up to T" cannot be promised: a paused writer can commit an old timestamp at any later time. What holds is that a record with a timestamp up to T was *accepted* before T + 1.6 s,
so its cause was *acknowledged* before then. The watermark is therefore the consumer's progress minus 1.6 s. A late record is harmless whether or not a restore has it, because its effects are dated after T.

A variant without clocks exists: a time is safe if no record up to it appears between two successive rounds over all logs. It would save 2.1 s of the recovery point, but the rounds of all instances would have to be ordered. I did not build it.

A cause can also be dated *after* its effect, if its writer's clock is ahead. I planned a minimum timestamp as a parameter of each of the six forms of append. Timestamps never decrease within a log,
so one method, `raiseTimestamp`, is equivalent, and costs the append path nothing.

Three causes were not obvious:

- A snapshot is an effect of the records that it covers. After a takeover by a member whose clock is behind, it could be dated before them, and the restored group would refuse the log.
- A truncation is an effect of its snapshot, and has no timestamp. It is dated 1.6 s after its observation. One that preceded the backup is in every restore, so it sets the earliest time.
- In the ledger, the record that empties the outbox is an effect of the credit. Without its minimum, a restore *loses* money.

## Consumers

Reading all cursors every second would cost more than the progress rounds. An old cursor only repeats records, so each shard samples 16 logs per upload. A consumer without a sample starts at the truncation point
of the last watermark at which it was not registered. Starting it at the restored truncation point would skip records, and starting it at the first stored record could restore years.

## The auditor's hash

A hash of the objects' bytes would not survive compaction, and a hash by time would change when a late record arrives. Each record therefore keeps its upload's number, which compresses to almost nothing,
and a verification recomputes each upload's hash from the merged run. The head hash names a watermark, and through it one upload of each shard.

A chain does not show the loss of its last objects. Each instance therefore replaces one small receipt per interval. Only the uploads of a killed instance's last second have none.

## Timelines

I first let a restore mark its cluster, so that `backup start` would begin the next timeline by itself. A test restore that is started with the production flags would then take the store over,
and the production instances would be refused at their next start. The operator therefore names the number. Unlike a flag such as `--new-timeline`, a number is harmless if it stays in a unit file.

## What the simulation found

The first version sent overlapping requests on virtual threads, so the store could inject faults only into some, and a seed took 6 s. With the executor as a property of the store, every request can fail or pause, a seed is repeatable, and it takes 0.7 s.
That version found that a paused restore could combine one shard's old watermark with another's new expiry, and report a missing watermark instead of an expired time.

Each of these changes was then tried on the 60 seeds of `RandomBackupTest`:

| Change | Failing seeds |
|---|---|
| No minimum timestamps in the application | 60 |
| The reader does not list again | 60 |
| Truncations are dated without the clock error | 44 |
| The watermark ignores the clock error | 39 |
| Retention ignores consumers | 26 |
| No earliest time | 24 |
| A consumer without a sample starts at the truncation point | 15 |
| No confirmation before a commit | 5 |
| No confirmation at the bound of a run | 2 |
| One listing of the runs instead of two; a base that ends at any run | 0 each, so each got a scripted test |
