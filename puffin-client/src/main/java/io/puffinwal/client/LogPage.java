package io.puffinwal.client;

import java.util.List;

/** One or more consecutive records of one log. */
public record LogPage(String logName, List<LogRecord> records) implements ConsumerEvent {
  /**
   * Copies {@code records}, and throws {@link IllegalArgumentException} if {@code records} is
   * empty.
   */
  public LogPage {
    records = List.copyOf(records);
    if (records.isEmpty()) {
      throw new IllegalArgumentException("records must not be empty: logName=" + logName);
    }
  }

  @Override
  public int getSlot() {
    return EventConsumer.computeSlot(logName);
  }

  /** Returns the sequence after the last record. */
  public long getEndSequence() {
    return records.get(records.size() - 1).sequence() + 1;
  }
}
