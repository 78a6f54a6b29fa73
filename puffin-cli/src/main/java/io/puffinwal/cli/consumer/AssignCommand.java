package io.puffinwal.cli.consumer;

import io.puffinwal.cli.admin.AdminCommand;
import io.puffinwal.server.admin.ClusterAdmin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "assign",
    description = "Set the only principal that may open a consumer and commit for it.",
    footer = {"%nExample:", "  puffin consumer assign warehouse warehouse-feed"})
final class AssignCommand extends AdminCommand {
  record Result(String consumer, String principal) {}

  @Parameters(index = "0", paramLabel = "NAME", description = "The consumer's name.")
  private String name;

  @Parameters(index = "1", paramLabel = "PRINCIPAL", description = "Its new owner.")
  private String principal;

  @Override
  protected void runWithAdmin(ClusterAdmin admin) {
    admin.assignConsumer(name, principal);
    clientOptions.printResult(
        new Result(name, principal),
        () -> "Consumer '%s' belongs to principal '%s'.".formatted(name, principal));
  }
}
