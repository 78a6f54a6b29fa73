package io.puffinwal.cli.log;

import io.puffinwal.cli.admin.AdminCommand;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.Table;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.SlowLogs;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.server.admin.ClusterAdmin;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "slow",
    description =
        "Show the logs whose appends take longest, as their writers measure it. Never fences.",
    footer = {"%nExample:", "  puffin log slow --count 5"})
final class SlowCommand extends AdminCommand implements ReadOnlyCommand {
  record Row(
      String name,
      double latencyMs,
      long pendingAppendCount,
      long pendingBytes,
      @Nullable String writerPrincipal,
      String writerAddress) {}

  @Option(
      names = {"-n", "--count"},
      paramLabel = "N",
      description = "The number of logs to show, at most 100. Default: 20.")
  private int count = 20;

  @Override
  protected void runWithAdmin(ClusterAdmin admin) {
    if (count < 1 || count > SlowLogs.MAX_ENTRY_COUNT) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--count must be from 1 to %d: count=%d".formatted(SlowLogs.MAX_ENTRY_COUNT, count));
    }
    List<SlowLogs.Entry> entries = new ArrayList<>();
    Set<String> silentHosts = new TreeSet<>();
    Set<String> failedNodeIds = new TreeSet<>();
    for (Map.Entry<String, Message> response : admin.listSlowLogs().entrySet()) {
      if (response.getValue() instanceof SlowLogs report) {
        entries.addAll(report.entries());
        silentHosts.addAll(report.silentHosts());
      } else {
        failedNodeIds.add(response.getKey());
      }
    }
    List<Row> rows =
        SlowLogs.selectSlowest(entries.stream()).stream()
            .limit(count)
            .map(SlowCommand::createRow)
            .toList();
    clientOptions.printResult(rows, () -> formatTable(rows));
    if (!silentHosts.isEmpty() || !failedNodeIds.isEmpty()) {
      throw new CommandException(
          "the result may be incomplete, because these did not answer: writerHosts=%s nodeIds=%s"
              .formatted(silentHosts, failedNodeIds));
    }
  }

  private static Row createRow(SlowLogs.Entry entry) {
    return new Row(
        entry.name().toString(),
        entry.latencyMicros() / 1000.0,
        entry.pendingAppendCount(),
        entry.pendingBytes(),
        entry.writerPrincipal().isEmpty() ? null : entry.writerPrincipal(),
        entry.writerHost());
  }

  private static Table formatTable(List<Row> rows) {
    var table = new Table("LOG", "LATENCY", "PENDING", "PENDING SIZE", "WRITER", "ADDRESS");
    for (Row row : rows) {
      table.addRow(
          row.name,
          String.format(Locale.ROOT, "%.1f ms", row.latencyMs),
          row.pendingAppendCount,
          Units.formatByteSize(row.pendingBytes),
          Objects.requireNonNullElse(row.writerPrincipal, "-"),
          row.writerAddress);
    }
    return table;
  }
}
