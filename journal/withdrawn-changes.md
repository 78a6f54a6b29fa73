Superseded: all four changes are in the product again, and passed [the later checks](promise-check-0.3.md#fourth-check-reused-connections-and-iteration-shares).

# Four changes withdrawn before their verification

2027-01-09

With all four, 100,800 fresh seeds passed, but `ChannelLivenessTest.rarelyReconnectsToStartingNodeUntilItsStartIsRecorded` failed, and the later modules' tests
and the independent check did not run. The code therefore returned to that of b7e5048d, which passed everything. Each commit can be applied again.

| Commit | Change | Evidence |
|---|---|---|
| 58c99fa3 | Prefetches a frame's rows | [7% of a node's loop](row-prefetch.md) |
| 7a2b2c2e | The simulator's store reports file verification | By reading |
| a65971ef | A client updates a route at its next use | See below. Its gain was not measured |
| 3cd5f94e | A large start reuses refused connections, spreads indirect probes and waits for the controller | It changes the reconnects that the failing test checks |

## Why each state change stalls a writer

`bench/run-scenario peak` had a p99 of 10 to 30 ms in the same second of most runs, that of the first new tombstone generation.
*Wrong guess:* the volume of lease renewals. With pages of 8 instead of 64 segments, that second had 24.8 ms against 24.7.
Profiles of single seconds showed that each I/O thread visits the routes of all partitions. Applying the state took each about 18 ms the first time, with class loading, and 7 ms the second.
