# Memory for partial batches and for iterators

Topic: client. Date: 2027-01-10. Result: 3,000 concurrent iterators finish in a heap of 128 MiB, and no stream waits for memory while it holds part of a batch.

The read-ahead budget covered a page only until it left the prefetcher. Two holders came after that: the `BatchAssembler` of each stream, and each iterator.
Both grow with the number of streams. See [partial batches](bug-partial-batches-exhaust-heap.md) and [iterators](bug-iterators-exhaust-heap.md).

## Partial batches

Only the chosen option was built. The others failed on paper.

| Option | Verdict |
|---|---|
| Always drop the part | A page has 1 MiB and a batch 2 MiB, so the stream never finishes |
| Charge each part, and wait for the budget | Streams that each hold a part deadlock |
| Reserve 2 MiB before the first byte | A reader knows neither that a batch follows nor its size in bytes. Nearly every page of a log with small batches ends inside one, so 32 streams would fill 64 MiB with a few kilobytes |
| Charge the exact part, or else drop it and read the batch again in a reserve slot | Chosen |

The part takes its bytes from its page's charge first, so a prefetched page never loses its remainder. If the budget cannot cover the part, the stream rewinds to the start of the batch.
If that page completed no batch, the stream next waits for a slot, while it holds nothing. The slot is the reservation of the whole batch. It lasts until the application receives the page,
and the stream keeps reading in slots until one page contains a whole batch again, so it does not read every large batch twice.

A slot must depend only on the nodes. A stream takes one only with demand, and gives it up, with its part, when a fault blocks its next page or when it waits for anything but a page.
The blocked read itself continues: cancelling it would restart its timeout, and the stream could repeat that for ever.

One set of slots could deadlock, because a callback may iterate while all slots wait for its thread. Subscribers on the I/O thread, the executor and iterators therefore have four slots each per reader loop.

A consumer's pushed parts are not charged here, because its buffer reserves a whole batch for each. Dropping them would leave each stream with demand that no reservation covers.

## Iterators

Keeping the charge until the page is consumed, as the tester proposed, is not enough. One thread that merges 300 iterators holds the whole budget, and then needs one more page.
Holding a slot until the page is consumed stops all others in the same way. An iterator without a charge therefore reads pages of 16 KiB, which it may hold for free.
A larger record or batch uses a slot until the iterating thread has received it. What remains is 16 KiB, or the batch that the application is applying, per iterator.
The fixed size of those pages [was too slow](bug-idle-iterators-slow-other-iterators.md), and they now grow.

## Cost

A local cluster of three nodes and the client shared eight cores of a machine with a load average of 40. The figures are the CPU time of the client's process per record of 1,000 bytes, and the rate,
after a warm-up round, with a heap of 512 MiB. Runs of 0.4.0 and of this change alternated.

| Load | 0.4.0, ns | Now, ns | 0.4.0, thousand records/s | Now, thousand records/s |
|---|---|---|---|---|
| 8 iterators, 4 million records | 1,005, 1,090, 1,065 | 1,125, 1,140, 1,120 | 1,394, 1,424, 1,227 | 1,375, 948, 1,291 |
| 8 iterators, 1 million records | 1,480, 2,040, 2,120 | 2,420, 3,500, 2,620 | 1,269, 499, 850 | 901, 463, 719 |
| 200 iterators, 1 million records | 2,240, 4,450, 2,510 | 1,990, 2,970, 2,550 | 679, 377, 782 | 813, 599, 944 |
| 200 subscribers, 1 million records | 2,460, 3,360, 3,270 | 1,810, 2,370, 2,760 | 657, 422, 750 | 960, 500, 867 |
| 3,000 iterators, 3 million records, 128 MiB, one run | 1,440 | 1,026 | 1,092 | 1,255 |

A few iterators cost 5% to 12% more CPU time in the longer runs. The short runs differ by more, probably through compilation; that was not traced. The other differences are within the noise of this machine.
Small pages need more round trips, which a loopback network hides, and more disk reads for data that no node has cached. Neither was measured.

With 3,000 logs of 100 KB, a heap of 128 MiB and an application that spends 30 µs of CPU time, or blocks for 20 ms, per record, 0.4.0 ends with `OutOfMemoryError` in both cases. Both now finish (one run each).
