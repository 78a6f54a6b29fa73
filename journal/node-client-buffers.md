# The Node client committed a reused buffer, and crashed after `close`

Topic: client. Date: 2027-01-10. Result: It validates, copies and checks for closure before it assigns a sequence.

Found by an independent tester of 0.4.0 (a model): finds 3 and 13 of the gateway tests, `node-client-commits-reused-buffer` and `node-client-crashes-on-append-after-close`.

62 of 64 committed records held another payment, because grpc-js serializes a request later than the call that sends it. Other requests had the same flaw, and are now cloned.
An append after `close` wrote to the ended stream, and the error handler then failed on an error without metadata.

Test: `test_node_client_copies_validates_and_refuses_after_its_close` in `test_interruptions.py`.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
