# `termination` of an asyncio writer was never done

Topic: client. Date: 2027-01-10. Result: Each access returns a future that reads its source on demand, and that the source references only during a wait.

Found by an independent tester of 0.4.0 (a model): find 10 of the gateway tests, `asyncio-termination-is-never-done`.

The property wrapped its source anew at each access. The wrapper completed only in a later iteration of the loop, and stayed in the source's callbacks, at 340 bytes per access.

The tester and the review proposed one cached future. But `wait_for` cancels the future that it waits for, which would then cancel every other waiter. `ObserverFuture` is separate for each access instead.
Waits for a page and for capacity use it too, because a timeout in a loop leaked the same way there.

Test: `test_asyncio_termination_is_exact_and_survives_timeouts` in `test_interruptions.py`.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
