Superseded in part by [cold-start](cold-start.md): 288 nodes now start in 15 s.

Superseded in part by [cold-start](cold-start.md): 288 nodes now start in 15 s, and have run a load.

# The full load on 0.3, and a start of 288 nodes

2027-01-08. The final code of 0.2 never ran the customer's load, and 0.3 had run it only on nine nodes. Both runs here used 0e112fa0, once each, on 36 machines
of 8 vCPUs and 102 of 4. The hosts are shared. The release did not run beside them, so its figures, from other machines on another day, prove no gain by themselves.

## 1.2 million records/s through a zone's loss

```sh
bench/run-machine --nodes NODES --writers WRITERS --index I --start-time TIME --tls tls --node-capacity 20GiB --warm-up 20 --duration 95 \
  --set finalCheck.logFraction=0.005 --workload workloads/zone-loss.yaml --fault pause:a@60+20 --logs 40000 --rate 1200000
```

Latencies are in ms, for logs that kept their owner. 1,199,937 records/s were acknowledged. There was no violation and no failed operation.

| | Before the loss | During | After | 9ff66016, before; during |
|---|---|---|---|---|
| p50 | 5.4 | 7.7 | 6.5 | 6.8 |
| Worst 10 s p99 | 30 | **145** | 45 | 29; 1,647 |
| The probe's | 15 | 63 | 18 | |
| The median writer's | 16 | 72 | 24 | |
| The slowest writer's | 2,359 | 1,761 | 1,696 | |

| | Now | 9ff66016 |
|---|---|---|
| Failed appends | 163, on one writer | 32,946 |
| The lost zone's logs writable | 0.48 s | 0.69 s |
| Replay: median; longest | 2.6 s; 38 s | longest 37 s |
| CPU per record: all nodes; client library | 39 us; 30 us | |
| Connections per node; socket writes per record | 392; 0.33 | |

**The target, the probe's p99 plus 5 ms, is missed in every phase**, and so are 0.25 s for the takeover and 10 s for the replay.

- The p99 of the loss's first seconds was 153, 229, 210, 160, 132, 148, 124, 78, 49, 33 and 27. So it is not one spike: it lasts as long as most of the replay, and the probe
  rises with it. At the p99, the network stage took 30 ms and the wait for a log's window 26 ms; the node's queue and its disk together took 6.
- Before the loss, the slowest writer's probe saw 13 ms, but one of its nodes had 1.8 cores stolen. With three zones up, that node should have been masked by the other two. This was not traced.
- One writer stayed at about 1.7 s during and after the loss, while its probe saw 16 to 41. It carried 20 MB/s, and its time was spent in its window and the network. This was not traced either.
- Ordinary takeovers had a p50 of 97 ms and a p99 of 4.4 s, including those that waited behind the lost zone's replay.

The next experiment should limit the replay by the *network's* delay, since that is what the probe shows. A fixed limit of the read window [did not help](delay-estimator.md).

## 288 nodes

Eight nodes per machine started at once, with TLS. 300 writers were then to open 400,000 logs.

| After the launch | |
|---|---|
| 5 to 11 s | The nodes listen |
| 13 s | Half of them serve |
| 44 s | Three quarters serve |
| 72 s | The last one serves |

The writers' opens timed out with "too few voters", so **the load and the zone's kill never ran**. The controller declared a node down 169 times, and 36 nodes logged that they waited for the metadata store.
The shape is that of the [earlier failures](batched-transitions.md#on-machines-where-it-failed-twice): the nodes that start before a controller exists are fast, and the rest trickle in. So the refused handshakes were not the
only cause. The controller probably spends its writes on moving partitions away from the nodes that are still starting, but its writes were not counted.
