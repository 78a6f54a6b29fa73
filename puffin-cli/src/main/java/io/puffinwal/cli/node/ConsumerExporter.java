package io.puffinwal.cli.node;

import io.puffinwal.cli.export.ExportFile;
import io.puffinwal.cli.export.ExportLine;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.function.Consumer;

/** R26: exports the registrations of a cluster state, and their cursors in each log. */
record ConsumerExporter(ConsumerRegistry registry, Consumer<ExportLine> output) {
  /** Exports the consumers that can follow a log under {@code logPrefix}. */
  void exportRegistrations(String logPrefix) {
    for (ConsumerRegistration consumer : registry.registrations()) {
      if (ExportFile.arePrefixesOverlapping(consumer.name().logPrefix(), logPrefix)) {
        output.accept(
            new ExportLine.ConsumerLine(
                consumer.name().name(),
                consumer.name().logPrefix(),
                consumer.principal(),
                consumer.isExpired()));
      }
    }
  }

  /**
   * Omits a cursor that counts a record which {@code entry} has replaced, so that its consumer
   * receives the stored records again instead of skipping some.
   */
  void exportCursors(LogName log, MetadataEntry entry, Cursors cursors) {
    for (ConsumerRegistration consumer : registry.listByLog(log)) {
      Cursors.Cursor cursor = cursors.getCursor(consumer.ids());
      if (cursor.sequence() > 0
          && !cursor.contradictsEpoch(entry.findEpoch(cursor.sequence() - 1))) {
        output.accept(
            new ExportLine.CursorLine(consumer.name().name(), log.toString(), cursor.sequence()));
      }
    }
  }
}
