# One queue for a consumer's events

Topic: consumers. Date: 2027-01-10. Result: An event stays in `EventBuffer` until a poll has completed with it, and a restart also fences commits.

## Problem

In 0.4.0, an event could wait in five places: `EventBuffer`, `ConsumerHandle.undeliveredEvents`, `QueuedPolls`, `ConsumeCall.events` and the Python client's retained poll.
A revocation emptied only the first. That caused [skipped records](restarted-slot-skips-records.md), [repeats and evictions behind the gateway](gateway-queue-hides-polls.md) and
[repeats after SIGTERM](consumer-read-repeats-after-sigterm.md).

The invariant is that a cursor or a `LogChange` passes only records that the application has received, or that a confirmed registration may skip.

## Options

These were compared by argument, and only the last was built.

| Option | Why not |
|---|---|
| Discard the slot's pages in each queue | It misses a response in flight, the Node client and installed Python clients |
| Filter the retained result of `QueuedPolls` by the slots that were revoked since | That result can belong to a later assignment of the slot, and dropping its pages would skip records |
| Only ignore commits after a restart | The application still receives later pages before the lost ones. One that deduplicates with its highest sequence then drops the lost ones |
| Only limit a poll's bytes | `SlotRevoked` then waits behind the same backlog in `EventBuffer` |
| One queue, a limit, and ignored commits | Chosen |

## Design

- A poll takes its events in the task that completes its future, which with a callback executor runs on that executor. If the application has cancelled it, they return to the buffer, except those that a revocation has discarded meanwhile.
- Assignments and revocations precede all other events. That keeps each slot's order, because a revocation discards the slot's other events.
- A poll that revokes a slot has no later event of it. All pages of a slot that the application has between two polls therefore belong to one assignment, and a commit needs no token.
- `restartSlot` queues the revocation before it returns, and `PolledAssignments` ignores the slot's commits until the poll after `SlotRevoked`.
- A limit splits a page between batches. Whole pages could exceed gRPC's default message limit of 4 MiB: a page has up to 1 MiB of small records after a batch of 2 MiB.
- Python must retain an interrupted poll. The gateway now states each event's slot, so that it can drop the pages of a restarted one.

## Costs

`LogConsumer` and `EventConsumer` have one more method, and the gateway's `ConsumerEvent` one more field. A slot that returns to the same instance needs one more poll.
An ignored commit completes normally, and its records arrive again. Throughput was not measured.

## Test

`RandomConsumerGroupTest` now cancels polls, discards their results, restarts slots at once or one poll later, uses delayed callback executors, and expires the consumer.
Three of the first four seeds failed before the change. Earlier runs had missed the bug because the simulated application itself dropped the later pages of a restarted slot, which the manual never asked for.
`clients/conformance/test_consumer_group.py` repeats the property with the Python client and a real gateway.
