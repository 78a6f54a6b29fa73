# Open leads of 0.4

Topic: verification. Date: 2027-01-10. Result: What models' reviews and tests suspect but have not shown.

## Seen, without a test

- `zookeeper start` creates world-readable files under umask 022. They hold no payloads.
- Just after a jump of its clock, `importRecord` caps a future timestamp instead of refusing it. `--cap-timestamps` with a fast clock fails midway, and completes when repeated.
- A loaded node was marked with "is DOWN: it responds normally", for 0.4 s.
- A consumer with the empty prefix receives the logs of owner groups and their snapshots.
- A backup needs a log's token offset, and no online call returns it.
