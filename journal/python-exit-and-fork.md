# Python processes hung at exit and after a fork

Topic: client. Date: 2027-01-10. Result: An exit handler keeps the calls' destructors from running, and a child of a process with an open client gets an error.

Found by an independent tester of 0.4.0 (a model): find 8 of the tests of users' reports, `python-process-hangs-at-exit`, and a lead of the gateway tests.

At finalization, the destructor of a call waited for a lock of a stopped daemon thread, in 5 of 17 runs. In a forked child, gRPC's threads do not exist, so even a new client got no answer.

The first fix closed the clients at exit. Exit handlers run in reverse order, so it preceded that of `logging`, and a tester's buffering handler stored 0 of 10 records (`exit-hook-closes-client-before-logging-flush`).
The handler now only passes the calls to the monitor thread, whose frame finalization never frees.

Tests in `test_interruptions.py`: `test_exit_keeps_a_client_usable_and_runs_no_destructor_of_a_call` and `test_child_of_a_process_with_an_open_client_gets_an_error`.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
