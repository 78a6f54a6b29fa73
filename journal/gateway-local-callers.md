# Every local user had a gateway's certificate

Topic: operations. Date: 2027-01-10. Result: A gateway with a certificate refuses anonymous TCP callers unless a flag admits them.

Found by a review of 0.4.0 (a model), and confirmed by its security tests.

The default address is loopback without authentication, so any process of the host acted with the gateway's rights.

The gateway still starts, warns, and refuses each call with a message that names the Unix socket, the listener's TLS files and `--allow-local-callers`. The caller is the one who sees the failure, so the message goes there.
A gateway without a certificate is unchanged, because its callers could reach the nodes directly. This breaks deployments of 0.4.0, and the changelog has the step.

Test: `test_gateway_with_a_certificate_serves_a_unix_socket_and_no_anonymous_tcp` in `test_limits.py`.
