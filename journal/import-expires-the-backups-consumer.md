# An import of an export of 0.4.0 failed for the backup's consumer

Topic: recovery. Date: 2027-01-10. Result: A backup's consumer is exempt by its name, and an expiry no longer keeps the other consumers from their owners.

Found by an independent tester of this round's fixes (a model): `import-of-040-export-fails-for-exempt-consumer`. It was a regression of the check that no consumer expires during a restore.

An export of 0.4.0 states no cap exemption, so a backup's consumer that held more than the cap expired. The new check then ended the import before it had assigned the remaining consumers.
Omitting that consumer would release records that no store has yet, so it is imported with the exemption that it always has. An application's consumer that expires still fails the import, because it has lost records.

Test: the case of unstated flags in `ExportFileTest`.
