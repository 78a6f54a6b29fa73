package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.protocol.LogName;
import org.jspecify.annotations.Nullable;

/**
 * R28: the timestamps that a log has accepted while the clock was unconfirmed. None of them reaches
 * a record or an entry before {@link #findRefusal} has compared it with a confirmed time. Guarded
 * by the lock of its {@link AppendQueue}.
 */
final class TimeHold {
  /** How far an imported timestamp may exceed the cluster's time, as the error of two clocks. */
  static final long MAX_IMPORT_LEAD_MILLIS = 2000;

  /** The same for the timestamp of a cause. It exceeds twice the bound of a clock's error. */
  static final long MAX_CAUSE_LEAD_MILLIS = 5000;

  private long maxCauseMillis;
  private long maxImportedMillis;
  private long maxAcceptedMillis;

  /** Returns a message if {@code timestampMillis} exceeds {@code clusterMillis} by too much. */
  static @Nullable String findLeadRefusal(
      LogName name, long timestampMillis, long clusterMillis, long maxLeadMillis) {
    return timestampMillis <= clusterMillis + maxLeadMillis
        ? null
        : "Timestamp is beyond the cluster's time, and every later record would repeat it: log=%s timestampMillis=%d clusterTimeMillis=%d. Pass a past Unix time in milliseconds."
            .formatted(name, timestampMillis, clusterMillis);
  }

  void addCause(long timestampMillis) {
    maxCauseMillis = Math.max(maxCauseMillis, timestampMillis);
  }

  void addAppend(ClusterClock clock, long importedMillis) {
    if (importedMillis != PendingAppend.NOT_IMPORTED) {
      maxImportedMillis = Math.max(maxImportedMillis, importedMillis);
      return;
    }
    // The application passes this bound to other logs, which refuse one that is far ahead.
    long errorMillis = Math.min(clock.computeMaxErrorMillis(), MAX_IMPORT_LEAD_MILLIS);
    maxAcceptedMillis = Math.max(maxAcceptedMillis, clock.computeMonotonicMillis() + errorMillis);
  }

  /** Returns the least timestamp that the causes so far require of the next record. */
  long getMaxCauseMillis() {
    return maxCauseMillis;
  }

  /** Returns a time that no held record's timestamp will exceed, unless a clock has stopped. */
  long computeBoundMillis() {
    return Math.max(maxCauseMillis, Math.max(maxImportedMillis, maxAcceptedMillis));
  }

  /** Returns a message if the confirmed {@code nowMillis} refuses an accepted timestamp. */
  @Nullable String findRefusal(LogName name, long nowMillis) {
    String refusal = findLeadRefusal(name, maxCauseMillis, nowMillis, MAX_CAUSE_LEAD_MILLIS);
    return refusal != null
        ? refusal
        : findLeadRefusal(name, maxImportedMillis, nowMillis, MAX_IMPORT_LEAD_MILLIS);
  }
}
