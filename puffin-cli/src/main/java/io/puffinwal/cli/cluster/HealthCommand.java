package io.puffinwal.cli.cluster;

import io.puffinwal.cli.admin.AdminCommand;
import io.puffinwal.cli.admin.HealthSummary;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.server.admin.ClusterAdmin;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "health",
    description = {
      "Check replication, and list the causes of any deficit.",
      "Exits with 0 only if it is safe to take a zone down: every partition has a healthy voter,"
          + " and every record a copy, in every zone, and ZooKeeper and the controller work."
    },
    footer = {"%nExample:", "  puffin cluster health --wait 30s"})
final class HealthCommand extends AdminCommand implements ReadOnlyCommand {
  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "Keep checking until the cluster is healthy, for at most this long.")
  private Duration waitTimeout = Duration.ZERO;

  @Override
  protected void runWithAdmin(ClusterAdmin admin) {
    HealthSummary summary = HealthSummary.waitUntilHealthy(admin, waitTimeout);
    clientOptions.printResult(summary, summary::formatText);
    if (!summary.healthy()) {
      throw new CommandException("the cluster is not healthy");
    }
  }
}
