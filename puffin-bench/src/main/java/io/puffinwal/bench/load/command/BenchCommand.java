package io.puffinwal.bench.load.command;

import picocli.CommandLine.Command;

/** {@code bench}. */
@Command(
    name = "bench",
    description = "Generates verified load and measures latency.",
    subcommands = {
      RunCommand.class,
      MergeCommand.class,
      TcpCommand.class,
      FloorCommand.class,
      EchoCommand.class
    })
public final class BenchCommand {}
