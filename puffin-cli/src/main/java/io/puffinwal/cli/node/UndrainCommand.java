package io.puffinwal.cli.node;

import io.puffinwal.cli.admin.AdminCommand;
import io.puffinwal.server.admin.ClusterAdmin;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "undrain",
    description = "Let a draining or drained node hold partitions again.",
    footer = {"%nExample:", "  puffin node undrain a2"})
final class UndrainCommand extends AdminCommand {
  @Parameters(paramLabel = "ID", description = "The node's ID.")
  private String nodeId;

  @Override
  protected void runWithAdmin(ClusterAdmin admin) {
    admin.undrainNode(nodeId);
    clientOptions.printResult(Map.of("undrained", nodeId), () -> "Node " + nodeId + " is active.");
  }
}
