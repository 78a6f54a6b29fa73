# Two random seeds fail

2027-01-10. Found by a developer (a model), among 105,000 fresh seeds. Open: neither is traced to its cause, and no fix was tried. Each may be an error of the product or of the simulator.

| Seed | Violation | What the trace shows |
|---|---|---|
| 740015774 | `MEMBERSHIP`: the version or the tombstone generation did not advance correctly | A new cluster of five zones loses its metadata three times while most nodes are empty. The check fails at the write of the second rebuild |
| 740018230 | `PROGRESS`: a partition lacks voters | b0 is marked as lost, and its process never starts again, so zone b stays vacant |

Both are expected failures in `FailingSeedTest`.
