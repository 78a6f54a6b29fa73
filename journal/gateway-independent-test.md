# An independent test of the gateway and the Python client

Topic: verification. Date: 2027-01-10. Result: Four histories with 329,878 appends had no violation, but the Python client reordered appends that waited for capacity.

## Question

Do the [promises](../docs/concepts/guarantees.md) hold through [the gateway](../docs/develop/gateway.md) while gateways, callers and zones fail?
This test shares no code with the conformance suite. Its checks come from the manual, and some of its cases from reading the Python client.

## Method

The package was built as a wheel and installed outside the checkout. One history used Python 3.11 with grpcio 1.84, and the others Python 3.12 with grpcio 1.78.

Two gateways, one on loopback and one on a Unix socket, served three nodes. One process wrote from threads and one from asyncio tasks, and they took eight logs from each other.
They mixed records and batches, futures and blocking calls, timeouts from 0 to 0.5 s, and cancelled appends and opens. They resolved every unknown outcome through either gateway.
A consumer and two group members cancelled many of their polls, and another process tailed two logs.

The faults were SIGKILL, SIGTERM and pauses of up to 24 s for a gateway; a killed or paused zone; a paused majority, with and without a killed gateway; and a killed group member.
The checker compared the callers' records with the output of `puffin log read`.

| Promise | Check |
|---|---|
| Committed appends | Each is in the log once and whole, at its sequence and epoch |
| Rejected, refused and absent appends | None is in the log |
| Cancelled appends | Each is there whole, or not at all |
| Every other append | It gets an outcome |
| Fencing | Epochs are unique and rise, no earlier epoch has a record beyond an open's settled end, and no ownership check succeeds after a later open |
| Ranges | They include every earlier acknowledgement |
| Consumers, groups and tails | They deliver the log's bytes in whole batches, skip nothing, and resume at or after each acknowledged commit |

The checker reported each of seven errors that were planted in a real history.

## Results

| Version | Appends | Committed | Rejected | Unknown, then committed | Unknown, then absent | Violations |
|---|---|---|---|---|---|---|
| The first | 116,440 | 101,258 | 9,987 | 234 | 668 | 0 |
| With the [memory limit](gateway-memory.md) | 81,079 | 67,791 | 8,536 | 180 | 509 | 0 |
| With the fixes below, and `max_pending_bytes` of 1,500 | 54,391 | 34,432 | 5,321 | 5 | 12 | 0 |
| With the fixes below | 77,968 | 68,136 | 6,854 | 73 | 282 | 0 |

The other appends were cancelled or not accepted. The histories include 20 killed gateways and five killed zones. From 3 to 12 s after those zone losses, the writers committed 28,656 appends, and the consumer kept receiving.

| Case | Result |
|---|---|
| 60 stalled reads and three stalled consumers | Another caller's appends and reads continued |
| A paused group member | Another had all 64 slots after 32 and 39 s |
| Evictions at `--max-memory 64MiB`, without a majority | In two runs, all 1,680 outcomes matched the logs, and a caller with one pending append was not affected |
| SIGTERM under load | No outcome was unknown. Without a majority, the gateway exited after 10 s, and all 36,972 unknown appends resolved correctly |
| A replay whose gateway ends, or whose log is truncated or deleted | It raises an error, and never ends early |
| Mutual TLS | Only the listed principal could write, read or consume. Replaced files took effect, and a damaged one was ignored |
| The Unix socket | A restart after SIGKILL reuses it. A second gateway, or a regular file at its path, is refused |
| 22 malformed, oversized or unexpected requests | None affected another connection |

## Findings

| Finding | State |
|---|---|
| The manual's `asyncio.gather` example reordered its records once they exceeded the writer's window: 3,000 records of 1 KB had no inversion, and 10,000 had 12. It was also quadratic, with 20 s for 30,000 | Fixed. They keep their order, and take 2.5 s |
| `timeout=float("inf")` raised `OverflowError` after the append was accepted, so a retry would have duplicated it | Fixed |
| An asyncio program with a cancelled read never exited, unless it closed the read or the client | Fixed |
| A blocking call in a future's callback deadlocked all writers of the client | Fixed. It raises `RuntimeError` |
| A log name of 5 MB stopped all writers of the client | Fixed |
| `AppendPendingError.outcome` could not be awaited, and errors with fields could not be unpickled | Fixed |
| A request that was not valid protobuf got the status `UNKNOWN` | Fixed |
| At `--max-writers`, an open directly after a close failed | Fixed |
| A certificate of another authority is reported only as `TSI_DATA_CORRUPTED`, and an empty consumer name as an invalid log name | Open; only the messages are unclear |

Each fix was confirmed with the case that had shown its bug. The random histories found nothing. They could not have found the reordering, because each append still reported its true sequence.
It took the manual's own example with more data than fits in the window.

## Not tested

The targets for throughput and latency; the Node client; reflection; `fork`; quotas and full nodes; feature level 5; a cluster with TLS behind the gateway; and network partitions other than paused processes.
The manual's plain `pip install` was not run to its end, because the package index at hand lacked the pinned grpcio-tools 1.78. The wheel was built without build isolation instead.
