# A backup ignored a log's changes after a second restore

Topic: recovery. Date: 2027-01-10. Result: A change states a restored log's epoch without the reservation's margin, so it never decreases.

Found by an independent tester in this round (a model): `backup-ignores-changes-after-second-restore`.

A restore of a log with a token offset reserves 2^32 further epochs, but admits an untranslated token within that margin. The consumer reported the reserved epoch, and the next open was lower.
The backup took every later change for outdated, and the next restore had 100 deleted and 80 truncated records again.

Ordering the changes by another key would contradict the verifier, which requires ascending epochs, and a repeated deletion has no exact token offset. `ChangeReporter` now subtracts the margin from both the epoch and the offset.
A restore adds it again, so it refuses the same tokens as the first one. A timeline in which 0.4.0 has already stored the higher epoch keeps the bug for that log, and needs a new timeline.

Test: `changesOfARestoredLogNeverLowerItsEpochOrAdmitAStaleToken` in `RestoredClusterScenarioTest`.
