package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event.AppendIntent;
import io.puffinwal.bench.history.Event.Opened;
import io.puffinwal.bench.history.Event.TruncateIntent;
import io.puffinwal.bench.history.HistoryEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The successful opens of one log, ordered by epoch, with each writer's intents. Immutable.
 *
 * <p>The chain determines the whole log. Only a writer whose open is in the history appends or
 * truncates, so epoch e owns exactly the sequences from its own settled tail to its successor's.
 */
final class EpochChain {
  private final NavigableMap<Long, Opened> opensByEpoch = new TreeMap<>();
  private final Map<Long, Long> appendLimitsByEpoch = new HashMap<>();
  private final Map<Long, Long> truncationLimitsByEpoch = new HashMap<>();

  EpochChain(List<HistoryEntry> entries) {
    for (HistoryEntry entry : entries) {
      switch (entry.event()) {
        case Opened opened -> opensByEpoch.putIfAbsent(opened.epoch(), opened);
        case AppendIntent(long epoch, long end) -> appendLimitsByEpoch.merge(epoch, end, Math::max);
        case TruncateIntent(long epoch, long start, _) ->
            truncationLimitsByEpoch.merge(epoch, start, Math::max);
        default -> {}
      }
    }
  }

  Optional<Opened> findOpen(long epoch) {
    return Optional.ofNullable(opensByEpoch.get(epoch));
  }

  Optional<Opened> findPredecessor(long epoch) {
    return Optional.ofNullable(opensByEpoch.lowerEntry(epoch)).map(Map.Entry::getValue);
  }

  Optional<Opened> findSuccessor(long epoch) {
    return Optional.ofNullable(opensByEpoch.higherEntry(epoch)).map(Map.Entry::getValue);
  }

  /** Returns the exclusive end of the epoch's records, or Long.MAX_VALUE if it has no successor. */
  long getSettledEnd(long epoch) {
    return findSuccessor(epoch).map(Opened::end).orElse(Long.MAX_VALUE);
  }

  /** Returns the exclusive end of the sequences that existed or that the writer may have sent. */
  long getAppendLimit(Opened opened) {
    return Math.max(opened.end(), appendLimitsByEpoch.getOrDefault(opened.epoch(), 0L));
  }

  /** Returns the greatest truncation point that existed or that the writer may have requested. */
  long getTruncationLimit(Opened opened) {
    return Math.max(opened.start(), truncationLimitsByEpoch.getOrDefault(opened.epoch(), 0L));
  }
}
