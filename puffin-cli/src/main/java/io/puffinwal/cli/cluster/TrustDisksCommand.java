package io.puffinwal.cli.cluster;

import io.puffinwal.cli.admin.AdminCommand;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ConfirmationOptions;
import io.puffinwal.server.admin.ClusterAdmin;
import io.puffinwal.server.admin.TrustPlan;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "trust-disks",
    description = {
      "Declare the disks of running nodes current, so that blocked partitions resume from them.",
      "Use it only when 'cluster health' names it. If a disk is not current, acknowledged records are lost."
    },
    footer = {"%nExample:", "  puffin cluster trust-disks a1 --yes"})
final class TrustDisksCommand extends AdminCommand {
  record Result(
      int unblockedPartitionCount, int blockedPartitionCount, Set<String> abandonedNodeIds) {}

  @Parameters(
      paramLabel = "ID",
      arity = "1..*",
      description = "The nodes whose disks hold everything that they have acknowledged.")
  private List<String> nodeIds;

  @Mixin private ConfirmationOptions confirmationOptions;

  @Override
  protected void runWithAdmin(ClusterAdmin admin) {
    TrustPlan plan = admin.planDiskTrust(nodeIds);
    if (plan.partitionCount() > 0) {
      confirmationOptions.confirmChange(() -> describePlan(plan));
      admin.trustDisks(plan);
    } else if (plan.remainingPartitionCount() > 0) {
      throw new CommandException(
          "the disks of %s are not sufficient for any of the %d blocked partitions; nothing was changed. A disk that was found empty, rolled back or damaged counts only while all other members of its partitions are running. See 'puffin cluster health'"
              .formatted(String.join(", ", nodeIds), plan.remainingPartitionCount()));
    }
    clientOptions.printResult(
        new Result(plan.partitionCount(), plan.remainingPartitionCount(), plan.abandonedNodeIds()),
        () ->
            "Unblocked %d partitions; %d remain blocked."
                .formatted(plan.partitionCount(), plan.remainingPartitionCount()));
  }

  private String describePlan(TrustPlan plan) {
    String preview =
        "This resumes %d partitions from the disks of %s. Acknowledged records that those disks lack are lost."
            .formatted(plan.partitionCount(), String.join(", ", nodeIds));
    if (!plan.abandonedNodeIds().isEmpty()) {
      preview +=
          "%nThe state of these partitions on %s is ignored from now on. Each of these nodes keeps a copy of it before it rejoins."
              .formatted(String.join(", ", plan.abandonedNodeIds()));
    }
    if (!plan.reinstatedNodeIds().isEmpty()) {
      preview +=
          "%nWarning: %s started on an empty, rolled-back or damaged disk. Proceed only if the intact disk is back."
              .formatted(String.join(", ", plan.reinstatedNodeIds()));
    }
    if (plan.restartsAllNodes()) {
      preview +=
          "%nEvery node restarts and copies its data directory, which stops all logs meanwhile."
              .formatted();
    }
    return preview;
  }
}
