package io.puffinwal.restore;

import java.io.IOException;
import java.util.List;

/**
 * The logs and consumers of another cluster. An implementation verifies its input before it is
 * passed to a {@link Restorer}, and never changes. Thread-safe.
 */
public interface RestoreSource {
  /** Reads the records of one log in the order of their sequences. Not thread-safe. */
  interface RecordReader extends AutoCloseable {
    /** Returns the next record. The caller reads none from {@link SourceLog#endSequence} on. */
    SourceRecord readRecord() throws IOException;

    @Override
    default void close() throws IOException {}
  }

  /** Returns the logs, including the deleted ones. Their names are distinct. */
  List<SourceLog> listLogs();

  /** Returns the consumers. Their names are distinct. */
  List<SourceConsumer> listConsumers();

  /**
   * Returns how many logs to restore at once. Each waits for several round trips, and holds one
   * {@link RecordReader} and one record of up to 2 MiB, or one replay, outside the client.
   */
  default int getMaxConcurrentLogCount() {
    return 16;
  }

  /**
   * Starts to read {@code log} at {@code startSequence}, which is from its {@link
   * SourceLog#firstSequence} to its {@link SourceLog#endSequence}.
   */
  RecordReader openRecords(SourceLog log, long startSequence) throws IOException;
}
