# A slow probe made a backup instance release its shards

Topic: recovery. Date: 2027-01-10. Result: Fixed: a probe causes a poll timeout only after 10 s or more.

An independent tester (a model) found it: find 4 of the upload tests of 0.4.1, `probe-gives-up-shards-on-slow-store`. With `--interval 100ms` and 4 s per request, the only instance released its shards six times in 30 s.

**Cause.** The polls stopped at the start of [a probe](backup-unresponsive-store.md), and the poll timeout of 30 intervals was shorter than the store's latency.

**Fix.** If the poll timeout is below 10 s, the polls continue for the difference. The default interval is not affected. A store whose latency exceeds both 10 s and 30 intervals still counts as unresponsive.

**Test.** `StoreProbeTest`. The script exits with 0, and the instance keeps its shards. Its lag still grew throughout the script's 30 s, to 32 s against 28 s with 0.4.0.
