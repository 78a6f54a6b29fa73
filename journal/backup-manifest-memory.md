# Bounding the heap of the backup's manifests

Topic: recovery. Date: 2027-01-10. Result: A filter during decoding and a limit of entries per merge bound the heap without a new format.

## The problem

A manifest has one version per cursor sample or truncation. With 16 samples per upload, a long run has 131,072, which take about 20 MB of heap by calculation.
[A takeover](backup-restart-heap.md) held 64 such manifests, and [an expiry](backup-retention-heap.md) up to 256. Both need only a few entries per log.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Store the tails apart from the versions | It needs a new format, and leaves the stores of 0.4.0 in their crash loop |
| Only limit concurrent reads | One manifest has no bound: 625 logs that are truncated every second give five million versions |
| Fewer inputs per base | Each base copies all untruncated records, so `--retention 2557d` would copy them about 25 times as often |
| **Filter while decompressing** | The heap follows the logs and blocks. A takeover, `status` and an expiry use one `ManifestFilter` with different times |
| **A limit of 250,000 entries per merge** | A long run needs all its versions, so larger short runs stay, as they do above 4 GiB. A base takes fewer inputs |

The checksum is still verified before decoding, so the compressed manifest is in the heap. Those above 64 KiB share a 32nd of the heap.
Reading the code showed two further multipliers. Each uploader and each compaction thread had a cache of an eighth of the heap; they now have 1 MiB and 32 MiB. An instance reads one chain at a time per 64 MiB of heap, in batches of 32 uploads.

## Costs

- A reader that needs the history of a shard's last merged run fetches that manifest twice. An expiry also reads each input twice.
- With 512 MiB, a takeover reads 8 shards at a time instead of 64.
- A shard with more than about 29 versions per upload keeps its short runs, which makes [its listings](backup-run-listing.md) longer.

The merge of 256 uploads still holds all their entries, which grow with the number of active logs. A restore and `verify` still decode whole manifests.
