# Reserving incoming frames

Topic: capacity. Date: 2027-01-10. Result: A frame that spans reads waits for its memory in order, in one of two queues, and its connection is not read meanwhile.

## Problem

A node charged a frame after it had allocated it, and could free memory only by a disconnect. [Many senders of large frames](large-records-from-many-clients.md) therefore evicted each other.

## Design

`FrameReader` asks the connection's `FrameBudget` before it allocates a frame that spans reads. A frame within one read, or of at most 16 KiB, needs no reservation, and no step is added per record.
If the reservation must wait, the reader keeps only the received bytes, and the session disables reading. It sends a notice every 2 s meanwhile, because it does not read the client's pings.

- Frames above 256 KiB hold at most 3/8 of the connection buffers: five records of 2 MiB on the smallest node. Reads wait at one half, so they continue.
- Smaller frames have their own queue. Otherwise a few slow senders of large records would delay every busy writer.
- A frame is reserved once 1 KiB of it has arrived. My first version reserved at the header, so the 100 bare headers of `ResourceLimitsIT` each held up the queue for a stall timeout. That test took 55 s instead of 12 s (one run each).
- While any frame waits, a read ends with the current frame, or has 16 KiB. A waiting connection would otherwise hold a whole read of up to 512 KiB without a reservation.
- While any frame waits, holders of reservations are disconnected if they transfer less than 64 KiB in 500 ms. That is the rule that already applied while reads wait.

## Options

Only the chosen design was built. The others were rejected by argument.

| Option | Assessment |
|---|---|
| Only add a minimum stall before a disconnect | The allocations would exceed the limit meanwhile |
| Grow and charge each frame as it arrives | Connections that each hold a part of a frame deadlock |
| Reserve from the semaphore of the reads | Its half of the buffers, of which a group gets half, admits three records. Frames would also wait for stalled readers |
| Delete the immediate disconnect, as the review proposed | It stays as the last bound. Responses that cannot wait, the bytes of waiting frames, bulk connections and connections before their hello have no reservation |

## Results

The find's script, one run each on a busy machine. The tester's figures for 0.4.0 come from another time, so compare each only with its own control.

| Nodes and logs | Version | 8 clients | One client per log |
|---|---|---|---|
| 512 MiB, 96 logs | 0.4.0 | 4.8 to 6.2 s | 47.8 s to over 100 s |
| 512 MiB, 96 logs | With reservations | 2.1 s | 2.7 s |
| 1 GiB, 160 logs | 0.4.0 | 95 MiB/s | 8 MiB/s |
| 1 GiB, 160 logs | With reservations | 2.3 s, or 417 MiB/s | 3.2 s, or 300 MiB/s |

## Costs

- Large frames wait behind slow senders of large frames, and behind connections that flow control has paused in the middle of one. The queue ignores principals.
- Senders that stop in the middle of a frame leave the queue at one group of reservations per 500 ms. They used to be disconnected at once.
- While frames wait, connections with small frames get reads of 16 KiB. That cost was not measured.

The simulated network delivers whole frames, so random simulations do not exercise the reservations.
