# A backup misses a loss without replacements

Topic: recovery. Date: 2027-01-11. Result: Open as KI-611.

An independent tester of history numbers (a model) found it with the script `backup-misses-loss`. A false statement lost the last records of one log and the deletion of another. The running instance continued, `backup verify` passed,
and a restore had the lost records of the first log, and lacked five live records of the second.

It is partly a regression. An instance of 0.4.0 exits there with "has lost a delivered record", although it continues after a restart, and then restores the same wrong ranges.

Cause: the uploader compares only replacements with its stored records, and never its stored end or deletion with the log. The tester's explanation of the missing exit is that the member rejoins its group, and its new assignments have no delivered position. That was not verified.

No fix was attempted before the release. A comparison must tell a loss from the older events of an instance that lags, or it stops intact timelines. Storing the history number in each log's version would allow that.

`DataLossRulesTest.deletionThatTheClusterHasLostStopsTheUploader` shows the lost deletion. The lost end and the missing exit have no test in the repository.
