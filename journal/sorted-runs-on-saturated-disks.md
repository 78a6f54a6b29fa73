# Sorted runs take most of a saturated disk for seconds

Topic: storage. Date: 2027-01-10. Result: The suspected cause of the dips in goodput is confirmed. KI-490 is open.

Found by a model while it examined [crowded writers](crowded-writers.md). Without truncation, goodput on saturated disks fell to between 10 and 40% for about 6 s at a time.

In the simulator, six writers offer three times the bandwidth of disks of 4 MB/s. These are the goodputs of seconds 8 to 20 in one seed:

| Variation | Lowest second | Mean |
|---|---|---|
| No truncation | 12% | 46% |
| No truncation, and no memory tier, which disables `RunSorter` | 72% | 94% |
| A truncation every 2 s | 73% | 96% |

Cause: `RunSorter` writes each retained record a second time, which explains the mean. It does so in passes during which appends get much less than half of the disk.

Fix to try: limit a pass to a share of the disk while appends have a backlog, and leave the remaining records to the sorter's own backlog.

Test: `CrowdedWritersScenarioTest.writersWithoutTruncationKeepTheirGoodput`.
