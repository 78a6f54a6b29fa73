# The gateway reset a call that arrived with its TLS handshake

Topic: operations. Date: 2027-01-10. Result: The handler that identifies a call's connection now follows the TLS handler.

A new conformance test failed in three of four runs, first during a shortage of memory. *Wrong guess:* the handshake had timed out. A trace of the frames showed a reset with `INTERNAL_ERROR` instead.

A call finds its connection through a thread-local variable, which the channel's first handler set during a read. Netty's TLS handler delivers data that arrives with the handshake's last message in a separate task, where the variable was unset.
Only a caller that does not wait for the gateway's settings can send that early. By reading, 0.4.0 has the bug too.

Test: the 30 health calls in `test_removed_authority_ends_connections_and_sessions_and_renewed_files_are_used`.
