# A route adopts a cluster state at its next use

2027-01-09

`bench/run-scenario peak` had a p99 of 10 to 30 ms in the same second of most runs, that of the first new tombstone generation.

*Wrong guess:* the volume of lease renewals. With pages of 8 instead of 64 segments, that second had 24.8 ms against 24.7.

Profiles of single seconds showed that each I/O thread visited the routes of all partitions. Applying the state took each about 18 ms the first time, with class loading, and 7 ms the second.
A route now adopts the state at its next use, so a state change costs nothing for unused partitions.

**The spike remains**, at 12 to 20 ms in `zone-pause` on a quiet host, so that scan was not its only cause. The change's own gain was not measured. It stays because it removes a scan of all partitions.
