# Recovery from a loss of quorum and from a burst

2027-01-08

## Problem and method

At 60% of its capacity, a cluster should return to its normal latency after a 10 s loss of quorum, and after 10 s at twice its capacity, in 20 of 20 runs and also on starved cores. Only three runs had been made.
**That target is missed.**

Three nodes, their ZooKeeper servers and one writer share an 8-core VM, or two of its cores. Each run is a fresh cluster with both faults. On eight cores:

```sh
bench/run-scenario custom --logs 40000 --rate 180000 --io-threads 1 --warm-up 10s --duration 55s \
  --fault pause:a@5+10 --fault pause:b@5+10 \
  --set 'rateCurve=[{at: 0s, factor: 1}, {at: 30s, factor: 1}, {at: 30001ms, factor: 3.33}, {at: 40s, factor: 3.33}, {at: 40001ms, factor: 1}]'
```

On two cores the rate is 36,000, the warm-up takes 20 s, and 30 s follow each fault instead of 15. Two or three such clusters ran at once, on separate cores and one volume, with 768 MiB of direct memory per node.
The capacities, 300,000 and 60,000 records/s, come from single runs with a rising rate. The recovery time ends at the first second whose records have a p99 below 100 ms.

## A renewal that outlasted its leases

In the first three starved runs, one was still overloaded 70 s after the loss of quorum. In a profile of another slow run, the writer was handling refusals of expired leases and asking the metadata logs.
A segment's first renewal names it, 64 per request, and each request waited for the previous response. 40,000 logs need 625 round trips, which exceed a generation as soon as one takes 50 ms.
All remaining leases then expired, their frames were refused, and each log added a quorum call to the overload.

The pages are now sent every 5 ms, without waiting. `LeaseScenarioTest` has the case, with 4,000 logs and a delay of 300 ms; it fails with the earlier code.

## Results

No run had a violation or an unverified log. Each run refused records during its faults, and had failed operations: from 1 to 7,318.

| | Runs | Recovered from the loss before the burst | Recovered from the burst before the end |
|---|---|---|---|
| Eight cores, before that fix | 20 | 17, in 4 to 13 s | 19, in 2 to 8 s |
| Two cores, before it | 3 | 2, in 22 and 23 s | 2 |
| Two cores, after it | 28 | 24, in 12 to 26 s | 28, in 1 to 22 s |
| The same, with a node capacity of 2 GiB | 3 | 2, in 22 and 26 s | 1, in 12 s |

Two more starved runs ended because the three clusters had filled their volume. The 28 runs are 16 of one build and 12 of a later one. The series on eight cores was not repeated after the fix.

No run livelocked: those that had not recovered at their end were catching up by 0.5 to 1 s per second. On two cores, the 360,000 records of the loss need 15 s of the spare capacity, so 24 of the 28 runs met the target of twice that time.
On eight cores, the client's 256 MiB need about 2 s, so nearly every run missed it. The generator also queues up to 10 s of the hottest logs' records, which drain 64 at a time.

- **The load was often above 60%.** Two seconds before the first fault, 14 of the 20 runs on eight cores were still behind from their start, including the three that recovered late. The JVMs are cold, and the memory tier's first page faults took 1.3 cores in a calibration run.
- **Two of the slow starved runs were profiled.** Neither had expired leases among its larger costs. The nodes' compilers had a third of the nodes' CPU time, and background tasks a third or more of their loops: anti-entropy, the search for stalled tails, checkpoints and sorting.
  Appends and these tasks compete for cores across processes, which a loop's weights do not see. That was not changed.

## One frame per record during a stall

**Symptom.** `OverloadScenarioTest` failed after the nodes' starvation: no append had committed 20 s after its end. The test had passed a few commits earlier, and passed again a few commits later, but only with its own seed.

**Cause.** I counted the messages by type and the CPU time of each process per simulated second. No append was stuck. While no quorum answered, the writer kept flushing, and sent 1,000 frames a second with one record each.
The send queues limit bytes, and these frames have few. The limit on a stream's frame memory did not apply either, because a stalled stream moves its frames to the heap.
Each reconnect then sent 17,000 to 21,000 frames and 6,000 bindings to a node, which took the node 6 to 10 s and the writer 6 to 7 s. That exceeds the 5 s after which a silent connection is closed, so the retransmission repeated itself.

**Change.** A stream whose oldest frame has had no quorum of answers for three ticks counts as congested once it has sent a frame in the current tick. Its records wait in their logs' backlogs, and are sent together after the next tick or acknowledgement.
`SendPolicyScenarioTest` has the case; the earlier code sends 50 frames for its 50 records.

The table gives the whole simulated seconds from the end of the fault to the last backlog older than 200 ms.

| Rule | Starved nodes | Loss of quorum | Starved writer |
|---|---|---|---|
| Before | 6 of 8 seeds fail; 13 and 14 s in the others | 11 and 12 s (2 seeds) | 12 s (seeds 1 and 3) |
| At most 256 frames in flight | 1 to 2 s (4 seeds) | Not run | Not run |
| No new records while stalled | 1 to 3 s (5 seeds) | 1 s (5 seeds) | 0 to 12 s (5 seeds) |
| **One flush per tick while stalled** | 1 to 6 s (8 seeds) | 1 to 2 s (8 seeds) | 0 to 12 s (8 seeds) |

The limit of 256 is a new constant. Sending nothing made `DirectMemoryTest` hang, which expects every record to reach the nodes without an acknowledgement. With one flush per tick, the voters that still answer receive every record, as before.

**Wrong guesses.** I first suspected the new pages of the lease renewal, but the tombstone generation was still 0 when the test failed. I then suspected the new flush spacing, but the earlier rule also flushed at least every 4 ms. I did not bisect the commits.

**Not changed.** A stream that advances slowly, without a stall, still sends a frame per flush, and so do truncations during a stall. The runs on real processes above were not repeated.
