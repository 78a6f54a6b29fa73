# Storage

| Entry | Date | Result | Status |
|---|---|---|---|
| [storage-layout](../storage-layout.md) | 2027-01-06 | One journal is also the record store, so a short-lived record is written once | Partly superseded by [commit-interval](../commit-interval.md) |
| [storage-index](../storage-index.md) | 2027-01-06 | Each log has a tree of extents with only its root in memory, and checkpoints bound the restart time | Holds |
| [compaction](../compaction.md) | 2027-01-06 | Records were written once and not rewritten early, and the oldest files were compacted first | Superseded by [sorted-runs](../sorted-runs.md) and [space-reclamation](../space-reclamation.md) |
| [sorted-runs](../sorted-runs.md) | 2027-01-08 | Long-lived records are rewritten in sorted runs, which raised cold replay from 25-40 MB/s to over 1 GB/s | Holds |
| [space-reclamation](../space-reclamation.md) | 2027-01-08 | Compaction takes the emptiest files, and a full node keeps a reserve | Partly superseded by [full-volume-and-damaged-files](../full-volume-and-damaged-files.md) |
| [disk-footprint](../disk-footprint.md) | 2027-01-06 | A volume slowed down above 12 GB of distinct blocks, so files were released between checkpoints | Superseded by [node-deletions](../node-deletions.md) |
| [repeated-load-footprint](../repeated-load-footprint.md) | 2027-01-08 | The pages of deleted logs enlarged the footprint of a repeated load, so they count as long-lived | Partly superseded by [node-deletions](../node-deletions.md) |
| [memory-tier](../memory-tier.md) | 2027-01-08 | The memory tier grows with the journal, without a throttle | Holds |
| [storage-costs](../storage-costs.md) | 2027-01-08 | Checkpoints and scans of all logs were made cheaper for the event loop | Partly superseded by [node-deletions](../node-deletions.md) |
| [storage-faults](../storage-faults.md) | 2027-01-08 | Read errors, batches of an earlier start and missing files no longer lose records | Partly superseded by [verification-evidence](../verification-evidence.md) |
| [verification-evidence](../verification-evidence.md) | 2027-01-08 | A checkpoint holds a stamp of each verified file, so health cannot pass on a damaged copy | Holds |
| [full-volume-and-damaged-files](../full-volume-and-damaged-files.md) | 2027-01-08 | A node starts on a full volume and on damaged files, and refuses mounts without syncs | Holds |
| [export](../export.md) | 2027-01-08 | An export succeeds only if its directories prove it complete and consistent. An import keeps the sequences | Partly superseded by [export-coverage](../export-coverage.md) |
| [shared-commit-group](../shared-commit-group.md) | 2027-01-09 | A commit does not wait for another commit's refused cursor | Holds |
| [fenced-writer-replay](../fenced-writer-replay.md) | 2027-01-09 | A fenced writer replays no truncated records | Holds |
| [eviction-storm](../eviction-storm.md) | 2027-01-09 | Evicted busy clients back off | Holds |
| [trimmed-large-records](../trimmed-large-records.md) | 2027-01-09 | A clipped extent is measured in the background, so truncated bytes become free whatever their neighbors' sizes | Holds |
| [stale-format-1-manifest](../stale-format-1-manifest.md) | 2027-01-09 | Differing manifests of format 1 are both replayed | Holds |
| [packed-replay](../packed-replay.md) | 2027-01-09 | A replay that is too long for the heap keeps its chunks encoded until it may fold | Holds |
| [index-roots-on-small-heaps](../index-roots-on-small-heaps.md) | 2027-01-09 | Roots, walks, replays and the replica limit scale with the heap | Holds |
| [full-xfs-start](../full-xfs-start.md) | 2027-01-09 | A failed allocation counts only for a file with holes | Holds |
| [scrub-progress](../scrub-progress.md) | 2027-01-09 | The manifest stores the scrub's position and pause | Holds |
| [restored-storage-bounds](../restored-storage-bounds.md) | 2027-01-09 | Two tests have their original bounds, and short-lived records are not compacted for headroom | Holds |
| [large-batch-replay](../large-batch-replay.md) | 2027-01-09 | A replay checksums a batch without holding it | Holds |
| [memory-tier-after-restart](../memory-tier-after-restart.md) | 2027-01-09 | A restart within the process frees the previous memory tier | Holds |
| [reflink-reserve](../reflink-reserve.md) | 2027-01-09 | Shared blocks void the reserve, and no complete fix exists | Open |
| [empty-batches](../empty-batches.md) | 2027-01-10 | A run of empty batches now starts a checkpoint, as written bytes do | Holds |
| [failed-file-creation](../failed-file-creation.md) | 2027-01-10 | After a failed creation, the capacity grows only by files that the node has created | Holds |
| [sorted-runs-on-saturated-disks](../sorted-runs-on-saturated-disks.md) | 2027-01-10 | The suspected cause of the dips in goodput is confirmed. KI-490 is open | Holds |
