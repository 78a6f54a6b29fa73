# A backup never caught up over a slow link

Topic: recovery. Date: 2027-01-10. Result: Fixed: bytes in flight adapt to the link, and only a stalled transfer times out.

An independent tester of 0.4.0 (a model) found it: find 1 of the reports tests of 0.4.0, `backup-never-catches-up-on-slow-link`. At 20 Mbit/s, an instance sent 1,205 MB of a backlog of 256 MB in 600 s, and stored 10 MB.

**Cause.** All 64 shards shared the link, and a timeout of 60 s per attempt aborted them together.

**Fix.** `PacedHttpClient` aborts an upload only after 60 s without progress. `UploadLimiter` starts at 16 MiB in flight, grows after fast uploads that delayed others, and halves after a timeout or an upload above 30 s.
Two options were rejected by reading. Without the limit, no upload ends until all do, so the full buffer stops the polls and the instance loses its shards. A limit that shrinks whenever uploads take a few seconds would serialize a store that is slow per connection.
The cost is a few rounds of uploads until the limit has grown on a fast link. That has not been measured.

**Test.** `UploadLimiterTest`, `PacedHttpClientTest` and `S3StoreTest.sendsUploadsAboveTheLimitOneAtATime`. The script exits with 0: in one run, the instance sent 263 MB and caught up 141 s after its start, of which the link needs 108 s.
