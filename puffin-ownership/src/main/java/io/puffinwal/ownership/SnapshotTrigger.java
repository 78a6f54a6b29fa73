package io.puffinwal.ownership;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.StorageFullException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an owner takes a snapshot. Only the group truncates its logs, so every log with
 * records after its snapshot must become due while a limit refuses the member's appends, whatever
 * that limit counts (journal/snapshot-triggers.md).
 *
 * <p>The log's serial executor reports the sizes, and the loop runs the checks.
 */
final class SnapshotTrigger {
  /** The unit of all check counts. Counting checks ignores a pause of the whole process. */
  static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Each takeover or move closes a segment, which uses the nodes' heap until it is truncated. */
  private static final int MAX_CLOSED_SEGMENT_COUNT = 4;

  /** A rate quota refuses for less than this between two commits. */
  private static final int MIN_REFUSED_CHECK_COUNT = 2;

  /** Snapshots that exceed their records wait this long for the others to end a shortage. */
  private static final int LARGE_SNAPSHOT_CHECK_COUNT = 16;

  /** A member whose logs are idle sees no refusal, although it may hold all the space. */
  private static final int MAX_CHECK_COUNT = 600;

  /** A first snapshot adds two replicas for good, and so needs this fraction of the interval. */
  private static final int FIRST_SNAPSHOT_DIVISOR = 32;

  /** The weight of a closed segment in the order of snapshots. */
  private static final long SEGMENT_GAIN_BYTES = 4096;

  /**
   * The refusal of a member's logs.
   *
   * @param checkCount the consecutive checks in which at least one log was refused
   * @param isQuota true if a quota is a cause. Quotas count no replicas
   */
  record Shortage(int checkCount, boolean isQuota) {
    static final Shortage NONE = new Shortage(0, false);
  }

  private final LogWriter writer;
  private final long intervalBytes;

  // Written by the serial executor.
  private volatile long savedEndSequence;
  private volatile long unsavedBytes;
  private volatile long snapshotBytes;

  // Confined to the loop.
  private long checkedEndSequence;
  private int refusedCheckCount;

  /** The checks since the last snapshot or the takeover. */
  private long ageCheckCount;

  private long agedEndSequence;

  SnapshotTrigger(LogWriter writer, long intervalBytes) {
    this.writer = writer;
    this.intervalBytes = Math.max(1, intervalBytes);
  }

  /** Returns a lower bound of the end of the latest durable snapshot. */
  long getSavedEndSequence() {
    return savedEndSequence;
  }

  void setSavedEndSequence(long sequence) {
    savedEndSequence = sequence;
  }

  /** Sets the size of the records after the latest durable snapshot. */
  void setUnsavedBytes(long byteCount) {
    unsavedBytes = byteCount;
  }

  void setSnapshotBytes(long byteCount) {
    snapshotBytes = byteCount;
  }

  /** A large state raises the threshold, so these snapshots at most double the bytes written. */
  boolean hasReachedInterval() {
    return unsavedBytes >= Math.max(intervalBytes, snapshotBytes);
  }

  /** Runs one check. Returns true if the log is refused, and has committed nothing for a while. */
  boolean checkRefusal() {
    long endSequence = writer.getCommittedEndSequence();
    refusedCheckCount =
        endSequence == checkedEndSequence && writer.isStorageFull() ? refusedCheckCount + 1 : 0;
    checkedEndSequence = endSequence;
    long savedEnd = savedEndSequence;
    ageCheckCount = savedEnd == agedEndSequence ? ageCheckCount + 1 : 0;
    agedEndSequence = savedEnd;
    return isRefused();
  }

  @Nullable StorageFullException getRefusalCause() {
    return writer.getStorageFullCause().orElse(null);
  }

  boolean isSnapshotDue(Shortage shortage) {
    if (unsavedBytes == 0) {
      return false;
    }
    if (hasReachedInterval()
        || isRefused()
        || writer.countClosedSegments(savedEndSequence) >= MAX_CLOSED_SEGMENT_COUNT) {
      return true;
    }
    boolean justifiesReplicas =
        savedEndSequence > 0
            || unsavedBytes >= intervalBytes / FIRST_SNAPSHOT_DIVISOR
            || shortage.isQuota();
    boolean freesBytes = unsavedBytes >= snapshotBytes;
    if (justifiesReplicas && freesBytes && ageCheckCount >= MAX_CHECK_COUNT) {
      return true;
    }
    int minCheckCount = freesBytes ? 1 : LARGE_SNAPSHOT_CHECK_COUNT;
    // The time between a log's snapshots doubles during a shortage that they do not end.
    return shortage.checkCount() >= (justifiesReplicas ? minCheckCount : MAX_CHECK_COUNT)
        && ageCheckCount >= Math.min(shortage.checkCount() / 2, MAX_CHECK_COUNT);
  }

  long estimateGainBytes() {
    return unsavedBytes
        + SEGMENT_GAIN_BYTES * writer.countClosedSegments(savedEndSequence)
        - snapshotBytes;
  }

  private boolean isRefused() {
    return refusedCheckCount >= MIN_REFUSED_CHECK_COUNT;
  }
}
