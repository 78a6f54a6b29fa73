package io.puffinwal.client.internal.reader;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.reader.KnownPositions.KnownPosition;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R26: the records that one read continues, and the check that the log still has them. One event
 * loop changes it, and any thread may call {@link #checkOpenedEntry}.
 *
 * <p>Invariant: a read takes its history from a view only after that view has matched all that is
 * known about its start: the caller's position, or else the positions that the client has seen and
 * the client's history number at the call.
 */
final class ReadPosition {
  /**
   * A first view that arrives this soon has not waited for a statement and an open. Its boundaries
   * precede the call, even if the client was idle and has an earlier history number.
   */
  private static final long MIN_OUTAGE_NANOS = 1_000_000_000;

  private final ClusterView cluster;
  private final KnownPositions knownPositions;
  private final LogName name;
  private final RecordPosition start;
  private final long startNanos;

  /** The client's positions that include the record before the start. */
  private final List<KnownPosition> startPositions;

  /** The start precedes the boundaries of all greater history numbers. */
  private volatile long startHistoryNumber = Long.MAX_VALUE;

  /** Null until a record is received, or a view has the record before the start. */
  private volatile @Nullable LogPosition position;

  /** The entry of the greatest epoch since the last restart. A view may return to an older one. */
  private volatile MetadataEntry latestEntry = MetadataEntry.NONE;

  private volatile boolean isReported;

  /** Whether only {@link #startHistoryNumber} has suggested a loss. */
  private volatile boolean isLossUncertain;

  private ReadPosition(
      ReadService service, LogName name, RecordPosition start, List<KnownPosition> startPositions) {
    cluster = service.getCluster();
    knownPositions = service.getKnownPositions();
    this.name = name;
    this.start = start;
    startNanos = cluster.getLoop().getNanoTime();
    this.startPositions = startPositions;
    observeClusterState();
  }

  /** Ignores the client's positions above {@code maxHistoryNumber}. */
  static ReadPosition ofSequence(
      ReadService service, LogName name, long sequence, long maxHistoryNumber) {
    List<KnownPosition> positions =
        sequence == 0 ? List.of() : service.getKnownPositions().listPositions(name);
    return new ReadPosition(
        service,
        name,
        RecordPosition.ofSequence(sequence),
        positions.stream()
            .filter(
                each ->
                    each.position().sequence() >= sequence
                        && each.position().historyNumber() <= maxHistoryNumber)
            .toList());
  }

  static ReadPosition ofPosition(ReadService service, LogName name, RecordPosition start) {
    return new ReadPosition(service, name, start, List.of());
  }

  long getStartSequence() {
    return start.endSequence();
  }

  MetadataEntry getLatestEntry() {
    return latestEntry;
  }

  /** Call it again at the client's first cluster state, if that follows the read's call. */
  void observeClusterState() {
    ClusterState state = cluster.findNewestState();
    if (state != null) {
      startHistoryNumber = Math.min(startHistoryNumber, state.historyNumber());
    }
  }

  void setPosition(LogPosition newPosition) {
    position = newPosition;
  }

  void addRecords(List<LogRecord> records) {
    if (!records.isEmpty()) {
      position = RecordPositions.getEndPosition(records);
    }
  }

  /** Makes the client's later reads from a bare sequence continue the records of this one. */
  void publishPosition() {
    LogPosition current = position;
    if (current != null && !isReported) {
      knownPositions.addPosition(name, current);
    }
  }

  /**
   * Returns false if {@code view} proves a loss.
   *
   * @param isFirst whether no record has arrived since the query of {@code view} began, and the
   *     earlier views are discarded
   */
  boolean tryAdoptView(LogView view, boolean isFirst) {
    MetadataEntry entry = view.entry();
    if (!isFirst && entry.epoch() < latestEntry.epoch()) {
      return true;
    } else if (isLost(entry)) {
      return false;
    }
    if (position == null) {
      // The log may have lost the start and have no boundary yet.
      startHistoryNumber = Math.min(getStartHistoryNumber(), entry.getHistoryNumber());
      LogPosition listed = entry.findPosition(start.endSequence());
      if (listed.sequence() <= view.endSequence() && listed.epoch() != LogPosition.UNKNOWN_EPOCH) {
        position = listed;
      }
    }
    latestEntry = entry;
    return true;
  }

  /** Returns the end of the records that the caller is known to have read, or 0. */
  long getReadEndSequence() {
    LogPosition current = position;
    if (current != null) {
      return current.sequence();
    }
    return start.epoch() == LogPosition.UNKNOWN_EPOCH ? 0 : start.endSequence();
  }

  /** Throws if {@code entry}, of an open that has followed the read's call, proves a loss. */
  void checkOpenedEntry(MetadataEntry entry) {
    MetadataEntry latest = latestEntry;
    boolean isOlder =
        entry.epoch() < latest.epoch() && entry.getHistoryNumber() <= latest.getHistoryNumber();
    if (!isOlder && isLost(entry)) {
      throw reportLoss();
    }
  }

  /** Returns the failure with which the caller must end the read. */
  ClosedException reportLoss() {
    LogPosition current = position;
    isReported = true;
    if (current != null) {
      knownPositions.markReported(name, current);
    }
    if (isLossUncertain) {
      return new ClosedException(
          "Read stopped, because an operator has given up a disk, and its log may have lost the record before the read's start: logName=%s sequence=%d. Read from a RecordPosition, or replay the log to rebuild the state."
              .formatted(name, start.endSequence() - 1));
    }
    return new ClosedException(
        "Read stopped, because its log has lost a delivered record or the one before the read's start: logName=%s sequence=%d. Replay the log to rebuild the state."
            .formatted(name, (current == null ? start.endSequence() : current.sequence()) - 1));
  }

  /** Below feature level 7, two opens can have one epoch under the same history number. */
  private boolean isLost(MetadataEntry entry) {
    LogPosition current = position;
    return current == null
        ? isStartLost(entry)
        : !entry.containsPosition(current)
            || entry.hasOtherOpening(latestEntry, current.sequence() - 1);
  }

  private boolean isStartLost(MetadataEntry entry) {
    ClusterState state = cluster.findNewestState();
    if (continuesLostPosition(entry)
        || !RecordPositions.matchesEntry(start, entry, state != null && state.isRestored())) {
      return true;
    }
    isLossUncertain =
        start.historyNumber() == LogRecord.UNKNOWN_HISTORY
            && entry.findHistoryNumber(start.endSequence() - 1) > getStartHistoryNumber();
    return isLossUncertain;
  }

  private long getStartHistoryNumber() {
    boolean hasView = latestEntry.epoch() != MetadataEntry.NONE.epoch();
    return hasView || cluster.getLoop().getNanoTime() - startNanos >= MIN_OUTAGE_NANOS
        ? startHistoryNumber
        : Long.MAX_VALUE;
  }

  /**
   * A sequence stands for a lost record until a read has reported that loss and the client has seen
   * the replacement. Otherwise an application that has rebuilt its state could never continue.
   */
  private boolean continuesLostPosition(MetadataEntry entry) {
    boolean isLost = false;
    boolean isUnreported = false;
    boolean isReplaced = false;
    for (KnownPosition known : startPositions) {
      if (entry.findCommonEnd(known.position()) >= start.endSequence()) {
        isReplaced = true;
      } else {
        isLost = true;
        isUnreported |= !known.isReported();
        knownPositions.markReported(name, known.position());
      }
    }
    return isUnreported || (isLost && !isReplaced);
  }
}
