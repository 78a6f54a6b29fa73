# A restore ignored the missing end of a shard

Topic: recovery. Date: 2027-01-10. Result: Every reader compares the chain with the receipts.

An independent tester of 0.4.0 (a model) found it: find 5 of the restore tests of 0.4.0, `restore-ignores-missing-end-of-shard`.

- **Symptom:** After the loss of one shard's last uploads, a restore silently used an earlier time for all logs.
- **Cause:** Only the verifier read the receipts.
- **Fix:** A catalog that ends before a receipt's count has a gap, for restores, reads, `status`, `verify` and uploaders.
- **Test:** `LostObjectTest.restoreAndReadNameTheMissingEndOfAShard`. The script passes.
