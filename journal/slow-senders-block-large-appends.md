# Slow senders delay other large appends

Topic: capacity. Date: 2027-01-10. Result: Open as KI-467, a regression of the frame reservations, which stay.

An independent tester of that fix (a model) wrote `slow-senders-block-large-appends`. Seven clients send records of 2 MiB at 3 Mbit/s each to nodes with 512 MiB. Another client's appends of 300 KiB then have a median of 3,425 ms, against 3.2 ms in 0.4.0.

The large frames share three eighths of the buffers in one queue, and a sender keeps its reservation as long as it transfers 64 KiB per 500 ms. The [reservations](frame-reservations.md) stay, because without them healthy clients on fast links stalled a node for 48 s or more.

No fix was attempted. A further queue would only move the boundary. A waiting frame could instead use the memory that slow senders have reserved but not filled.

Test: `admitsMediumFrameBesideSlowSendersOfLargeFrames` in `FrameReservationTest`, expected to fail.
