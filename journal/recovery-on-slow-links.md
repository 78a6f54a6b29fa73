# A writer's recovery compares a large record over a slow link

2027-01-10

Suspected by an independent tester (a model), client part, from the code, and reproduced in the simulator. At 2 Mbit/s, four writers with one unacknowledged record of 2 MiB each
had not recovered after 160 s. One writer failed likewise with an operation timeout of 5 s.

**Cause.** R29's comparison reads the record back. The attempt's timeout did not restart while the page arrived, so each attempt discarded its page and the next one requested it again.
The read also expired after 3 s: the [channel's exception](large-frames-on-slow-links.md) holds only if no request was answered in or after the read's tick, and the marker's answer starts the read.

**Fix.** While the channel receives a large message, the recovery restarts the attempt's timeout, as a reader does. It repeats the read after 3 s without such progress, or at a reader's limit of 60 s.
The end of an attempt cancels its read. The comparison itself is unchanged.

**A page of over 60 s.** Another independent tester (a model) showed that a page that needs over 60 s still blocks the writer: 2 MiB at 30 kB/s.
The client cancelled and repeated a read that was making progress. The limit is now one hour, and `pageMayTakeLongerThanTheReadTimeout` passes.
Requesting only lengths and checksums would also save the transfer. It was not built, because it needs a new message, and clusters at level 5 would keep the bug.

**Cost.** An attempt keeps its permit while its page arrives.

**Test.** `SlowLinkRecoveryScenarioTest`, which also checks that each record crosses the link once.
