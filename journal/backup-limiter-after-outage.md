# A backup's uploads stayed serial after an outage of the store

Topic: recovery. Date: 2027-01-10. Result: Fixed for up to 8 connections: resets no longer reduce the limit, and slow uploads restore concurrency.

An independent tester (a model) found this regression of [the upload limit](backup-slow-link.md) before its release, with `limiter-never-recovers-after-outage`. With 0.5 MB/s per connection, the lag was 90 s and growing 90 s after an outage of 25 s.

**Cause.** Connection resets reduced the limit to 256 KiB, and only an upload below 5 s raised it. With a backlog, each upload took longer and ran alone.

**Fix.** A failure within 5 s changes nothing. `UploadLimiter` also admits a minimum number of uploads of any size. Each response raises it by one, up to 8, while an upload waits, and a timeout halves it.
The cost is that up to 8 uploads share a slow link, so each takes longer. Only 20 Mbit/s was measured.

**Open.** A backlog that needs more than 8 slow connections is KI-530. An unbounded minimum was rejected by reading, because it would remove the limit on a slow link. A complete fix must measure throughput.

**Test.** `UploadLimiterTest`. The script exits with 0: in one run, the lag was back at 3.5 s about 25 s after the outage, against 15 s in 0.4.0.
`backup-never-catches-up-on-slow-link` still exits with 0, and caught up after 134 s.
