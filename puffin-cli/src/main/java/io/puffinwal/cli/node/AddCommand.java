package io.puffinwal.cli.node;

import io.puffinwal.cli.admin.AdminCommand;
import io.puffinwal.cli.admin.RegistrationConverter;
import io.puffinwal.server.admin.ClusterAdmin;
import io.puffinwal.server.lifecycle.NodeRegistration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "add",
    description = {
      "Register a new node.",
      "It receives partitions once it is formatted and started."
    },
    footer = {"%nExample:", "  puffin node add a2=a/host-a2:7400"})
final class AddCommand extends AdminCommand {
  @Parameters(
      paramLabel = RegistrationConverter.SYNTAX,
      converter = RegistrationConverter.class,
      description = "The node's ID, zone and advertised address.")
  private NodeRegistration node;

  @Override
  protected void runWithAdmin(ClusterAdmin admin) {
    admin.addNode(node);
    boolean hasStarted = admin.getClusterState().getNode(node.id()).incarnation() > 0;
    clientOptions.printResult(
        node,
        () ->
            hasStarted
                ? "Node %s is already registered in zone %s, and has been started. Nothing was changed."
                    .formatted(node.id(), node.zone())
                : "Registered node %s in zone %s.%nNext, on that node: puffin node format, then puffin node start."
                    .formatted(node.id(), node.zone()));
  }
}
