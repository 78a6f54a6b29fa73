# Does a power loss on separate machines lose a committed record?

Topic: verification. Date: 2027-01-10. Result: No. Ten power losses of one zone, two zones or all servers left a clean history of 1.9 million committed appends, and the cluster recovered unattended.

## Question

A killed process leaves its writes in the page cache, so the tests on one machine cannot show a missing fsync. The simulator drops unsynced writes, but below its own disk interface, and it does not run ZooKeeper.
Does the finished code keep every committed record when real machines lose their unsynced writes: one zone, two zones, and all of them? Six nodes and three recorders are the smallest cluster with a substitute in each zone.

## Method

Commit 046d6584 ran on six machines of 2 vCPUs for nodes, three of 1 vCPU for ZooKeeper, and one of 4 vCPUs for the clients. Nodes and clients used mutual TLS, and ZooKeeper did not.
In a trial of one minute, the nodes lost a mean of 0.15 cores to their hosts. Three recorders ran, one per zone, and `puffin bench run` added 9,000 records/s during the first three faults.

```sh
puffin verify record --run power --history history --duration 400s --rate 3000
puffin verify final-read --run power --history history
puffin verify check --history history --quorum-lost START/END ...
```

A power loss ends a machine's processes without closing their connections, and drops what they wrote without fsync. The servers were started again after 4 to 20 s. The history was on a volume that keeps unsynced writes.

| Second | Power loss |
|---|---|
| 12, 38, 62 | Zones a, b and c in turn, each with its ZooKeeper server |
| 95 | All nodes, and all ZooKeeper servers within a second |
| 135 | Zone a, and zone b 1.5 s later |
| 175 | All ZooKeeper servers, and all nodes within 1.5 s |
| 187 | All servers again, 7 s after their start |
| 225 | Zone c |
| 240 | All ten machines, while zone c was still down. New recorders started at second 262 |
| 290 | All servers |

As a control, a file of 100,000 bytes was written without fsync on the three machines of zone a, 2 s before their power loss. It was empty afterwards on all three.

## Results

`verify check` found no violation in 1,881,359 committed, 237,010 rejected and 47,738 unknown appends, 16,273 batches, 12,304 takeovers and 2,772,106 deliveries to consumers.
Five intervals without a majority were passed to it, and nothing succeeded in them. Every server started without help, no node logged an error, and `cluster health` passed at the end.
The longest time without a commit was 26.6 s, which fits the 22 s without a recorder and their start. The background load had no failed record through the three zone losses.

## What this does not show

These machines keep every `O_DIRECT` write, and never tear a 4 KiB block. The journal is written that way, so **a missing flush of the journal would not show here**. Only the simulator's disk drops and tears such writes.
The run does cover ZooKeeper's files, the node's buffered files, and connections that die without a reset. It is one run, at about 15,000 records/s at most.
