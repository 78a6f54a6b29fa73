Superseded by [frame-pushes](frame-pushes.md).

# Delivery to a consumer of 10,000 logs

**Problem.** `bench/run-consumers 10000 300000 35` delivered every record at the offered rate, but seconds late. The
[setup](../docs/develop/consumers.md#figures) has one node per zone.

**Cause.** The consumer used 0.6 cores. The event loop of its zone's node was at 94-100%, and those of the other nodes at 51%. The first guess was that
tails kept reading pages and never subscribed; the node's profile shows pushes. A log gets 30 records/s, so nearly every record is a separate chunk
of the journal. A longer queue makes pushes larger but hardly cheaper per record, so the lag from the start decays slowly or not at all.

| Of 429 samples of that event loop | Share |
|---|---|
| Reads from the memory tier | 34% |
| Finding a committed log's subscriptions in a hash map | 22% |
| Finding its replica | 14% |

**Change.** The replica refers to its subscriptions, which removes the second row. Clearing the replica's observed flag during a read would remove the third too,
but that flag also tells the writer that the log has subscribers.

| Delivery p50; p99 | Before | After |
|---|---|---|
| Logs found under load | 5.4; 10.5 s. On an earlier build 4.0; 11.2 s, and 8.0; 16.8 s in a run of 70 s with a profiled consumer | 1.5; 3.4 s |
| Logs found before the load | 0.59; 1.6 s, on an earlier build in a run of 36 s | 0.79; 1.9 s in a run of 30 s |

These are single runs on a shared machine, and the second row shows no gain.

**Remaining.** Push the records of a frame when it commits, without a read per log, or move these reads off the event loop. The effect of the saturated
node on append latency was not measured.

## 2027-01-08: the target of 10 ms at 300,000 records/s is still missed

A queued read fixed its end when it was queued, so a saturated node pushed stale ranges. Now at most 64 reads per connection are submitted, and the other subscriptions take their end when their turn comes.
These runs also include the other changes of 0.3.0 until then. They ran on a VM with 8 cores, which the five processes saturate, and each figure is one run.

| 10,000 logs, delivery p50; p99 | 0.2.0 | With the limit | Also pushing from the frame |
|---|---|---|---|
| 100,000 records/s | 392; 1,493 ms | 198; 537 ms, and 231; 758 ms on a later build | 478; 2,997 ms |
| 300,000 records/s | 10.3; 20.0 s | 7.0; 18.9 s | 12.7; 24.0 s |

At 30,000 records/s, one run with the limit gave 41; 1,225 ms, and 0.2.0 was not run. At 20,000 records/s, side by side on a busy machine with 32 cores, it gave 1.9; 48 ms against 5.6; 183 ms.

The last column is a prototype that copied each frame's records and pushed them at its commit, without a read. It was not kept: it added about 140 lines and showed no gain. The comparison is not conclusive, because
only that run was profiled, and its build had no software prefetchers. At 300,000 records/s the subscribed node's loop was at 92%, and the other two were already at 67-71% with no subscriber. Its samples were spread over
cache misses per entry: finding the replica (14%), the digest bucket (10%) and the subscription (7%). With one record per push, about 1 us per record would have to suffice. Several nodes per zone divide this
work, which was not measured.
