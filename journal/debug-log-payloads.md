# The debug level logged payloads and a session token

Topic: operations. Date: 2027-01-10. Result: The levels of gRPC, the HTTP client and the AWS SDK are fixed at `warn`.

Found by an independent tester of 0.4.0 (a model): find 6 of the security tests, `debug-log-reveals-payloads`.

The documented default level also applied to the libraries, which log frames, bodies and headers. Only ZooKeeper's level was fixed.

Test: `test_debug_log_has_no_payload` in `test_listener.py`. The find's script also covers the backup.
It passes with `--allow-local-callers` added to its gateway, which [another fix](gateway-local-callers.md) requires.
