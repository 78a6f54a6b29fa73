Superseded in part by [truncation-in-segment](truncation-in-segment.md): the ownership check is a truncation that changes nothing.

# Blocking calls, the callback executor and ownership checks

A payment service on virtual threads had to write its own retry loop around `waitForCapacity` and its own subscriber, could not block in a
callback, and could serve a stale balance until its idle writer noticed the fencing. The asynchronous append path executes no new code.

## Method

`java -Xms3g -Xmx3g -cp 'build/lib/*' bench/BlockingCalls.java LOG_COUNT PID PID`, against `puffin local` with three nodes on `/dev/shm`,
without TLS. Nodes and client share 10 cores of a busy 32-core machine. Records have 200 B; a call's log is count x uniform².
The load is a closed loop of virtual threads, 2 s per phase. Each cell gives two runs: G1, then the parallel collector with pre-touch. In one run, the client's collections
took 43 ms at the median and up to 121 ms, so rates of this benchmark that differ by less than a factor of two prove little.
The table precedes the queue for memory, which is used only in the last quarter of the budget.

| Phase | 100 logs | 40,000 logs |
|---|---|---|
| `appendRecord().join()`, 4,000 threads, thousands/s | 301, 290 | 353, 401 |
| `appendRecord().get(timeout)`, the same | 204, 202 | not run, 366 |
| `appendRecordBlocking`, the same | 321, 243 | 161, 420 |
| `join()` with a callback executor of two threads, the same | 329, 284 | 309, 218 |
| `verifyOwnership`, the same | 162, 115 | 94, 106 |
| `join()`, one thread, p50 in ms | 0.42, 0.38 | 0.42, 0.37 |
| `appendRecordBlocking`, the same | 0.40, 0.34 | 0.43, 0.42 |
| `join()` with the executor, the same | 0.47, 0.39 | 0.59, 0.47 |
| `verifyOwnership`, the same | 0.23, 0.18 | 0.26, 0.23 |
| Every fenced, idle writer verifies once and fails, s | 0.024, 0.022 | 1.13, 0.91 |
| Replay of 2 million records with a subscriber, median of three, s | 0.71, 0.73 | 2.44, 2.66 |
| The same with iterators, s | 0.59, 0.67 | 2.51, 2.42 |
| Tails started in a 12 s outage: from its end to the last first page, s | 0.19, 0.22 | 2.12, 2.27 |

## Blocking append

Each caller offers its own record while it holds a fair lock. If the I/O thread appended for it instead, a timeout would race with the
acceptance. Two exception types, and no flag, say whether the record was accepted, so a handler that resubmits after a `BackpressureException` stays correct.

With 4,000 threads on one log of 64 pending appends, in four runs:

| Option | Thousands/s | p50 ms | p99 ms | Maximum ms |
|---|---|---|---|---|
| Retry after `waitForCapacity` | 37-60 | 0.8-1.7 | 1,450-2,130 | 3,100, the whole run |
| Fair lock, whose holder alone waits (kept) | 66-77 | 52-59 | 60-86 | 61-89 |

Wrong guess: the 161,000/s above looked like a lock convoy. The next run gave 420,000/s with the same code, so no lock-free path was added.

A lock per log was not enough. With `setMaxPendingBytes` at 4 MiB, 8 KiB records and 4,000 threads on 40,000 **uniform** logs, released memory woke every waiter and
the losers queued again. FIFO order would give about 100 ms. Three runs each:

| Option | Thousands/s | p99 ms | Maximum ms |
|---|---|---|---|
| A lock per log only | 29-39 | 803-1,171 | 1,868-2,523 |
| Also a queue per I/O thread, in the last quarter of its memory (kept) | 38-54 | 148-412 | 295-754 |
| The same, also whenever that queue has a thread (one more condition) | 36-49 | 203-416 | 410-782 |

The last is no better, and would keep all logs behind one lock after the shortage has ended. With **skewed** logs the queue gains little: p99 went from 1,458 to
1,204-1,368 ms at 40,000 logs, with a maximum of up to 2.9 s in both, and from 1,057-1,597 to 913-979 ms at 100. The probable cause is that memory is [shared by log](fairness.md), so a hot log's callers
wait for each other; latency was not recorded per log. A caller that is in the memory queue when its writer stops learns that only when memory is free, or times out as not accepted.

## Callback executor

It is a decorator, so a client without one is unchanged. Each writer, reader and consumer has a serial queue that submits one task per batch.

- A rejected task runs on the submitting thread. Failing the future instead would report a committed payment as failed.
- Queued outcomes count as backpressure and a stream requests one page at a time. Otherwise a slow executor would fill the heap.
- A callback that joined a later future of its own queue would never return, and two queues could wait for each other, so every such wait throws. Blocking calls bypass the queues.
- A consumer's poll can be cancelled while its pages are queued. The next poll receives them; dropping them would skip records.

## Ownership

`verifyOwnership` sends the query that renews a tombstone generation lease. An open returns only after a quorum of the metadata log has its promise on disk (R1, R9), and joins
keep promises (R18), so any quorum that is asked afterwards reports a higher epoch. Calls share a query only if it is sent after all of them started.

The random workload calls it, and reports a success that started after any finished operation had shown a later epoch; 1,000 seeds pass. Two mutations test the check:

| Mutation | Random seeds that fail, of 100 | `OwnershipScenarioTest` |
|---|---|---|
| Answer without a query | 25 | Not run |
| Answer from the query in flight | 0 | Fails in all five seeds |

## Tails and zones

A tail retries a first query that times out. `puffin log read --follow` would then hide a wrong endpoint, so it prints the first timeout.
Zones are known only after the first connection, which `build` does not wait for, so an unknown zone fails each operation instead of the builder call.
