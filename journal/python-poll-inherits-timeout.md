# A Python poll inherited the timeout of a cancelled one

Topic: consumers. Date: 2027-01-10. Result: Each call waits for its own `max_wait`.

**Symptom.** A lead from the gateway tests of 0.4.0, by an independent tester of 0.4.0 (a model): after a cancelled `poll_pages(30)`, `poll_pages(0)` waited 30 s.

**Cause.** The client retains an interrupted poll, so that it loses no record, and the next call waited for its end.

**Fix.** The next call returns no events after its own timeout, and the poll stays retained.

**Test.** `test_poll_after_a_cancelled_poll_has_its_own_timeout`.
