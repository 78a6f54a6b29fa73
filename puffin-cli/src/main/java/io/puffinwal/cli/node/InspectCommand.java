package io.puffinwal.cli.node;

import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.Table;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.storage.InspectionReport;
import io.puffinwal.storage.engine.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "inspect",
    description = {
      "Verify every checksum in a stopped node's data directory.",
      "Changes nothing. Exits with 1 if it finds damage."
    },
    footer = {"%nExample:", "  puffin node inspect --directory /var/lib/puffin/data"})
final class InspectCommand implements Callable<Integer>, ReadOnlyCommand {
  @Option(
      names = "--directory",
      required = true,
      paramLabel = "PATH",
      description = "The data directory.")
  private Path directory;

  @Mixin private OutputOptions outputOptions;

  @Override
  public Integer call() throws IOException {
    InspectionReport report = DataDirectory.inspect(directory);
    outputOptions.printResult(report, () -> formatTable(report));
    return report.problems().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private static Table formatTable(InspectionReport report) {
    Table table =
        new Table()
            .addRow("Result:", report.problems().isEmpty() ? "intact" : "damaged")
            .addRow("Node:", report.nodeId())
            .addRow("Cluster:", report.clusterId())
            .addRow("Format version:", report.formatVersion())
            .addRow("Quorum logs:", report.logCount())
            .addRow(
                "Intact records:",
                report.recordCount() + " (" + Units.formatByteSize(report.recordBytes()) + ")")
            .addRow("Damaged records:", report.damagedRecordCount())
            .addRow("Protocol state:", report.hasLostState() ? "lost" : "complete")
            .addRow(
                "Last write:", report.hasTornWrite() ? "torn (normal after a crash)" : "complete");
    report.problems().forEach(problem -> table.addRow("Problem:", problem));
    return table;
  }
}
