# Does a power loss on separate machines lose a committed record?

Topic: verification. Date: 2027-01-10. Result: Not run yet.

## Question

A killed process leaves its writes in the page cache, so the tests on one machine cannot show a missing fsync. The simulator drops unsynced writes, but below its own disk interface, and it does not run ZooKeeper.
Does the finished code keep every committed record when real machines lose their unsynced writes: one zone, two zones, and all of them? Six nodes and three recorders are the smallest cluster with a substitute in each zone.
