# A backup in a directory was readable by every user

Topic: operations. Date: 2027-01-10. Result: The store creates its files and directories for their owner only.

Found by an independent tester of 0.4.0 (a model): find 4 of the security tests, `directory-backup-is-world-readable`.

The backup was written after the nodes got their owner-only modes, and used the umask. Restricting only a new root, as the review proposed, would miss a directory that the operator has created.

Test: `admitsOnlyItsOwner` in `DirectoryStoreTest`.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
