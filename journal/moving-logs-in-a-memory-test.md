# `DirectMemoryTest` waited for records of logs that were moving

2027-01-09

Found by a full build on an overloaded machine, in which the test never ended.

**Cause.** The test was wrong. It withholds all acknowledgements, and waits until each log's next record reaches a stub node. A heap dump showed 1,977 logs with two records in flight,
and 23 with one in flight, one in the backlog and a pending move. Those had opened while a ping was overdue, so `AffinityPlacement` had given them their metadata logs' partitions.
A moving log sends nothing until its records in flight have committed. That delays no commit, because records commit in order.

**Fix.** With `AFFINITY`, the test waits only for the first record of a log whose segment is in its metadata log's partition: 3 of 2,000 on an idle machine. Such logs still append all records, and the limits and assertions are unchanged.

**Test.** With a temporary patch that gave one log in 80 that partition, the old test hung at the same line, and the new one passed.

**Wrong guesses and failed attempts.** A writer's recovery (R29) and a lost flush were suspected first. Pausing the stub nodes during the opens either missed the race or starved them.
