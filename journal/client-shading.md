# Shading the client

Spring Boot 3.5's BOM selects Netty 4.1, and the client failed with `NoClassDefFoundError: ManualIoEventLoop`. It also failed
with `--sun-misc-unsafe-memory-access=deny`. Netty 4.2 works without `Unsafe`; JCTools' default queues do not.

- The `release` profile shades `puffin-client` itself, so its coordinates stay. A classifier or a second artifact would have
  left the default broken. The profile builds in `target/release`, because the other modules need the unshaded jar.
- The protocol and runtime packages are relocated too. Their signatures contain Netty types, so an unshaded copy on the same
  class path would otherwise be linked against the wrong ones.
- Netty derives its native libraries' names from its package prefix, and silently uses NIO if one is missing.
  `bin/test-release` therefore asserts that the client's epoll and BoringSSL load beside the application's epoll.
- The queues are JCTools' `atomic` variants, which use field updaters.

## Cost

`AppendBenchmark 1000 100000 10 200` on Java 25, last four seconds, four runs, on a 32-core machine with a load average of 45.
Runs in sequence drifted by 30% with that load, so the four variants ran at the same time. All sustained the rate.

| Client | `Unsafe` | I/O thread, us per record | Producer, us per record |
|---|---|---|---|
| 0.1.0 | allowed | 4.13 (3.84-4.61) | 1.40 |
| 0.1.0 | no JVM flag | 4.29 (4.01-4.83) | 1.38 |
| Shaded, with the [isolation](client-isolation.md) changes | allowed | 4.30 (4.07-4.58) | 1.45 |
| The same | denied | 4.29 (4.16-4.67) | 1.47 |

Denying `Unsafe` costs nothing measurable. The new client's means are up to 4% above 0.1.0's on the I/O thread and up to 6%
in the producer, which is less than the range of the runs; this machine cannot show whether that is real.
