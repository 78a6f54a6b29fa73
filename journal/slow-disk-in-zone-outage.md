# A slow disk keeps its partitions during a zone outage

Topic: membership. Date: 2027-01-10. Result: The limits on substitution forbade its removal (KI-472). A persistently slow disk is now replaced.

Found by a model in the [second hour of stress](second-hour-of-stress.md). With a zone down and one disk at 400 ms per write, appends stalled for 6.6 and 12 s, and takeovers took 2 to 5.5 s throughout.

Cause: the controller removes a voter that answers only while the partition's other voters are healthy, because the partition has no quorum until the substitute has joined. Writers move their segments, but a metadata log stays in its partition.

Fix to try: replace a slow voter during an outage too, one partition at a time, if its delay exceeds the duration of a join.

Test: `SlowDiskInOutageScenarioTest`. After 60 s with a disk of 500 ms, a takeover and one append take 3.0 s. With all zones up, the node has been replaced by then.

## Fix

`ZonePlan.canReplaceVoter` permits the move if the disk has been at twice the latency limit for 5.6 s, the missing zones have been down for the restart timeout, the other voters are no slower, and the join has its sources.
All partitions move at once, because their joins then share the slow disk's commits. Moving one at a time would leave most takeovers slow for longer.

Cost: the partitions commit nothing during the join, which takes a few of the slow disk's writes. Writers with affinity have left them by then. A mildly slow disk and a node that lacks CPU time keep their partitions, as before.

The test passes with five seeds. `ControllerTest` expected a disk of 50 ms to keep its partitions. It now expects that of a disk of 15 ms, and a new test expects the replacement.
