# Scheduling the tests

Topic: verification. Date: 2027-01-10. Result: Parallel jobs cut CI from 22 to 13 minutes on 32 cores. The target of 10 is missed, because the tests need 290 minutes of CPU time.

## Problem

`.ci/run` took 22 minutes on 32 idle cores. Maven starts a module only after the tests of its dependencies, each module had four JVMs, and the three suites ran one after another.
`FaultRunIT` alone took 438 s, and `StarvedNodeScenarioTest` 409 s, in one thread each.

## Options

| Option | Result |
|---|---|
| A Maven extension that starts dependent modules before the tests end | Not tried. It could not be resolved |
| More JVMs for the simulator | Not built. Each would compile the same code again |
| **One Maven run per module and kind of test, on classes that were compiled once** | Chosen. The linters run beside them, in their own build directory |
| **One simulator JVM with a test on each core, at the lowest priority** | Chosen. Its clock is simulated, so it can yield to the tests with real timeouts |

`FaultRunIT` became three classes with the same seeds and limits, and the benchmark and release suites overlap with `bin/test`. No test was removed or shortened for this. `build/test/durations.txt` lists each class.

## Result

One run of 0135c756 on the otherwise idle machine took 13 min, with 290 minutes of CPU time. That is 9 minutes on 32 cores, if all were busy from the first second to the last. They are not: the first minute compiles, and
the real-process tests, which wait much of the time, ended after about 12 minutes, just before the simulator. The changes were not timed separately. The next gain must come from less work, such as class archives for the hundreds of short JVMs.

## What failed

- The first run shared the machine with other builds and clusters, at a load average of 200 to 270. The simulator's JVM grew to 20 GB and was killed, so its heap now has a limit.
- In that run, four fault tests, the demo and one benchmark check failed by timeouts, without a wrong answer. `RacingOpenFaultRunIT` led to [a fix of racing opens](polling-a-concurrent-open.md), and two others to a fix of the health check's
  tolerance. `ZoneOutageIT`, whose partitions did not all recover in time, and the benchmark's consumer, which received nothing for 30 s, were not traced. None of them has run under such a load since.
- Real-process tests need the jars, not the class directories, because the version comes from a manifest.
- Two repetitions of a test that replaces `System.err` ran at the same time. They now share a lock.
