package io.puffinwal.cli.cluster;

import io.puffinwal.cli.admin.AdminCommand;
import io.puffinwal.cli.admin.MoveWaitOptions;
import io.puffinwal.server.admin.ClusterAdmin;
import java.util.List;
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
    List<String> nodeIds = waitOptions.getNodeIdsWithoutSpace();
    if (nodeIds.isEmpty()) {
      clientOptions.printResult(Map.of("balanced", true), () -> "The cluster is balanced.");
    } else {
      clientOptions.printResult(
          Map.of("balanced", false, "nodesWithoutSpace", nodeIds),
          () ->
              "No further partition can move. These nodes are at least three quarters full or lack the space for another partition, and keep less than an even share: "
                  + String.join(", ", nodeIds));
    }
  }
}
