# Slow senders delay other large appends

Topic: capacity. Date: 2027-01-10. Result: Fixed by priority memory for fast senders. A new connection's first frame above 1 MiB still waits (KI-590).

An independent tester of that fix (a model) wrote `slow-senders-block-large-appends`. Seven clients send records of 2 MiB at 3 Mbit/s each to nodes with 512 MiB. Another client's appends of 300 KiB then have a median of 3,425 ms, against 3.2 ms in 0.4.0.

The large frames share three eighths of the buffers in one queue, and a sender keeps its reservation as long as it transfers 64 KiB per 500 ms. The [reservations](frame-reservations.md) stay, because without them healthy clients on fast links stalled a node for 48 s or more.

## Fix

A large frame that will probably arrive quickly also waits for a second semaphore, and takes the first grant. That is a frame whose connection delivered its last large one within 250 ms of the reservation, or a first one of up to 1 MiB.
The semaphore adds a sixteenth of the buffers, or one frame. `FrameReservationTest` covers fast, slow and new senders, and the limit.

| The script, one run each | 0.4.0 | Before | After |
|---|---|---|---|
| 512 MiB, 7 slow senders: the other client's median, ms | 3.2 | 3,425 | 3.8 |
| 1 GiB, 16 slow senders: its records/s; its maximum, ms | 18.2; 29 | 1.4; 1,988 | 18.4; 20 |
| Disconnects of those slow senders | 0, 43 | 157, 300 | 29 |

The first two columns are the tester's.

| Rejected by argument | Reason |
|---|---|
| A third queue by size alone | It only moves the boundary |
| Separate groups for slow and fast senders in one semaphore | Together they would hold 9/16 of the buffers, where reads wait. A smaller semaphore admits three slow senders instead of five |
| Lending the unfilled part of a reservation | Frames would have to grow as they arrive, and partial frames can deadlock |

Senders that were fast and then stop in the middle of a frame still leave both queues only by the stall timeout.

## The throughput of large senders

The tester also saw eight fast senders lose 11 to 25% on a busy machine. Four alternating pairs of 7 s on four cores, before this fix, do not confirm that: 0.4.0 had 283, 289, 258 and 236 records of 2 MiB per second, and the reservations 317, 245, 253 and 283.
