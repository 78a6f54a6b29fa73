package io.puffinwal.cli.consumer;

import picocli.CommandLine.Command;

/** Groups the {@code consumer} subcommands. */
@Command(
    name = "consumer",
    description = "List, inspect, assign and drop durable consumers.",
    subcommands = {
      ListCommand.class,
      DescribeCommand.class,
      AssignCommand.class,
      DropCommand.class
    })
public final class ConsumerCommand {}
