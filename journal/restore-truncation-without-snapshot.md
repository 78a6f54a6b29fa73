# A restore counted a truncation without its snapshot

Topic: recovery. Date: 2027-01-10. Result: The plan postpones such a truncation, and compares each log with its restored snapshot. KI-421 and KI-436 stay open, and a restore names their logs.

An independent tester (a model) found it in the unreleased change of [the dates](backup-dates.md): `restore-truncates-before-snapshot` and `restore-empties-log-with-future-timestamps`.

- **Symptom:** A log and its snapshot were dated 4.9 s or an hour ahead. The restore had an empty log and no snapshot, and exited with 0.
- **Cause:** A truncation was dated 1.6 s after its observation, which assumes that no timestamp is further ahead. Release 0.4.0 also took the log's last timestamp.
- **Invariant:** A restored log's range contains the end of its restored snapshot.

## Options

| Option | Verdict |
|---|---|
| Date a truncation at least like the log's last record again | Dates never decrease, so the deletion that repairs the log is in the future too. A future log with a present snapshot is refused at every time, and a present log with a future snapshot still loses its state. Not built |
| The same, with a limit of a few seconds | It covers `raiseTimestamp`, but no clock jump. Not built |
| Restore the later snapshot | It has state from after the restored time, and a cluster refuses future records. Not built |
| Start a log at its snapshot before the truncation counts | It would close part of KI-436, but the snapshot's causes may be dated after the time. Not built |
| **Decide in the plan** | It needs no format, and also applies to the backups of 0.4.0 |

The plan has two steps. Within one log, it postpones a truncation if the restore omits the last removed record, or a first kept record that may have existed at the truncation. That also protects an application's own logs of snapshots.
My first version required that record in the truncation's upload, but seed 792 of the simulation delivered it in the next one. The bound is the first watermark after the truncation's observation.
The plan then reads the end of each group's snapshot. If a log's range does not contain it, the log is truncated to the lesser of that end and its dated truncation point. If that does not help, the restore warns.

Retention keeps the records of a postponed truncation. It sees only one shard, so it cannot keep those of a present log whose snapshot log is in the future (KI-421). It reads no watermarks, so outside `_snapshots/` it still uses my first bound.

## Costs

- A plan reads one block of each snapshot log.
- Retention removes no records of a log while its truncation is postponed.
- A log that was truncated to its end and appended to before the next watermark can be restored from its preceding truncation.

## Tests

`RestoreTimeTest` has each case. `RandomBackupTest` now dates logs with snapshots up to 5 s or days ahead, and fails with the earlier plan. Its oracle accepts an early deletion only if that happened within the clock error of the restored time. Both scripts pass.
