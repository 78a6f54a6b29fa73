# The first second of a zone loss

Topic: measurements. Date: 2027-01-10. Result: A profile found four stalls in every writer, and each was removed at its cause.

## The profile

`small-zone-loss` ran on a busy machine with async-profiler and the [loop trace](loop-stalls.md). Joining the two by time names the code inside each long iteration of a writer's loop.

| After the loss | CPU time | Cause | Change |
|---|---|---|---|
| 0.5 to 1 s | Three times 5 to 10 ms | The silent voter's socket buffers were full, so its send queue grew to 8 MiB. The pool allocated chunks of 4 MiB, which the JDK zeroes on the loop. These were the [unidentified slow records](zone-loss-remainder.md#where-the-slow-appends-are) | The queue of a silent voter ends at 256 KiB while a quorum of the others responds |
| 0.7 to 0.9 s | None; a wait of about 30 ms | The state that removes the zone | [Commits no longer need it](commits-ahead-of-the-state.md) |
| The same | 5 to 7 ms | 70% of that state's adoption searched all 1,024 memberships for disks that an operator had given up | The search is skipped unless a node has such a disk, or was removed |
| 5 s | 5 ms | Closing the silent connection encrypted its whole queue first | The queue is discarded |

Three other ways to avoid the chunks were considered. Smaller chunks would be freed and allocated again in the steady state, because one frame would fill a quarter of each. Chunks that are not zeroed need JVM flags, which a library cannot set.
Reserved chunks would cost each loop of each client 12 MiB. The shorter queue has a price too: a voter that pauses for longer than the socket buffers last now copies the missed records from its peers, where the queue bridged another 0.7 s at the customer's rate.
