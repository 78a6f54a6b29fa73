package io.puffinwal.cli.group;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.Table;
import io.puffinwal.ownership.GroupMember;
import io.puffinwal.ownership.GroupRouter;
import io.puffinwal.ownership.LogAssignment;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "describe",
    description = "Show an owner group's members and planned moves. Never fences.",
    footer = {"%nExample:", "  puffin group describe ledger --prefix ledger/"})
final class DescribeCommand implements Runnable, ReadOnlyCommand {
  record LogRow(
      String name, @Nullable String owner, @Nullable String standby, @Nullable String successor) {}

  record Result(@JsonUnwrapped GroupSummary group, List<LogRow> logs) {}

  @Parameters(paramLabel = "NAME", description = "The group's name.")
  private String name;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "Also show the owner and the standby of the group's logs under this prefix.")
  private @Nullable String logPrefix;

  @Mixin private ClientOptions clientOptions;

  @Override
  public void run() {
    try (PuffinClient client = clientOptions.createClientBuilder().setZone("").build();
        GroupRouter router = GroupRouter.open(client, name).join()) {
      if (!GroupRouter.listGroups(client).join().contains(name)) {
        throw new CommandException(
            "Group does not exist: group=" + name + ". Run `puffin group list`.");
      }
      List<String> logNames = logPrefix == null ? List.of() : client.listLogs(logPrefix).join();
      Instant startTime = Instant.now();
      Result result =
          new Result(
              GroupSummary.summarizeGroup(router.describeGroup().join(), startTime),
              logNames.stream().map(log -> createRow(log, router.getAssignment(log))).toList());
      clientOptions.printResult(result, () -> formatResult(result));
    }
  }

  private static LogRow createRow(String logName, LogAssignment assignment) {
    return new LogRow(
        logName,
        findName(assignment.owner()),
        findName(assignment.standby()),
        findName(assignment.successor()));
  }

  private static @Nullable String findName(Optional<GroupMember> member) {
    return member.map(GroupMember::name).orElse(null);
  }

  private static String formatResult(Result result) {
    var members =
        new Table(
            "MEMBER", "ZONE", "ADDRESS", "STATE", "ASSIGNED", "SERVED", "STANDBY", "NOT SERVED");
    for (GroupSummary.Member member : result.group().members()) {
      members.addRow(
          member.name(),
          member.zone(),
          member.address(),
          member.state(),
          member.assignedLogCount(),
          member.servedLogCount(),
          member.standbyLogCount(),
          String.join(",", member.unservedLogs()));
    }
    var moves = new Table("MOVE FROM", "TO", "STEP");
    for (GroupSummary.Move move : result.group().moves()) {
      moves.addRow(move.source(), formatName(move.destination()), move.step());
    }
    var logs = new Table("LOG", "OWNER", "STANDBY", "SUCCESSOR");
    for (LogRow log : result.logs()) {
      logs.addRow(
          log.name(),
          formatName(log.owner()),
          formatName(log.standby()),
          formatName(log.successor()));
    }
    return ListCommand.formatTable(List.of(result.group()))
        + "\n"
        + members
        + (result.group().moves().isEmpty() ? "" : "\n" + moves)
        + (result.logs().isEmpty() ? "" : "\n" + logs);
  }

  private static String formatName(@Nullable String memberName) {
    return requireNonNullElse(memberName, "-");
  }
}
