Superseded in part by [zone-loss-first-second](zone-loss-first-second.md): the target of 15 ms is met, and the collectors and the sliced responses were compared.

# What is left of a zone loss's spike after the control plane

Topic: measurements. Date: 2027-01-10. Result: The target of 15 ms is not met: the median is 16.2 in one series and 17.9 in another. The rest is the takeover's first half second and the commits' wait for the new state. G1 stays.

The [control plane's move](control-tasks.md) left a worst 10 s p99 of 20.7, 16.2 and 14.0 ms in `customer-zone-loss`, which is 1.9 to 2.4 times the p99 before the loss. The target is 15 ms and 1.5 times.
The floor is the p99 with two voters and no takeover, which the loss's later seconds put at 8 to 10 ms. Nearly all of the excess is in the first second, whose p99 was 31 to 58 ms.

## Where the slow appends are

A temporary patch logged each frame that took over 15 ms. **The series that used it is mostly worthless:** the VM waited 110 to 1,060 s per pair of runs for its host, against 1 to 63 s per run in the first series, and most runs were overloaded before their fault.
One run was quiet until the loss. It had a p99 of 19.6 ms in the loss's 10 s, and 22,300 slow records, of which a window tolerates about 7,000.

| After the loss | Slow records | Mean latency, ms | Cause |
|---|---|---|---|
| 0 to 0.25 s | 8,700 | 17-24, of which 6-11 before the socket | The opens' responses on the writers' loops. One collection of 8 ms in a node |
| 0.4 to 0.5 s | 3,900 | 17-28 | Not identified. The time was spent outside the writers' and the nodes' queues, during the replay |
| 0.6 s | 800 | 19 | A collection of 8 ms in a node |
| 0.75 to 0.85 s | 4,900 | 35 | By its time, the state that removes the zone. Commits wait until the nodes have confirmed it and the writer has decoded it (R17) |

## The opens' responses

One iteration of a writer handled the responses of dozens of opens, in 5 to 16 ms of CPU time. `QuorumCall` now handles each response as a task of the recovery group, so appends run between the slices.

| Writers' iterations above 5 ms of CPU time: sum, ms | Before | After |
|---|---|---|
| `customer-zone-loss` on the VM, the quietest run of each | 179 | 24 |
| `small-zone-loss` on a machine with three times as many runnable threads as cores | 99 | 26, 43, 321 |
| All logs writable in those runs, ms | 272; 322 | 440; 293, 610, never |

The run with 321 ms had appends of 2 s, presumably for lack of a core. One of its opens was fenced by a greater epoch, presumably the generator's next takeover of that log, so that log never counted as writable.
**The gain in the p99 is not shown**, and the takeover may be 0.1 to 0.2 s slower. The change is kept because it removes the stalls, and the logs that did not move come first.

## G1 or ZGC

ZGC replaced G1 in the nodes and the writers for three runs of the same series, alternating with G1.

| | G1 | ZGC |
|---|---|---|
| Pauses above 2 ms in the loss's 10 s, in nodes | 3 or 4 of 5 to 20 ms | 2 of 3 and 6 ms in one run; otherwise none |
| Nodes' CPU time per record, us | 44, 48, 43 | 48, 53, 53 |
| The library's | 40, 38, 39 | 42, 40, 42 |
| Worst 10 s p99, ms; the host decided these | 1,999; 34; 8,389 | 60; 408; 38 |

The latencies rank nothing. In the quiet run above, G1's pauses coincided with at most 2,500 of the 22,300 slow records, so removing them would not reach the target, and ZGC cost 9 to 24% more CPU time in the nodes. G1 stays the default. The comparison should be repeated on a quiet host once the two larger causes are gone.

## Not done

- **The wait for the state.** Nodes could answer at the old generation until the new one is confirmed, which would remove it. That changes R17. In this benchmark the loss is also each writer's first state change, so its code is cold: adopting it took 6 to 8 ms of CPU time on the busy machine.
- **New Netty chunks.** A silent zone's send queue retains frames, so a writer allocates chunks of 4 MiB. That took about 3 ms of CPU time each on the busy machine, and 20 ms in one run on a fresh VM. An earlier trial of reserved chunks showed no gain.
- **A further node's loss** (`customer-second-loss`) made appends wait for at most 2.1 and 3.4 s on the noisy VM, and a third run was overloaded throughout. At 24,000 records/s it took 1.25 s, of which 0.76 s was the detection. So the miss of 1.5 s depends on the load, and was not traced further.
- **The steady state's worst second** was not measured again.

The nodes' target is met in `small-zone-loss`: their iterations above 5 ms of CPU time summed to 0, 19, 50 and 6 ms in the four runs above, from about 300.

## All changes together

3700f46b alternated with 2226f684 on an otherwise idle 32-core VM, through the same proxy. The latter adds the control tasks, the sliced responses, the spaced flushes, the admission policy and the handshake thread.
The first run of 3700f46b waited 113 s for its host, and the others 2 to 8 s.

| `customer-zone-loss` | Before | After |
|---|---|---|
| Worst 10 s p99 | 33.8, 23.8, 20.7 | **17.9, 15.1, 18.4** |
| p99 before the loss | 24.1, 7.6, 7.3 | 7.7, 7.4, 9.0 |
| The loss's first second; its second | 103, 57, 46; 22, 28, 23 | 31, 53, 54; 17, 14, 13 |
| The return's first second | 32, 39, 43 | 14, 20, 17 |
| All logs writable | 299, 187, 185 | 358, 332, 348 |
| p50 before the loss | 6.1, 4.2, 4.1 | 4.7, 4.5, 4.6 |

| `customer-steady` | Before | After |
|---|---|---|
| p50 | 4.2, 4.0, 4.0 | 4.2, 4.2, 4.3 |
| p99 | 8.3, 7.4, 7.2 | 7.5, 6.8, 7.2 |
| p99.9 | 21.5, 19.6, 15.7 | 10.8, 10.0, 11.8 |
| Worst second | 21, 20, 16 | 10, 9, 12 |
| The library's CPU time per record, us | 41.5, 40.6, 39.9 | 31.7, 32.2, 33.2 |
| Three nodes' | 34.4, 33.4, 33.6 | 32.1, 32.6, 32.7 |

The return and the loss's second second improved, and its first second did not. The takeover became 0.15 s slower, which confirms the suspected price of the sliced responses, and the p50 rose by 0.2 to 0.4 ms with the spaced flushes.
Since the first second did not improve, the slicing should be compared by itself, and reverted if it gains nothing.
