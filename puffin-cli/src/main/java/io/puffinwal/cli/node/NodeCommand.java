package io.puffinwal.cli.node;

import picocli.CommandLine.Command;

/** Groups the {@code node} subcommands. */
@Command(
    name = "node",
    description = "Format, run, add and remove storage nodes.",
    subcommands = {
      CheckCommand.class,
      FormatCommand.class,
      StartCommand.class,
      InspectCommand.class,
      ExportCommand.class,
      AddCommand.class,
      DrainCommand.class,
      UndrainCommand.class,
      DecommissionCommand.class
    })
public final class NodeCommand {}
