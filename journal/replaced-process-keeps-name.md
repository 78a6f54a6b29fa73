# A replaced process kept the name after a pause of its successor

Topic: ownership. Date: 2027-01-10. Result: Heartbeats order the processes with one name.

Found by an independent tester (a model) in the client tests after 0.4.0, `replaced-process-takes-name-back`.

## How it showed

The later of two processes with one name was paused for 25 s. The earlier one took the name, and kept it.

## Cause

A fenced process yielded to any other writer of its heartbeat log, because it could not tell which had started first.

## Fix

A heartbeat states the epoch of its process's first open, and a fenced process reopens the log if that of the writer is lower. The earlier process still stands in during the pause, which it cannot distinguish from a crash.

The cost is one trailing field in the heartbeat. Release 0.4.0 ignores it, and a process yields to a heartbeat without it. Wall clocks could order the processes wrongly, and predecessors remembered from the table give no total order.

## Test

`GroupFailoverTest.laterProcessRegainsItsNameAfterAPause` and `FormatTest.heartbeatHasItsStoredLayout`. The script now exits with 0.
