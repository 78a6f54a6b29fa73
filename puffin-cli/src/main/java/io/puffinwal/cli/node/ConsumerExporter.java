package io.puffinwal.cli.node;

import io.puffinwal.cli.export.ExportFile;
import io.puffinwal.cli.export.ExportLine;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.ConsumerFlags;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.List;
import java.util.function.Consumer;

/** R26: exports the registrations of a cluster state, and their cursors in each log. */
record ConsumerExporter(ConsumerRegistry registry, Consumer<ExportLine> output) {
  /** Exports the consumers that can follow a log under {@code logPrefix}. */
  void exportRegistrations(String logPrefix) {
    for (ConsumerRegistration consumer : listRegistrations(logPrefix)) {
      output.accept(
          new ExportLine.ConsumerLine(
              consumer.name().name(),
              consumer.name().logPrefix(),
              consumer.principal(),
              consumer.isExpired(),
              consumer.flags().includesInternalLogs(),
              consumer.flags().isExemptFromCap()));
    }
  }

  /** Returns the least version whose readers restore those consumers completely. */
  int computeFormatVersion(String logPrefix) {
    return listRegistrations(logPrefix).stream()
            .allMatch(consumer -> consumer.flags().equals(ConsumerFlags.NONE))
        ? ExportLine.Header.FORMAT_VERSION
        : ExportLine.Header.FORMAT_VERSION_WITH_FLAGS;
  }

  private List<ConsumerRegistration> listRegistrations(String logPrefix) {
    return registry.registrations().stream()
        .filter(
            consumer -> ExportFile.arePrefixesOverlapping(consumer.name().logPrefix(), logPrefix))
        .toList();
  }

  /**
   * Lowers a cursor that counts a record which {@code entry} has replaced, so that its consumer
   * skips none.
   */
  void exportCursors(LogName log, MetadataEntry entry, Cursors cursors) {
    for (ConsumerRegistration consumer : registry.listByLog(log)) {
      long sequence = entry.findCommonEnd(cursors.getPosition(consumer.ids()));
      if (sequence > 0) {
        output.accept(new ExportLine.CursorLine(consumer.name().name(), log.toString(), sequence));
      }
    }
  }
}
