# Python never gave up a paused gateway on a Unix socket

Topic: client. Date: 2027-01-10. Result: A health call with a local count of ticks complements gRPC's pings.

Found by an independent tester of 0.4.0 (a model): find 6 of the gateway tests, `silent-gateway-on-unix-socket-never-times-out`.

grpcio starts a ping's timeout only after its write, which a full socket never finishes. TCP passed only because the same option also sets `TCP_USER_TIMEOUT`.

| Option | Outcome |
|---|---|
| A receive window below the socket's buffer | On paper only. The kernel charges each small write far more than its size, so small appends would still fill the socket |
| A health call with a deadline | Tried. It does not complete behind the blocked write either, and neither does `Channel.close` |
| **A monitor thread** | Cancelling a stream does end its reads. The monitor cancels the calls, completes the unary futures itself, replaces the channel, and closes the old one in the background |

The monitor counts its ticks, so a process that was paused or held the GIL gives up no healthy gateway. It costs one health call every 2 s while a call is open.

*Wrong guess:* the monitor makes the pings redundant. A stopping gateway sends GOAWAY, after which the health call uses another connection, and a tester's append had no outcome after 75 s (`gateway-silent-during-drain-hangs-python`).
The pings are back. Neither mechanism covers a gateway that is paused during its drain while its Unix socket is full.

Tests: `test_gateway_that_falls_silent_while_it_stops_is_given_up` and `test_silent_gateway_on_a_unix_socket_is_given_up` in `test_interruptions.py`.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
