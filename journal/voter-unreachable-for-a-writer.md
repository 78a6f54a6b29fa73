Superseded by [moves-without-quorum](moves-without-quorum.md): KI-371 is fixed.

# A log cannot leave a voter that its commits need

Topic: client. Date: 2027-01-10. Result: During a zone outage, a failed link between a writer and one voter stops the logs that have records in flight. KI-371 is open.

## Problem

In a model's stress test, zone c was down, and one node of zone a dropped the clients' packets while its peers still reached it. Over half of the appends waited for all 40 s of the fault, and truncations timed out. Opens took 5 ms, and the zone had a healthy node.

## Cause

The writer does choose another partition. But a roll (R11) first waits until the segment's records in flight have committed, and they need the unreachable voter, because append frames are never forwarded.
The controller reaches that voter, so it starts no substitute, which is what ends such a stall after a crash.

`UnreachableVoterScenarioTest` has one writer with eight logs and 40 appends per second. In five seeds, 25 of the 40 logs were still stalled after 10 s, and the other 15 had moved.
The location of the metadata log does not explain which: 5 stalled logs had theirs on reachable voters, and 10 moved logs had theirs on the unreachable one.
New logs committed, and so did each stalled log after another open. The stall also ended once the voter had crashed.

## Options

Neither was built, because each changes the commit path or the membership, and needs its own review.

| Option | Difficulty |
|---|---|
| Abandon the drain after a timeout, and recover as after a loss of all connections (R29), whose calls can be forwarded | The most promising. Each recovery adds a replica per log (KI-40), so a mere stall must not trigger it |
| Let the controller replace a voter that writers report | One client with a faulty link could move a node's partitions during an outage |
