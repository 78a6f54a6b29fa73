package io.puffinwal.client.internal.reader;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.LogPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * R26: how far the application has seen each log through this client, under each history number. A
 * read from a bare sequence continues those records, and not their replacements. Thread-safe.
 */
public final class KnownPositions {
  /** The least recently used logs are forgotten. */
  static final int MAX_LOG_COUNT = 16_384;

  /**
   * @param isReported whether a read has failed because of its loss
   */
  record KnownPosition(LogPosition position, boolean isReported) {}

  private final Map<LogName, List<KnownPosition>> positionsByLog =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** Ignores a position whose epoch is unknown, because it may precede an import's first record. */
  public void addPosition(LogName name, LogPosition position) {
    addPosition(name, new KnownPosition(position, /* isReported= */ false));
  }

  /** Records that a read has reported the loss of a record before {@code position}. */
  synchronized void markReported(LogName name, LogPosition position) {
    addPosition(name, new KnownPosition(position, /* isReported= */ true));
    List<KnownPosition> positions = positionsByLog.get(name);
    if (positions != null) {
      positions.remove(new KnownPosition(position, /* isReported= */ false));
    }
  }

  synchronized List<KnownPosition> listPositions(LogName name) {
    return List.copyOf(positionsByLog.getOrDefault(name, List.of()));
  }

  /** Epochs never fall as sequences rise, unless the records of one position are lost. */
  private static boolean hasDiverged(LogPosition known, LogPosition added) {
    return added.sequence() > known.sequence() && added.epoch() < known.epoch();
  }

  /**
   * Keeps the greatest position of each history number and value of {@code isReported}, and one
   * that has diverged from it.
   */
  private synchronized void addPosition(LogName name, KnownPosition added) {
    if (added.position.epoch() == LogPosition.UNKNOWN_EPOCH) {
      return;
    }
    List<KnownPosition> positions = positionsByLog.computeIfAbsent(name, key -> new ArrayList<>(1));
    for (int index = 0; index < positions.size(); index++) {
      KnownPosition known = positions.get(index);
      if (known.position.historyNumber() == added.position.historyNumber()
          && known.isReported == added.isReported
          && !hasDiverged(known.position, added.position)) {
        positions.set(index, known.position.compareTo(added.position) < 0 ? added : known);
        return;
      }
    }
    positions.add(added);
    if (positionsByLog.size() > MAX_LOG_COUNT) {
      positionsByLog.remove(positionsByLog.keySet().iterator().next());
    }
  }
}
