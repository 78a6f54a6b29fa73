# Growing the memory tier

## Problem

The tier is gigabytes, and is allocated as the journal grows. [Append latency was higher](tail-copies.md) while a node touched new pages.
The JDK's allocators zero memory in a way that delays safepoints, and before it can be advised to use huge pages. A throttle held the
allocating thread to a quarter of a core, but a tier that grows more slowly than the journal evicts records early and shortens the sorted runs.

## Decision

`NativeMemory` allocates huge pages and touches them in a native call, and the throttle is gone. The tier is also limited to 8 KiB per
journaled write since the start: it saves one disk request per write, so large records do not justify touching it. Touching the whole tier at
the start was not built, because an idle or local node would then occupy gigabytes.

## Measurements

Three nodes on one 32-core VM, at 100,000 records/s with 3 s of retention. Each row is one run, in the order given, and each series had a new VM.

| Series | Allocator | Allocating threads of three nodes, % of a core | Append p99, ms |
|---|---|---|---|
| 3,334 logs, 20 s | Huge pages, the VM's first use of that much memory | 52 | 3.6 |
| | The JDK's, throttled | 10 | 3.2 |
| 40,000 logs, 6 s | Huge pages, the VM's first use | 106 | 3.7 |
| | Huge pages, second and third run | Too low to be reported | 3.5, 3.0 |

**No gain in latency is shown.** The first series seems to favor the old allocator, but the second shows that the order decides: the cost is the
host's fault on memory that the guest has never used. A valid comparison needs a new VM per run. Even the most expensive growth now adds
at most 0.7 ms to the p99. The limit per write was not measured by itself.

With 60 s of retention, the tier grew for the whole first minute, and the median second had a p99 of 3.3 ms. Two seconds had 26 and 82 ms.
They coincided with extra writes to the shared disk, probably by other processes, but growth was not ruled out.

## Tail delivery

`bench/run-scenario tailing --warm-up 8s --duration 6s` measures while the tier grows. These are the runs of the second series, which alternated with the release.

| Build | Delivery p50, ms | Delivery p99, ms |
|---|---|---|
| 5cb4566 | 3.8, 3.8, 3.7 | 6.4, 6.3, 6.1 |
| 8d60479 | 2.6, 2.5, 2.4 | 5.4, 5.4, 4.3 |
