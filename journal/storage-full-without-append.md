# A writer that stayed full on empty nodes

Topic: client. Date: 2027-01-10. Result: "Storage full" is a property of one pending append, so its commit ends the state without a callback.

## Problem

After a stress run at 75% occupancy, 2 of 1,500 writers threw `StorageFullException` until they were opened again, although all nodes were empty. They had no pending append.

The state was a flag that the commit observer cleared. A log's commits run that observer only on request, to keep the append path short. `SpaceQuery` set the flag without the request.
Usually the next flush made it, because the record had to wait in the backlog. The race is an append, a vote that finds the other voters' earlier full votes, and a vote that finds space,
all before one flush. That flush sends the whole backlog, nobody observes its commit, and the flag prevents every further commit.

## Options

| Option | Result |
|---|---|
| Request the observer wherever the flag is set | Not built. It closes this path, and leaves the flag one forgotten request or one new caller away from the same state |
| Clear the flag on a timer | Not built. A full cluster would accept appends periodically |
| **Store the sequence of the append that lacks space** | The writer is full exactly while that append is pending. Nothing clears the state, so nothing can fail to |

The other states that wait for a commit (`SegmentRetry`, a drain, a change of stream and the waits for capacity) request the observer in the statement that creates them.

## Why the simulator missed it

Its progress check appended once with each writer and ignored a refusal. It then took over every log, which replaces the writer that is stuck.
It now reports a writer that is full without a pending append, and waits until every writer that has not stopped has capacity. Each check alone fails on the old code.

`FullMajorityScenarioTest.writerAcceptsAppendsIfAPollFindsSpaceBetweenAnAppendAndItsFlush` forces the order, and failed in four of its five seeds. Its first version failed in only one:
the node with space refused the record on behalf of its full peers, and that retry requested the observer. This also explains why the race was rare.
