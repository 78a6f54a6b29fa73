# `log top` omitted a log's writer

2027-01-09. Found by a full build on an overloaded machine, in which `RunawayLogIT` failed.

**How it showed.** A short-lived writer had appended one record, and `log top` showed no writer for two minutes.

**Cause.** The command asks one voter per partition, and a voter that received the records by repair has never seen their writer. The nodes' logs were gone, so this is inferred from the code; the test below shows the same output.

**Fix.** While a segment with records has no known writer, the command also asks the other responsive voters.

**Cost.** Up to one listing per voter, for example after all nodes have restarted.

**Test.** `LogUsageScenarioTest.namesAWriterThatOneVoterHasNeverSeen`.
