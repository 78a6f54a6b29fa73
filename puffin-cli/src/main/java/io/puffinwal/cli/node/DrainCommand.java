package io.puffinwal.cli.node;

import io.puffinwal.cli.admin.AdminCommand;
import io.puffinwal.cli.admin.MoveWaitOptions;
import io.puffinwal.server.admin.ClusterAdmin;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    description = {
      "Move a node's partitions and records to the other nodes of its zone.",
      "The node stays registered; 'node undrain' returns it to service."
    },
    footer = {"%nExample:", "  puffin node drain a2"})
final class DrainCommand extends AdminCommand {
  @Parameters(paramLabel = "ID", description = "The node's ID.")
  private String nodeId;

  @Mixin private MoveWaitOptions waitOptions;

  @Override
  protected void runWithAdmin(ClusterAdmin admin) {
    admin.drainNode(nodeId);
    waitOptions.waitForMoves(() -> admin.getDrainProgress(nodeId));
    clientOptions.printResult(Map.of("drained", nodeId), () -> "Drained node " + nodeId + ".");
  }
}
