package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.internal.reader.SharedReadState.LogEpoch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * R29: the first append with an unknown outcome of each writer that this client has recently ended.
 * Another record at its sequence proves that a clone has used the epoch. Thread-safe.
 */
public final class UnknownAppendTable {
  /** {@code isOwnBatch} compares the records of one append of the log with this append. */
  record UnknownAppend(long sequence, Predicate<List<LogRecord>> isOwnBatch) {}

  /** About 4 MB of heap. */
  private static final int MAX_WRITER_COUNT = 16_384;

  private final Map<LogEpoch, UnknownAppend> appendByEpoch = new LinkedHashMap<>();

  synchronized void addAppend(LogEpoch epoch, UnknownAppend append) {
    appendByEpoch.put(epoch, append);
    if (appendByEpoch.size() > MAX_WRITER_COUNT) {
      appendByEpoch.remove(appendByEpoch.keySet().iterator().next());
    }
  }

  synchronized @Nullable UnknownAppend findAppend(LogEpoch epoch) {
    return appendByEpoch.get(epoch);
  }
}
