package io.puffinwal.cli.node;

import io.puffinwal.cli.export.ExportLine.RecordLine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** R30: passes on the records of one segment, except those of a batch that lacks one. */
final class WholeBatchFilter {
  private final Consumer<RecordLine> output;
  private final List<RecordLine> batch = new ArrayList<>();
  private long omittedCount;

  WholeBatchFilter(Consumer<RecordLine> output) {
    this.output = output;
  }

  /** Takes the records in ascending order. */
  void addLine(RecordLine line) {
    if (!batch.isEmpty() && batch.getLast().index() + 1 != line.index()) {
      batch.clear();
    }
    omittedCount++;
    if (line.batchIndex() == batch.size()) {
      batch.add(line);
      if (line.endsBatch()) {
        omittedCount -= batch.size();
        batch.forEach(output);
        batch.clear();
      }
    }
  }

  /** Returns the number of records that it has not passed on. */
  long getOmittedCount() {
    return omittedCount;
  }
}
