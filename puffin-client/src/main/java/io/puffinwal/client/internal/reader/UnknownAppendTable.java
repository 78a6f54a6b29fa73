package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.internal.reader.SharedReadState.LogEpoch;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * R29: the appends with an unknown outcome of each writer that this client has recently ended.
 * Another record at the sequence of one proves that a clone has used the epoch. Thread-safe.
 */
public final class UnknownAppendTable {
  /** {@code isOwnBatch} compares the records of one append of the log with this append. */
  record UnknownAppend(long sequence, Predicate<List<LogRecord>> isOwnBatch) {}

  /** About 5 MB of heap, with the first append of each. */
  static final int MAX_WRITER_COUNT = 16_384;

  /** The appends after a writer's first one, in total. About 7 MB of heap. */
  static final int MAX_LATER_APPEND_COUNT = 65_536;

  private final Map<LogEpoch, NavigableMap<Long, Predicate<List<LogRecord>>>> matchersByEpoch =
      new LinkedHashMap<>();

  /** The maps with more than one append, oldest first. */
  private final Queue<NavigableMap<Long, ?>> trimmableMaps = new ArrayDeque<>();

  private int laterAppendCount;

  /** Takes ownership of {@code matcherBySequence}, which has each append's first sequence. */
  synchronized void addAppends(
      LogEpoch epoch, NavigableMap<Long, Predicate<List<LogRecord>>> matcherBySequence) {
    matchersByEpoch.put(epoch, matcherBySequence);
    if (matchersByEpoch.size() > MAX_WRITER_COUNT) {
      matchersByEpoch.remove(matchersByEpoch.keySet().iterator().next());
    }
    if (matcherBySequence.size() > 1) {
      trimmableMaps.add(matcherBySequence);
      laterAppendCount += matcherBySequence.size() - 1;
    }
    while (laterAppendCount > MAX_LATER_APPEND_COUNT) {
      NavigableMap<Long, ?> oldest = trimmableMaps.element();
      oldest.pollLastEntry();
      laterAppendCount--;
      if (oldest.size() == 1) {
        trimmableMaps.remove();
      }
    }
  }

  /** Returns the last retained append of {@code epoch} that starts at or below {@code sequence}. */
  synchronized @Nullable UnknownAppend findAppend(LogEpoch epoch, long sequence) {
    var matcherBySequence = matchersByEpoch.get(epoch);
    var entry = matcherBySequence == null ? null : matcherBySequence.floorEntry(sequence);
    return entry == null ? null : new UnknownAppend(entry.getKey(), entry.getValue());
  }
}
