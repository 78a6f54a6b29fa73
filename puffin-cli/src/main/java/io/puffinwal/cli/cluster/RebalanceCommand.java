package io.puffinwal.cli.cluster;

import io.puffinwal.cli.admin.AdminCommand;
import io.puffinwal.cli.admin.MoveWaitOptions;
import io.puffinwal.server.admin.ClusterAdmin;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "rebalance",
    description = {
      "Spread partitions evenly over each zone's nodes, and show the progress.",
      "The controller also does this by itself, but first waits for a recovered node to stay healthy."
    },
    footer = {"%nExample:", "  puffin cluster rebalance --wait 10m"})
final class RebalanceCommand extends AdminCommand {
  @Mixin private MoveWaitOptions waitOptions;

  @Override
  protected void runWithAdmin(ClusterAdmin admin) {
    admin.startRebalance();
    waitOptions.waitForMoves(admin::continueRebalance);
    clientOptions.printResult(Map.of("balanced", true), () -> "The cluster is balanced.");
  }
}
