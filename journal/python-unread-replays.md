# Unread replays filled Python's memory

Topic: client. Date: 2027-01-10. Result: Each stream has a fixed window of 1 MiB.

Found by an independent tester of 0.4.0 (a model): find 14 of the gateway tests, `stalled-replays-fill-python-memory`.

gRPC's bandwidth probes enlarged every stream's window, so 80 unread replays buffered over 512 MiB. The probes are now off. The gateway runs beside its application, where a small window costs little.

**Cost.** A replay gets at most one window per round trip. The first fix had 256 KiB, with which a tester measured 1.5 s instead of 0.2 s for 30 MB at a round trip of 20 ms.

Test: `test_unread_replays_buffer_little` in `test_interruptions.py`.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
