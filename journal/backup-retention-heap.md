# An expiry ran out of heap

Topic: recovery. Date: 2027-01-10. Result: Fixed: expired versions are discarded while they are decoded.

An independent tester of 0.4.0 (a model) found it: find 2 of the restore tests of 0.4.0, `retention-exhausts-instance-heap`. The regular step of `--retention 45d` ended every start with 512 MiB.

**Cause.** `RunMerger` held all input manifests whole. Only their number had a limit.

**Fix.** It keeps only the blocks and the versions that the base needs, and the inputs have a limit of entries. See [the design](backup-manifest-memory.md).

**Test.** `ManifestMemoryTest`, and a small limit in a quarter of the seeds of `RandomBackupTest`. The script, with the generator adapted to `StoredConsumer`, exits with 0, and the base of 48 long runs is published.
