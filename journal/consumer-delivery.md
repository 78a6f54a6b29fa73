# Delivery to a consumer of 10,000 logs

**Problem.** `bench/run-consumers 10000 300000 35` delivered every record at the offered rate, but seconds late. The
[setup](../docs/consumers.md#figures) has one node per zone.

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
