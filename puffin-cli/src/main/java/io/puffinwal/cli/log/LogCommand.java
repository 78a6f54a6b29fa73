package io.puffinwal.cli.log;

import picocli.CommandLine.Command;

/** Groups the {@code log} subcommands. */
@Command(
    name = "log",
    description = "Append to, read, inspect and take over logs.",
    subcommands = {
      AppendCommand.class,
      ImportCommand.class,
      ReadCommand.class,
      ListCommand.class,
      TopCommand.class,
      SlowCommand.class,
      DescribeCommand.class,
      RecoverCommand.class,
      ResolveCommand.class,
      TruncateCommand.class,
      DeleteCommand.class
    })
public final class LogCommand {}
