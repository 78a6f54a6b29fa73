# A tail on a slow link received its records twice

**Found by** an independent tester (a model). The third fix of [large-push-on-a-slow-link](large-push-on-a-slow-link.md) had caused it, and 0.3.0 has it too.

**How it showed.** At 8 Mbit/s, 12 MB of records took 26 MB of traffic and 25 s. The application received each record once.

**Cause.** Every delivered push allowed the tail to leave its voter again. The next push delayed a ping, so the tail left, and the next voter repeated the pushes in flight.

**Fix.** After a tail has tried every voter, it leaves the last one only for a new delay: that voter has delivered records, and its connection has not been slow for 2 s. The same run then took 13 MB and 12 s.

**Cost.** A large record that follows a pause of 2 s is still transferred twice, because nothing else tells a slow path from a slow link.

**Test.** `SlowLinkTailScenarioTest.tailOnASlowLinkStaysWithTheLastVoter` transfers 5.2 MB for 4 MB of records, and 12 MB without the fix.
