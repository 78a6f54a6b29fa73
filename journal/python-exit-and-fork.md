# Python processes hung at exit and after a fork

Topic: client. Date: 2027-01-10. Result: An exit handler closes the open clients, and a child of a process with an open client gets an error.

Found by an independent tester of 0.4.0 (a model): find 8 of the tests of users' reports, `python-process-hangs-at-exit`, and a lead of the gateway tests.

At finalization, the destructor of a call waited for a lock of a stopped daemon thread, in 5 of 17 runs. In a forked child, gRPC's threads do not exist, so even a new client got no answer.

Tests in `test_interruptions.py`: `test_exit_closes_the_open_clients` and `test_child_of_a_process_with_an_open_client_gets_an_error`.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
