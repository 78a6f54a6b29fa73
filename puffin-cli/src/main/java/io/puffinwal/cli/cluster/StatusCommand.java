package io.puffinwal.cli.cluster;

import io.puffinwal.cli.admin.AdminCommand;
import io.puffinwal.cli.admin.AdminConnection;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.server.admin.ClusterAdmin;
import picocli.CommandLine.Command;

@Command(
    name = "status",
    description = {
      "Show the cluster id, and every zone and node, unreachable ones included.",
      "A '!' marks those with a problem. Exits with 1 if the cluster is not healthy."
    },
    footer = {"%nExample:", "  watch puffin cluster status"})
final class StatusCommand extends AdminCommand implements ReadOnlyCommand {
  /** Operators learn the cluster id from this command. */
  @Override
  protected AdminConnection openConnection() {
    return AdminConnection.openWithOptionalId(clientOptions);
  }

  @Override
  protected void runWithAdmin(ClusterAdmin admin) {
    ClusterOverview overview = ClusterOverview.fromReport(admin.checkHealth());
    clientOptions.printResult(overview, overview::formatText);
    if (!overview.health().healthy()) {
      throw new CommandException("the cluster is not healthy");
    }
  }
}
