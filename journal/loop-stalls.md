# Counting the event loops' stalls by cause

Topic: operations. Date: 2027-01-10. Result: One monitor gives both the production metric and the trace, for two clock reads per message and about one system call per 0.5 ms of work.

## The problem

For two releases, profiles of a zone loss found no main cause. A profile sums over seconds, and the cause was a handful of loop iterations of 10 to 80 ms, which are under 2% of a node's samples.
A prototype that recorded each iteration above 2 ms with its work found them in one run. Users had no way to see such a stall: the latency histograms start when the loop reads a request, which is after the stall.

## Options

| Option | Why it lost, or won |
|---|---|
| The prototype: read the thread's CPU time at both ends of every iteration, and count each unit of work in a hash map | Traced runs used 10 to 20% more node CPU time (on different VMs, so this is rough). Two system calls per iteration are too much for a metric that is always on |
| A watchdog thread that samples the stack of a late loop | It needs a wake-up every few milliseconds, a safepoint per sample, and a free core just when there is none. Not built |
| A fixed list of causes | It would have said "timer" for the controller. The class of the task names the code without any annotation |
| **Switch between activities, with one clock read per switch** | Chosen. A nested task gets its own time. The iteration's few activities are in a small array, and nothing is allocated unless it is long |

Without the CPU time, a garbage collection would be blamed on whichever message it interrupted. The monitor reads it after each 0.5 ms of busy time, at the end of an iteration, and assumes that the short
iterations since then were running. The error is thus below about 0.5 ms, which is enough to classify 5 ms. A stall with less than half of its time on the CPU has the cause `off_cpu`.

The prototype also read the kernel's run-queue wait from `/proc`. That is gone: the JVM's safepoint log, which `bench/summarize-loops` merges, explains the pauses, and what remains of `off_cpu` is the wait for a core.

## Limits

- An iteration that follows a blocking poll starts with its first message, so the first socket read is not counted. Neither is a wait for a core before the thread wakes up.
- Work that a callback does is charged to the message or task that called it. An application's callbacks thus appear under `frame_ack`.
- Only the loops that carry appends are exported. The trace has the bulk and reader loops too.
