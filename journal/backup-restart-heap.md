# A backup instance ran out of heap at each start after a long run

Topic: recovery. Date: 2027-01-10. Result: Fixed: a takeover keeps only the end state of a manifest.

An independent tester of 0.4.0 (a model) found it: find 1 of the restore tests of 0.4.0, `restart-after-long-run-exhausts-heap`. With 512 MiB or 1 GiB, every start ended in `OutOfMemoryError`. `backup status` took 98 s on the same store.

**Cause.** All 64 uploaders decoded their last long run at once, with 131,072 versions each, and each had a cache of an eighth of the heap.

**Fix.** They decode incrementally and keep only the tails, and the heap limits how many do so at once. See [the design](backup-manifest-memory.md).

**Test.** `ManifestMemoryTest`. The script exits with 0; its generator needed the two new flags of `StoredConsumer`. With 512 MiB, `backup status` took 5.2 s on that store, and that of 0.4.0 took 32.6 s, in one run each on a loaded machine.
