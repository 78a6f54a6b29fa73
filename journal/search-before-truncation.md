# A search by time can start in truncated records

Topic: reads. Date: 2027-01-10. Result: `log read --since` and the new `findExactSequence` fail if the record before their result is truncated.

**Problem.** A reviewer (a model) appended 100 records, truncated 90, and read from a time before the first. The command printed 10 and exited with 0, whereas `--from 0` fails. It had two causes:
`findSequence` returns the first *retained* match, and the command also skipped ahead if a truncation overtook it between the search and the read.

Timestamps never decrease, so a result is complete if it is sequence 0 or its predecessor is earlier than the time. The search has seen that predecessor, unless it is truncated.

| Option | Result |
|---|---|
| `findSequence` fails | Its contract says "first readable record", and a program that starts at the oldest available record relies on that |
| Callers compare the result with `getRange()` | Correct only in that order of calls, and nobody would think of it |
| Store the last truncated timestamp | Exact, but every truncation would carry a new field, on the append path |
| A second method that also reads the predecessor | Chosen. That read fails with `TruncatedException` in just the doubtful case, and costs one more step of the search |

**Cost.** The check is conservative. It also fails for a time between the last truncated record and the first retained one, and for any time if all records are truncated. The error names the `--from` that reads what is left.

**Other callers.** The history recorder and the simulator check `findSequence` against its own contract, and restore nothing from it. They are unchanged.

**Test.** `LogCommandsIT.refusesATimeThatATruncatedRecordMayMatch`.
