package io.puffinwal.cli.group;

import static java.util.Objects.requireNonNullElse;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.Table;
import io.puffinwal.ownership.GroupRouter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "list",
    description = "Show each owner group, and how many of its logs nobody serves. Never fences.",
    footer = {"%nExample:", "  puffin group list --output json"})
final class ListCommand implements Runnable, ReadOnlyCommand {
  @Mixin private ClientOptions clientOptions;

  @Override
  public void run() {
    List<GroupSummary> groups = new ArrayList<>();
    try (PuffinClient client = clientOptions.createClientBuilder().setZone("").build()) {
      for (String name : GroupRouter.listGroups(client).join()) {
        try (GroupRouter router = GroupRouter.open(client, name).join()) {
          Instant startTime = Instant.now();
          groups.add(GroupSummary.summarizeGroup(router.describeGroup().join(), startTime));
        }
      }
    }
    clientOptions.printResult(groups, () -> formatTable(groups));
  }

  static Table formatTable(List<GroupSummary> groups) {
    var table = new Table("GROUP", "COORDINATOR", "MEMBERS", "LOGS", "UNSERVED", "MOVES");
    for (GroupSummary group : groups) {
      table.addRow(
          group.name(),
          requireNonNullElse(group.coordinator(), "-"),
          group.members().size(),
          group.logCount(),
          group.unservedLogCount(),
          group.moves().size());
    }
    return table;
  }
}
