# A takeover on a slow store reads only eight shards at a time

Topic: recovery. Date: 2027-01-10. Result: Open as KI-533: narrowing the permit gained too little.

An independent tester (a model) found it: find 6 of the upload tests of 0.4.1, `takeover-reads-eight-chains-at-a-time`. With 512 MiB of heap and 300 ms per request, a start needed 41 s to reach a watermark, against 6 s with 0.4.0 and 6.7 s with 4 GiB.

**Cause.** [The heap bound](backup-manifest-memory.md) admits one shard per 64 MiB, and its permit covers all requests of that shard's takeover.

**Attempt.** The commit "Fix three regressions of the backup's start and takeover" held the permit only for the manifests. The script then took 30.9 s, in one run on a loaded machine. The change also put the listings of all 64 shards into the heap at once, so the next commit reverted it. A fix probably has to reserve heap by the size of each manifest.

**Test.** `ManifestMemoryTest.takeoverOfOneSmallUploadHoldsNoPermitDuringRequests` is expected to fail.
