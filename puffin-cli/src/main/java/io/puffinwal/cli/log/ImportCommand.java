package io.puffinwal.cli.log;

import io.puffinwal.cli.admin.ClusterRestoreAdmin;
import io.puffinwal.cli.export.ExportFile;
import io.puffinwal.cli.export.ExportLine;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.restore.RestoreSettings;
import io.puffinwal.restore.Restorer;
import io.puffinwal.restore.SourceLog;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Restore the logs and consumers of a 'node export' file.",
      "Changes nothing unless the whole file is intact and each existing log is a prefix of the"
          + " export's. Repeating it continues an interrupted import."
    },
    footer = {
      "%nExamples:",
      "  puffin log import records.jsonl",
      "  zcat records.jsonl.gz | puffin log import - --prefix ledger/"
    })
final class ImportCommand implements Callable<Integer> {
  /**
   * The counts are those of the selected part of the file.
   *
   * @param recordCount the readable records
   * @param truncatedRecordCount the records that are restored only for consumers
   */
  record Result(
      long logCount,
      long recordCount,
      long truncatedRecordCount,
      long uncommittedRecordCount,
      long skippedRecordCount,
      int consumerCount,
      @Nullable String lastRecordTime) {}

  @Parameters(paramLabel = "FILE", description = "The output of 'node export', or - for stdin.")
  private String fileName;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Import only the logs whose names start with this, and their consumers.")
  private String prefix = "";

  @Option(
      names = "--accept-unverified",
      description = "Import a file without a trailer, such as an export of version 0.3.")
  private boolean acceptsUnverified;

  @Option(
      names = "--accept-incomplete",
      description = "Import a file whose export reported problems and exited with 1.")
  private boolean acceptsIncomplete;

  @Option(
      names = "--cap-timestamps",
      description = "Give the current time to records that are dated in the future.")
  private boolean capsTimestamps;

  @Option(
      names = "--temp-directory",
      paramLabel = "PATH",
      defaultValue = "${env:TMPDIR:-/tmp}",
      description = "Holds a copy of the records during the import. Default: $$TMPDIR, else /tmp.")
  private Path tempDirectory;

  @Mixin private ClientOptions clientOptions;

  @Override
  public Integer call() throws IOException {
    try (ExportFile file = readExport();
        var admin = new ClusterRestoreAdmin(clientOptions)) {
      verifyOtherCluster(file, admin);
      warnOfUnknownFlags(file);
      new Restorer(file, admin, new RestoreSettings(clientOptions.getTimeout(), capsTimestamps))
          .restoreSource(clientOptions.createClientBuilder());
      Result result = computeResult(file);
      if (file.findHeader() == null && result.truncatedRecordCount > 0) {
        System.err.printf(
            "warning: the file lists no consumers, so only those that were registered before the import receive its %d truncated records.%n",
            result.truncatedRecordCount);
      }
      clientOptions.printResult(result, () -> formatResult(result));
    }
    return ExitCodes.SUCCESS;
  }

  private ExportFile readExport() throws IOException {
    boolean isStdin = fileName.equals("-");
    try (InputStream input = isStdin ? System.in : new FileInputStream(fileName)) {
      return ExportFile.readExport(
          input,
          isStdin ? "stdin" : fileName,
          new ExportFile.Options(prefix, acceptsUnverified, acceptsIncomplete, tempDirectory));
    }
  }

  private static void verifyOtherCluster(ExportFile file, ClusterRestoreAdmin admin) {
    ExportLine.Header header = file.findHeader();
    if (header != null && admin.getClusterId().equals(header.clusterId())) {
      throw new CommandException(
          "the cluster is the source of this export, and an import would fence its writers: clusterId=%s. Nothing was changed. Import into another cluster."
              .formatted(header.clusterId()));
    }
  }

  private static void warnOfUnknownFlags(ExportFile file) {
    List<String> names = file.listConsumersWithUnknownFlags();
    if (!names.isEmpty()) {
      System.err.printf(
          "warning: an export of version 0.4.0 does not state the options of consumers=%s. They get no cap exemption, and internal logs only if they have a cursor in one. To keep an option, export with this release, or open the consumer with it before the import.%n",
          names);
    }
  }

  private static Result computeResult(ExportFile file) {
    List<SourceLog> logs = file.listLogs();
    ExportLine.Header header = file.findHeader();
    return new Result(
        logs.stream().filter(log -> !log.isDeleted()).count(),
        logs.stream().mapToLong(log -> log.endSequence() - log.truncationPoint()).sum(),
        logs.stream().mapToLong(log -> log.truncationPoint() - log.firstSequence()).sum(),
        file.getUncommittedRecordCount(),
        file.getSkippedRecordCount(),
        file.listConsumers().size(),
        header == null ? null : header.lastRecordTime());
  }

  private static String formatResult(Result result) {
    var text =
        new StringBuilder(
            "Imported %d logs with %d records.%n".formatted(result.logCount, result.recordCount));
    if (result.consumerCount > 0) {
      text.append(
          "Restored %d consumers, and %d truncated records for them.%n"
              .formatted(result.consumerCount, result.truncatedRecordCount));
    }
    if (result.uncommittedRecordCount > 0) {
      text.append(
          "The export does not prove that %d of the records were committed.%n"
              .formatted(result.uncommittedRecordCount));
    }
    if (result.skippedRecordCount > 0) {
      text.append(
          "Skipped %d records that have no sequence, are truncated and precede a gap, or are in an incomplete batch.%n"
              .formatted(result.skippedRecordCount));
    }
    if (result.lastRecordTime != null) {
      text.append("The source's last record is from %s.%n".formatted(result.lastRecordTime));
    }
    return text.toString();
  }
}
