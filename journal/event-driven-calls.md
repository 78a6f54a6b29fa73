# Calls wait for events, and backlogs do not time out

2027-01-08

## Problem

After a 10 s loss of quorum, a writer with 40,000 logs on one I/O thread never acknowledged again in 6 of 14 runs. Every 50 ms tick visited every quorum call and retransmitter, and the timer was set again
before the tick ran. Once a tick took 50 ms, the loop alternated between a tick and one small socket read, so the calls timed out faster than their responses were read.

40,000 simultaneous opens on starved cores had the same shape. A request that timed out at 400 ms was sent again although it was only queued at the node, whose first response was then dropped. Opens timed out
after 10 s in the client's own queue, and their callers started them again.

## Decisions

| Work | Now |
|---|---|
| A tick visited every call | A call waits for one event: the next tick after a failure, a change of its route, or a channel that can take a request. They are resumed in time slices |
| Calls sent requests to silent nodes, with retries | They wait for the channel, which probes by itself |
| After an outage all calls proceeded at once, and all finished last | A channel has at most 2,048 unanswered requests of calls. The others wait in the client, oldest operation first; a refused call goes to the end |
| A channel scanned all requests when one was due | One FIFO queue per timeout |
| A queued request timed out | Its timeout starts again while the node answers earlier requests. One that a later response overtakes is lost, and expires as before. Failure detectors keep plain timeouts |
| A queued operation timed out | Its timeout starts again when an older operation succeeds. The older ones are finite, so every operation still ends |
| `PeriodicTimer` set the next run first | It does so afterwards, which leaves a whole period for the sockets |
| Retransmitters | [Deleted](one-replication-path.md) |

## Wrong guesses

- Excluding the time in the client's queue from the timeout is not enough. Calls without a quorum give up their permits, so after an outage no operation is in that queue.
- Resuming calls in the order in which they began to wait failed in the simulator. The oldest opens were in flight when the quorum was lost, began to wait last, and timed out behind 11,000 younger ones.
- Reporting an operation as blocked as soon as it waited for the first cluster state released every permit of a starting client. It is reported at the next tick.
- At first only resumed calls observed the limit per channel, because permits seemed to bound new ones. Renewals and truncations have no permit: in the forced livelock 570,000 requests were outstanding, their tombstone
  generations expired in the queue, and the writer acknowledged nothing for 30 s after its starvation ended.
- We suspected Netty of running due timers without polling. It fetches them once per iteration, so timers needed no queue of their own.

## Measurements

The livelock can be forced: `bench run --logs 160000 --rate 60000 --io-threads 1 --set truncation.retention=2s` on three local nodes, with the writer stopped for 80 ms in every 100 for 75 s. Each row is one run.

| Build | Machine | While starved | Afterwards |
|---|---|---|---|
| 0.2.0 | 32 busy cores | No acknowledgement after 35 s | None in the remaining 65 s |
| 0.2.0 | 8-vCPU VM | No acknowledgement after 42 s | None in the remaining 46 s |
| Calls by events, one replication path | 32 busy cores | None after 32 s | Normal after about 40 s |
| Also the limit per channel | The same, busier | Below 8,000 records/s after 30 s | Recovered in part, and collapsed again: each truncation and renewal was still a call |
| Also truncations in frames, and renewals per partition | 8-vCPU VM | Mostly 44,000-67,000 records/s; 4.6% of the run's records were shed | A p99 of 24 ms after 10 s, and 6 ms after 13 s |

So these changes remove the livelock, but not the overload: that needed the per-log messages to go too.

40,000 opens were started at once, and each failed one again. Three nodes, their ZooKeeper servers and a cold client shared two cores of such a VM.

| | 0.2.0: seconds (timeouts) | Now |
|---|---|---|
| 5 s after the cluster's start | 10.6 (0) | 24.2 (0) |
| 20 s after it | 19.9 (17,530), 14.2 (14,693) | 19.6 (0), 16.7 (0) |
| With four busy loops on those cores | 36.3 (62,160) | 47.0 (0) |

No open times out, but they are not faster. With free cores they took 3.4 and 3.7 s, against 3.2 and 3.4 s just before this change, and 2.7 s in 0.2.0.
