package io.puffinwal.cli.consumer;

import picocli.CommandLine.Command;

/** Groups the {@code consumer} subcommands. */
@Command(
    name = "consumer",
    description = "Run, list, inspect, assign, advance and drop durable consumers.",
    subcommands = {
      ReadCommand.class,
      ListCommand.class,
      DescribeCommand.class,
      AssignCommand.class,
      SkipCommand.class,
      DropCommand.class
    })
public final class ConsumerCommand {}
