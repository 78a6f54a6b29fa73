# A large record crosses a slow link

2027-01-09

Found by an independent tester (a model), core part. At 2 Mbit/s, a record of 2 MiB was sent again and again and never committed. Reads failed likewise.

**Cause.** A channel disconnects after 5 s without a whole message, and the ping or its answer was queued behind the frame.

**Fix.** A node that keeps receiving an incomplete frame sends a state notice every 2 s, which older clients also accept. A channel that keeps receiving one neither disconnects nor expires the requests behind it.
A stalled stream repeats its last frame only once its send queue is empty.

**Rejected.** Counting written bytes as progress: socket buffers accept megabytes at once, also for a paused node. Suppressing hedged reads: the slow link may be that of one node.

**Test.** `ChannelLivenessTest.keepsAConnectionAndItsReadWhileAFrameIsArriving` and `SilentClientTest.answersAClientWhosePingsAreQueuedBehindALargeFrame`.
