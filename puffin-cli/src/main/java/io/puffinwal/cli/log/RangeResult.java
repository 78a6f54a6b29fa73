package io.puffinwal.cli.log;

import io.puffinwal.client.LogWriter;
import io.puffinwal.console.Table;

/** The result of a takeover. {@code endSequence} is exclusive. */
record RangeResult(long epoch, long startSequence, long endSequence) {
  static RangeResult fromWriter(LogWriter writer) {
    return new RangeResult(
        writer.getEpoch(), writer.getStartSequence(), writer.getSettledEndSequence());
  }

  Table formatTable() {
    return new Table("EPOCH", "START", "END (EXCLUSIVE)", "RECORDS")
        .addRow(epoch, startSequence, endSequence, endSequence - startSequence);
  }
}
