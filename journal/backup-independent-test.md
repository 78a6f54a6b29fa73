# An independent test of the backup

Topic: verification. Date: 2027-01-10. Result: 58 restores lost no record and had no credit without its debit, but a store that lost objects under a running instance broke the whole backup.

## Question

The backup's own tests run against a model of a cluster, or in one test process. Does it keep the promises of [its manual](../docs/operate/backup.md) with real processes, real stores and wrong clocks?
This test shares no code with those. Its checks come from the manual, and a few of its cases from reading the stores and the restore planner.

## Method

Each run started three nodes, two backup instances and three servers of the ledger example. Twelve threads sent payments, most of them between shards. Two more processes wrote 24 logs with fencing tokens,
batches of up to 1,000 records, records of up to 2 MiB, truncations, deletions and re-creations. A slow consumer committed up to 6 s late. The expected content came from the writers' acknowledgements and from a separate consumer.

| Part | Faults |
|---|---|
| Instances | SIGKILL of one or both, SIGTERM, pauses of up to 20 s |
| Ledger servers and one node | Pauses, and SIGKILL of a server |
| A directory store | Full, read-only, absent, and in one run an empty mount point |
| MinIO behind an HTTP proxy | Status 409, 500 and 503, resets, lost and truncated responses, timeouts, and writes that arrive up to 50 s after their connection has closed |
| Clocks, through libfaketime | A node at +20 s, instances at +45 and -0.9 s, writers at +0.9, -0.9, -7 and -3,600 s. In the last four runs the writers' clocks also jumped by up to 0.48 s every 2 s |

The timelines had run lengths of 16 and 64 uploads, so that both levels of compaction and the retention happened within minutes. A reader and `verify` with earlier head hashes ran meanwhile.
After the faults, the run waited for the watermark, killed all nodes and deleted their data. Each restore went to a new cluster. Its time was the watermark, the earliest time, a random time, or within 1 ms of a random credit.

| Promise | Check after each restore |
|---|---|
| Every record up to the time, and no later one | Each log's range, payloads, timestamps and batch positions |
| Batches stay whole | Neither bound of a log is inside one |
| Causes | Each credit has its debit, and each delivery its credit. A ledger server starts from the restored snapshots, and its 36 balances must equal a serial execution |
| Truncations, deletions and creations | No truncation applies before it was requested, and each log that existed is there |
| Tokens | The last token before that time is refused, and a greater one is accepted |
| Consumers | The slow consumer receives everything from its last commit on, including truncated records |

The checker reported each of eight errors that were planted in a real restore's dump. With `raiseTimestamp` removed from the ledger, two of three restores failed the check of causes, one of them with a credit without its debit.

## Results

| Store | Variant | Payments | Records | Restores | Violations |
|---|---|---|---|---|---|
| Directory | | 10,135 | 128,762 | 10 | 0 |
| MinIO | | 19,318 | 203,053 | 5 | 0 |
| Directory | Retention of 40 s | 21,433 | 190,446 | 5 | 0 |
| Directory | The backup starts 30 s after the writers | 11,785 | 106,963 | 4 | 0 |
| Directory | After the first fixes; empty mount point | 19,264 | 176,285 | 10 | 1 |
| MinIO | After the first fixes; retention of 40 s | 28,337 | 239,786 | 4 | 1 |
| MinIO | After all fixes but the last; timeouts | 24,321 | 193,217 | 10 | 1 |
| Directory | After all fixes | 13,681 | 125,925 | 10 | 0 |

The three violations are the last finding below. The watermark was 2.5 to 3.1 s old when the nodes were killed. Eighteen of the restores were killed twice and continued, and fifteen of those had created logs before a kill.

`verify` found 31 of 31 altered, shortened, extended, removed and swapped objects or directories. Two removals that included the receipts needed `--head`, as the manual says. A removal of only the receipts is not reported.

These cases passed too: prefixes; a truncation before the upload; nodes that filled up during an outage; two restores in a row with tokens and a second timeline; two concurrent restores;
a kill during a compaction with parts, at the default run lengths; a TLS cluster with the manual's access rules; and the refusals of a wrong bucket, wrong credentials, missing rights, another prefix and another cluster.

## Findings

| Finding | State |
|---|---|
| A store that was unmounted for 18 s left an empty mount point, which received 1,189 uploads. The instance continued after the remount, and its watermark metric stayed fresh, but all 64 chains had a gap. A return to an older copy did the same, and the instance kept committing | Fixed. It waits in the first case, and stops in the second |
| One missing object prevented every restore, even to an earlier time or of another prefix | Fixed. The error names the last time before the object |
| `backup read --since` omitted records that the store lacked, without an error | Fixed |
| A restore into its idle source cluster succeeded | Fixed |
| A restore ended at the first truncated response to a listing | Fixed |
| An instance on an unmounted store silently started a second backup | It logs a warning |
| A log that was created after the restore's time accepted its old tokens | Fixed |
| A restore before a missing object accepts the tokens after that object | A limit in the manual |
| If the store returns to an older copy while no instance runs, a log that was created and deleted in the lost interval goes unnoticed | A limit in the manual |
| A deleted log that was created again before the restore's time, and had no new record yet, was restored as deleted. A re-creation was dated after its observation, so the window included any outage of the backup | Fixed. It is dated like a first creation |

Each fix was confirmed with the script that had shown its bug. Only the last finding came from the random runs. Their store faults at first made requests fail, whereas the worst bug needed a store that accepts writes and then loses them.

## Wrong guesses

- Constant clock offsets test little, because a client corrects them: in the first run, about 95% of the sampled timestamps were within 0.1 s of the true time. Jumps below the detection threshold kept errors of up to 0.3 s throughout. No sampled error exceeded 1 s, so the bound of 1.6 s was not reached.
- A kill at a random delay after the restore's first message often came before its first log. Later runs waited for the nodes' replica count to rise.

## Not tested

The targets for throughput, requests and latency; Amazon S3 itself; encryption that succeeds, because that MinIO had no key service; network file systems; retention at the default run lengths;
wrong clocks in a majority of zones; more than one node per zone; a node's failure during a restore; and a forged chain with valid hashes.
