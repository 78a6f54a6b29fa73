# A callback's `SystemExit` stranded Python's appends

Topic: client. Date: 2027-01-10. Result: One loop runs all callbacks and completions, whatever each raises.

Found by an independent tester of 0.4.0 (a model): find 12 of the gateway tests, `exiting-callback-stops-all-writers`, and find 7 of the tests of users' reports.

`Future` catches only `Exception`, so `sys.exit` in a callback ended the response thread inside its loop over the outcomes. 63 of 64 appends never completed.

`run_all` now runs the callbacks of a future and the completions of a stopping writer. Only the main thread raises the first such error again, after the loop, so that Ctrl-C still works during `close`.
The review proposed to swallow it only on the response thread, but gRPC's own thread completes the unary calls, and must survive too.

Test: `test_callback_that_raises_strands_no_append` in `test_interruptions.py`.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
