# The latency histogram counts every committed append from its call

2027-01-10

Found by an independent tester (a model), client part. Appends that waited 6 s through a restart of all nodes were counted at 32 ms or less, so a latency alert missed the outage.
With full disks, the histogram had 48,736 of 56,187 committed appends.

**Cause.** The start time belonged to the frame. A record that waited in the backlog, or that a refusal or R29's recovery returned to it, started again with its next frame.
The histogram also used the delay estimator's condition for a sample, which skips frames with a refusal, and it missed appends that R13 or R29's comparison commits without a frame.

**Fix.** Each record keeps its start time in the backlog and in frames. A frame reports exactly the records that it has committed, and the queue reports those that commit without one.

**Rejected.** Giving a frame the time of its oldest record: one delayed append would make all appends of other logs in that frame appear slow.

**Cost.** 9 bytes per record of a frame's capacity, and one more pass over a frame's records. A record that enters the backlog costs a clock read, 8 bytes and its own histogram update.
Under overload, `CLIENT_QUEUE` now includes the backlog, as documented, so the reported latency is higher.

**Test.** `AppendLatencyScenarioTest`.
