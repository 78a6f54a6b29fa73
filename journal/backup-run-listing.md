# Each reader of a backup lists all runs

Topic: recovery. Date: 2027-01-10. Result: Open as KI-402. No fix was built.

[The backup's design](backup.md) recorded this limit. `Catalog` lists a shard's runs twice for each reader, takeover and compaction step, and `backup status` also lists every object for its size.
A shard gains 11 runs per day, or 340 if its short runs are too large to merge.

The listing is also the proof that a chain has no gap. An index or a third level of runs would be a new format, and would need its own proof. `AgedStoreTest` shows the bug.
The 98 s of `backup status` that a tester measured had [another cause](backup-restart-heap.md), because that store had only 65 objects.
