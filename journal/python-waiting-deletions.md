# Waiting deletions stalled a Python client's appends, and a cancellation aborted one

Topic: client. Date: 2027-01-10. Result: The client keeps requests beyond 3,000 to itself, and only the gateway ends a deleting writer.

Found by an independent tester in this round (a model): `waiting-commands-stall-all-appends` and `cancelled-task-aborts-deletion`.

The gateway reads nothing from a call with 4,096 unanswered requests, and one call carries all writers. So 5,000 deletions that waited for a consumer stalled an unrelated log for 11 s.
`WriteStream` now defers the excess. `raise_timestamp` bypasses that queue, because appends wait for it.

`delete_log` closed its writer when it was cancelled, which ended the deletion. The gateway already stops the writer afterwards, so that close is gone.

Two of the tester's leads are fixed too. The stream's lock is reentrant, so a signal handler can close a writer. The Node client resolves a `close` command, and pings a silent gateway.

Tests in `test_interruptions.py`: `test_waiting_deletions_stop_no_append_and_survive_a_cancellation` and `test_signal_handler_can_close_a_writer_during_a_submission`.
