# A slow disk keeps its partitions during a zone outage

Topic: membership. Date: 2027-01-10. Result: The limits on substitution forbid its removal. KI-472 is open.

Found by a model in the [second hour of stress](second-hour-of-stress.md). With a zone down and one disk at 400 ms per write, appends stalled for 6.6 and 12 s, and takeovers took 2 to 5.5 s throughout.

Cause: the controller removes a voter that answers only while the partition's other voters are healthy, because the partition has no quorum until the substitute has joined. Writers move their segments, but a metadata log stays in its partition.

Fix to try: replace a slow voter during an outage too, one partition at a time, if its delay exceeds the duration of a join.

Test: `SlowDiskInOutageScenarioTest`. After 60 s with a disk of 500 ms, a takeover and one append take 3.0 s. With all zones up, the node has been replaced by then.
