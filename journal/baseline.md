# Baseline

The first version is commit 6ecc572, the first that does the main job. Later versions are measured against it with
`bench/run-local --logs 40000 --rate 200000 --duration 20s` on one 32-vCPU VM.

Three runs, alternating with commit 048eec5. None had a verification violation, and
none sustained the rate.

| Acknowledged/s | Failed appends | p50 | p99 | Node CPU per record | Client CPU per record | Disk bytes per payload byte, three nodes |
|---|---|---|---|---|---|---|
| 155,916 | 537,973 | 1,057 ms | Infinite | 25.9 us | 11.8 us | 6.02 |
| 177,173 | 184,725 | 187 ms | Infinite | 20.9 us | 9.3 us | 6.17 |
| 168,336 | 297,293 | 338 ms | Infinite | 18.8 us | 10.2 us | 6.14 |

The client's only I/O thread was 91 to 99% busy, and the nodes wrote twice as many bytes as 048eec5 does (3.2). The
baseline's client CPU per record is lower than that of 048eec5, because one saturated thread makes fewer and larger system calls
than four that keep up. [single-machine-speed.md](single-machine-speed.md) has the changes since.
