# Sockets use the system's congestion control

2027-01-08

Version 0.2.0 selected Reno on every socket, after [measurements on loopback](congestion-control.md). Where `tcp_allowed_congestion_control` excludes
Reno, a node failed with "Cannot listen: null" and no client connected. The setting also replaced the operator's choice.

Between separate machines, with nine nodes at 300,000 records/s, the worst 10 s p99 during a zone loss was 30 and 76 ms with Reno, and 54 and 99 ms with BBR.
Runs of one build differ by more than that, so no gain is established. The option is deleted instead of being given a fallback.
