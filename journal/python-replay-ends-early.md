# A Python replay ended normally before its end

Topic: client. Date: 2027-01-10. Result: The read owns its position, and an exception either keeps it or closes the read.

Found by an independent tester of 0.4.0 (a model): finds 2 and 9 of the gateway tests, `cancelled-record-iterator-ends-replay-early` and `interrupted-replay-drops-last-page`.

An asyncio replay ended after 2,000 of 40,000 records once a wait had timed out, and a blocking one after 0 of 100 once a signal handler had raised.

`iterate_records` was a generator, which any exception finishes, so the next `next` looked like the end. That also held for a `TruncatedError`. The generator held the rest of its page, so a second
iterator skipped it. And gRPC's own iterator loses the page that an interrupted wait has requested.

Both `PageIterator` classes now hold the undelivered records, and the record iterators have no state. A blocking wait that is interrupted closes the read, as in Java. `itertools.chain` would be faster
than an iterator class, but it too is exhausted by an exception.

Tests in `test_interruptions.py`: `test_random_cancellations_and_iterators_deliver_each_record_once` is the property test. `test_blocking_iterators_share_the_position`, `test_interrupted_replay_never_ends_normally`
and `test_failed_read_keeps_failing` show the single cases.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
