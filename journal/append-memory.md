# Memory for queued outcomes and for large bodies

Topic: append-path. Date: 2027-01-10. Result: Queued outcomes share the budget of pending appends, and 50 MiB of stalled batches take 52 MiB of heap instead of 166 MiB.

## Outcomes

See [the bug](bug-queued-outcomes-exhaust-heap.md). Only the chosen option was built.

- Releasing each append's charge in its callback needs a shared atomic update per record on the executor's threads.
- A separate limit for all outcomes fails against bursts: each of 13,000 writers can accept 4,096 appends before the first becomes an outcome. It would also need its own capacity waits.
- Chosen: a writer charges `MemoryBudget` whenever its count of waiting outcomes reaches a multiple of 32. Refusals and waits then work as for pending appends. Up to 31 outcomes per writer are uncharged.
  A writer with 32 or more is refused in the last quarter of the budget, which keeps that quarter for writers whose callbacks return.

## Bodies

See [the bug](bug-pending-batches-exceed-heap-limit.md). Dropping a batch's body as soon as it is in a frame would make every segment change rebuild it, so only the compaction of a stalled frame drops it.
Splitting every large body into chunks would copy each large batch once more, so that happens only while an eighth of the budget is in use.

## Cost

The path of a record without a callback executor has the same steps as before. CPU time of the client's process per record of 16 bytes, for 3.2 million records on eight logs after a warm-up round.
Runs alternated, on a machine with a load average of 40.

| Callbacks | 0.4.0, ns | Now, ns |
|---|---|---|
| On the I/O thread | 737, 981, 793 | 812, 821, 631 |
| On an executor of two threads | 1,203, 900, 996 | 1,253, 1,015, 1,171 |

The executor costs 4% to 18% more in these pairs, which is less than the spread between the runs of one version. Its new work is two bit tests per record, and two shared updates per 32 waiting outcomes.
