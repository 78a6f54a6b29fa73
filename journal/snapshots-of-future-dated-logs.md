# Snapshots of a log with future timestamps

Topic: ownership. Date: 2027-01-10. Result: Partly open (KI-436). The snapshot keeps the present time, because both alternatives are worse.

A review of 0.4.0 (by a model) noted that a save ignores a refused `raiseTimestamp`. The snapshot of a log that is dated in the future thus has an earlier time than its records. A restore has the snapshot but not those records, and the group refuses the log. It gives no wrong answer.

| Option | Assessment |
|---|---|
| Fail the save until the cluster's time reaches the records | A log that is a year ahead is never truncated, and fills the cluster |
| Date the snapshot like its records | By reading, a restore then omits the snapshot but applies the truncation of its predecessor, so that the group refuses the log at *every* time |
| **Keep the present time** (chosen) | A restore now searches from the log's truncation point, which is the snapshot's end from 2 s after each save |
| Restore future records by the time of their upload | It would close the rest, but changes what a restore to a time means. Not tried |

The log is still refused for a time between a save and its truncation, or while a consumer holds records before the snapshot. `RestoreTimeTest` has the working case and, as an expected failure, the first of those.
