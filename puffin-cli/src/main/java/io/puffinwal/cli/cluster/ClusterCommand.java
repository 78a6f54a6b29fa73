package io.puffinwal.cli.cluster;

import picocli.CommandLine.Command;

/** Groups the {@code cluster} subcommands. */
@Command(
    name = "cluster",
    description = "Initialize, inspect and rebalance a cluster.",
    subcommands = {
      InitCommand.class,
      StatusCommand.class,
      HealthCommand.class,
      RaiseLevelCommand.class,
      RebalanceCommand.class,
      RebuildMetadataCommand.class,
      TrustDisksCommand.class
    })
public final class ClusterCommand {}
