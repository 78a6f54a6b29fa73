# A slow coordinator never evicted a member

Topic: ownership. Date: 2027-01-10. Result: The threshold for an outage grows with the member's own round trip.

Found by an independent tester of 0.4.0 (a model): find 3 of the group tests of 0.4.0, `slow-coordinator-never-evicts`.

## How it showed

With a round trip of 600 ms at the coordinator, the logs of a killed member stayed unserved for all 90 s.

## Cause

`SilenceDetector` took every query above the failure timeout for an outage of the cluster. The coordinator's updates still prevented an election.

## Fix

The threshold is four times the gap between the member's own committed heartbeats, and between one and four failure timeouts. Resigning would leave a uniformly slow group without a coordinator.

That alone failed at round trips of 850 and 950 ms. The gap is then five heartbeat intervals, which counted as a stall every other time and still caused no election. A stall now needs five and a half intervals.

Those two failovers then took 31 and 35 simulated seconds, because the coordinator evicted only while no update had been pending for an interval. That limit now includes its round trip.

## Test

`GroupFailoverTest.failoverCompletesWhileTheCoordinatorIsSlow`, with round trips from 250 to 1,350 ms. The script now exits with 0.
