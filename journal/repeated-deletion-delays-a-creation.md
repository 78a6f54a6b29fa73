# A restore lacked a log that was created again with a token

Topic: recovery. Date: 2027-01-10. Result: A repeated deletion is dated like a creation.

Found by an independent tester in this round (a model): `restore-omits-log-recreated-with-token`.

A consumer repeats a deletion with the epoch before the next creation's. With a token, that exceeds the stored epoch, so the backup dated it as a new deletion, and the creation after it.
The version is still stored, because an empty log may really have been deleted again with that epoch.

Test: `repeatedDeletionDoesNotDelayACreationWithAToken` in `RestoreTimeTest`.
