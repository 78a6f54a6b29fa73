package io.puffinwal.cli.zookeeper;

import picocli.CommandLine.Command;

/** Groups the {@code zookeeper} subcommands. */
@Command(
    name = "zookeeper",
    description = "Run the metadata store.",
    subcommands = ZooKeeperStartCommand.class)
public final class ZooKeeperCommand {}
