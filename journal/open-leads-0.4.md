# Open leads of 0.4

Topic: verification. Date: 2027-01-10. Result: What models' reviews and tests suspect but have not shown.

## Seen, without a test

- Just after a jump of its clock, `importRecord` caps a future timestamp instead of refusing it. `--cap-timestamps` with a fast clock fails midway, and completes when repeated.
- A loaded node was marked with "is DOWN: it responds normally", for 0.4 s.
- One of 835,000 truncations failed in the simulated run with 300 nodes, and was not traced.
- No test offers an untrusted certificate to the admin port.
