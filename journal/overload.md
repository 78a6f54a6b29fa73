Superseded in part by [one-replication-path](one-replication-path.md): streams probe and resend, not single logs.

# Retransmission under overload

## Problem

In a run on separate machines, one writer's VM lost half its CPU time to other tenants. It acknowledged 60 to 80% of its
records, but sent as many packets as when it had acknowledged all of them. A log whose commit position stood still for 200 ms
resent its whole tail to every zone. On a connection that has lost nothing, that only lengthens the queue that caused the delay.

## Options

| Option | Result |
|---|---|
| No timer; resend only after a reconnect or a refusal | Not built. A full send queue drops frames, and a full node or the simulator's network loses responses |
| A longer timeout | Not built. It moves the threshold, and delays recovery from a real loss |
| **On the timeout, send an empty append at the end of the sent records** | A replica that has everything acknowledges it. One that does not answers GAP, and gets the tail. No new message or rule; a real loss costs one more round trip |

A zone that answered FULL still gets the records, because only records show whether it has space again.

## Measurement

Four writer machines at 23,000 to 31,000 records/s were limited to 300 Mbit/s for three seconds, which carries about 12,000
records/s to three zones. Two ran each version, in the same run.

| Version | Thousands of records acknowledged in each limited second |
|---|---|
| Resend | 10, 8, 8 and 12, 7, 9 |
| Probe | 12, 16, 12 and 14, 13, 9 |

Both recovered when the limit rose to 800 Mbit/s, so the resends alone did not sustain that overload. The VM of the first
paragraph could not carry its share as bare TCP either.

## A wrong diagnosis

Runs at 200,000 records/s and more on one machine "collapsed" after about 20 s, and resends and repair were blamed.
`bench/run-summary` now prints the disk's time per write. In each of eight such runs it rose from 0.1 to 6-7 ms in the second
in which the latency rose, after 12 to 16 GB had been written, and throughput then stayed near 500 MB/s. The conclusion
that the virtual disk absorbs a burst of that size was wrong too: it limits the distinct blocks written, and the nodes wrote
more of them than they needed ([disk-footprint.md](disk-footprint.md)). Two runs with uncommon traps disabled also fell behind while the disk was fast.
