package io.puffinwal.cli.log;

import io.puffinwal.cli.admin.AdminCommand;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.Table;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.server.admin.ClusterAdmin;
import io.puffinwal.server.admin.LogUsage;
import io.puffinwal.server.admin.UsageReport;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "top",
    description =
        "Show the largest or fastest-growing logs, with their writers and the consumers that hold their space. Never fences.",
    footer = {"%nExample:", "  puffin log top --sort rate --prefix shard- --count 5"})
final class TopCommand extends AdminCommand implements ReadOnlyCommand {
  enum SortKey {
    BYTES,
    RATE;

    /** The form that shell completion offers. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A consumer for which {@code heldRecordCount} truncated records stay on disk. */
  record Holder(String consumer, long heldRecordCount) {}

  /** One log of the result. {@code heldBy} is null if the log's cursors could not be read. */
  record Row(
      String name,
      long retainedBytes,
      long retainedRecordCount,
      long bytesPerSecond,
      long recordsPerSecond,
      @Nullable Long maxRetainedBytes,
      boolean isRefused,
      @Nullable String writerPrincipal,
      @Nullable String writerAddress,
      @Nullable List<Holder> heldBy) {}

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Show only names with this prefix.")
  private String prefix = "";

  @Option(
      names = "--sort",
      paramLabel = "bytes|rate",
      description = "Order by retained bytes or by appended bytes per second. Default: bytes.")
  private SortKey sortKey = SortKey.BYTES;

  @Option(
      names = {"-n", "--count"},
      paramLabel = "N",
      description = "The number of logs to show. Default: 20.")
  private int count = 20;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      description = "The time over which rates are measured. Default: 1s.")
  private Duration interval = Duration.ofSeconds(1);

  @Override
  protected void runWithAdmin(ClusterAdmin admin) {
    if (count < 1 || interval.isZero()) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--count and --interval must be greater than 0: count=%d interval=%s"
              .formatted(count, Units.formatDuration(interval)));
    }
    UsageReport report = admin.measureUsage(prefix, interval);
    Comparator<LogUsage> byBytes = Comparator.comparingLong(LogUsage::retainedBytes);
    Comparator<LogUsage> order =
        sortKey == SortKey.BYTES
            ? byBytes
            : Comparator.comparingDouble(LogUsage::bytesPerSecond).thenComparing(byBytes);
    List<Row> rows =
        createRows(report.logs().stream().sorted(order.reversed()).limit(count).toList());
    clientOptions.printResult(rows, () -> formatTable(rows));
    long unknownCount = rows.stream().filter(row -> row.heldBy == null).count();
    if (report.unavailablePartitionCount() > 0 || unknownCount > 0) {
      throw new CommandException(
          "the result is incomplete: no voter answered in %d partitions, and the consumers of %d logs are unknown. 'cluster health' names the cause."
              .formatted(report.unavailablePartitionCount(), unknownCount));
    }
  }

  private List<Row> createRows(List<LogUsage> logs) {
    try (PuffinClient client = clientOptions.createClientBuilder().build()) {
      List<CompletableFuture<Row>> rows =
          logs.stream()
              .map(
                  log ->
                      client
                          .listLogCursors(log.name())
                          .handle(
                              (cursors, failure) -> createRow(log, listHolders(cursors, failure))))
              .toList();
      return rows.stream().map(CompletableFuture::join).toList();
    }
  }

  private static @Nullable List<Holder> listHolders(
      @Nullable List<ConsumerCursor> cursors, @Nullable Throwable failure) {
    if (cursors == null) {
      // The segments of a deleted log outlive it briefly.
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      return cause instanceof LogNotFoundException ? List.of() : null;
    }
    return cursors.stream()
        .filter(cursor -> cursor.getHeldRecordCount() > 0)
        .map(cursor -> new Holder(cursor.consumerName(), cursor.getHeldRecordCount()))
        .toList();
  }

  private static Row createRow(LogUsage log, @Nullable List<Holder> holders) {
    return new Row(
        log.name(),
        log.retainedBytes(),
        log.retainedRecordCount(),
        Math.round(log.bytesPerSecond()),
        Math.round(log.recordsPerSecond()),
        log.limitBytes() == 0 ? null : log.limitBytes(),
        log.isRefused(),
        log.writerPrincipal().isEmpty() ? null : log.writerPrincipal(),
        log.writerHost().isEmpty() ? null : log.writerHost(),
        holders);
  }

  private static Table formatTable(List<Row> rows) {
    var table =
        new Table("LOG", "RETAINED", "LIMIT", "RATE", "RECORDS/S", "WRITER", "ADDRESS", "HELD BY");
    for (Row row : rows) {
      String limit =
          row.maxRetainedBytes == null ? "-" : Units.formatByteSize(row.maxRetainedBytes);
      table.addRow(
          row.name,
          Units.formatByteSize(row.retainedBytes),
          row.isRefused ? limit + " (refused)" : limit,
          Units.formatByteSize(row.bytesPerSecond) + "/s",
          row.recordsPerSecond,
          Objects.requireNonNullElse(row.writerPrincipal, "-"),
          Objects.requireNonNullElse(row.writerAddress, "-"),
          formatHolders(row.heldBy));
    }
    return table;
  }

  private static String formatHolders(@Nullable List<Holder> holders) {
    if (holders == null) {
      return "?";
    }
    return holders.isEmpty()
        ? "-"
        : holders.stream()
            .map(holder -> "%s (%d records)".formatted(holder.consumer, holder.heldRecordCount))
            .collect(Collectors.joining(", "));
  }
}
