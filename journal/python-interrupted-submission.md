# A signal left a Python append accepted but unsent

Topic: client. Date: 2027-01-10. Result: The acceptance has no point at which CPython runs a signal handler.

Found by an independent tester in this round (a model): `interrupted-submit-never-completes`. I had seen the window while reading, and wrongly judged it too narrow.

A producer that stops at Ctrl-C and then calls `wait_for_commit` waited forever. The handler had raised between the append's entry into the pending queue and its entry into the stream's queue.

CPython runs handlers only at calls and backward jumps. `_accept_append` now computes everything first, changes the state without a call, and ends with the one call that sends the append.
Stopping the writer in an `except` clause would not depend on the interpreter, but would make every pending append unknown at an ordinary shutdown.

Test: `test_interrupted_submissions_leave_no_append_without_an_outcome` in `test_interruptions.py`.
Its first version used a real timer signal, and passed without the fix. It now raises at each call and return of a submission in turn.
