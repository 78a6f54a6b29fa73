# ZoneOutageIT failed once on an exhausted machine

Topic: verification. Date: 2027-01-10. Result: Untraced; the test is unchanged.

A full CI run beside other builds exhausted the machine's memory for three minutes, with a load average of about 1,000. `ZoneOutageIT` failed in its first `waitForAllPartitions`, before any injected fault. Its logs were not kept, so the cause is not proven.

The same run killed the simulator's JVM. A later run on its own showed that the simulator's concurrent tests now need more than their 10 GB of old generation on 32 cores, so `bin/test` gives them 30% of the memory instead of 15%.
