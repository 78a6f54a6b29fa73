package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogRecord;
import io.puffinwal.protocol.LogPosition;
import java.util.List;

/** R26: derives a reader's position from the records that it has received. */
public final class RecordPositions {
  private RecordPositions() {}

  /** Returns the position after {@code records}, which must not be empty. */
  public static LogPosition getEndPosition(List<LogRecord> records) {
    LogRecord last = records.get(records.size() - 1);
    return new LogPosition(last.historyNumber(), last.epoch(), last.sequence() + 1);
  }
}
