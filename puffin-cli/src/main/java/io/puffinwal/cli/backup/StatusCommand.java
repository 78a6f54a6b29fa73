package io.puffinwal.cli.backup;

import static java.util.Objects.requireNonNullElse;

import io.puffinwal.backup.Backup;
import io.puffinwal.backup.BackupStatus;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.Table;
import io.puffinwal.protocol.text.Units;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = {
      "Show the times that a backup can restore, and its size. Needs no cluster.",
      "The watermark is the latest such time."
    },
    footer = {"%nExample:", "  puffin backup status --store s3://bucket/ledger --output json"})
final class StatusCommand implements Callable<Integer>, ReadOnlyCommand {
  record Result(
      int timeline,
      List<Integer> timelines,
      String clusterId,
      String prefix,
      @Nullable String earliestTime,
      @Nullable String watermark,
      @Nullable Long watermarkAgeMillis,
      long recordCount,
      long payloadBytes,
      long objectCount,
      long storedBytes) {}

  @Mixin private StoreOptions storeOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public Integer call() throws IOException {
    try (ObjectStore store = storeOptions.openStore()) {
      Backup backup = storeOptions.openBackup(store);
      Backup.StoredSize size;
      try (var _ = new ProgressPrinter(() -> "Listing the backup's objects")) {
        size = backup.measureSize();
      }
      BackupStatus status = backup.readStatus();
      Instant watermark = status.watermark();
      var result =
          new Result(
              status.timeline(),
              Backup.listTimelines(store),
              status.clusterId().toString(),
              status.logPrefix(),
              Objects.toString(status.earliestTime(), null),
              Objects.toString(watermark, null),
              watermark == null ? null : System.currentTimeMillis() - watermark.toEpochMilli(),
              status.recordCount(),
              status.payloadBytes(),
              size.objectCount(),
              size.sizeBytes());
      outputOptions.printResult(result, () -> formatTable(result));
    }
    return ExitCodes.SUCCESS;
  }

  private static Table formatTable(Result result) {
    return new Table()
        .addRow("Timeline", result.timeline + " of " + result.timelines)
        .addRow("Cluster", result.clusterId)
        .addRow("Prefix", result.prefix)
        .addRow("Earliest time", requireNonNullElse(result.earliestTime, "no limit"))
        .addRow(
            "Watermark",
            result.watermarkAgeMillis == null
                ? "none until the first copy has ended"
                : "%s, %s ago"
                    .formatted(
                        result.watermark,
                        Units.formatDuration(
                            Duration.ofMillis(Math.max(0, result.watermarkAgeMillis)))))
        .addRow(
            "Uploaded",
            result.recordCount + " records, " + Units.formatByteSize(result.payloadBytes))
        .addRow(
            "Stored", result.objectCount + " objects, " + Units.formatByteSize(result.storedBytes));
  }
}
