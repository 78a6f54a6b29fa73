package io.puffinwal.backup.upload;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.SlotProgress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Merges the progress of one slot in the consumer of the logs and in that of their snapshots. It
 * reports the lesser one once both have advanced, so a shard has one upload in each interval. Both
 * consumers start a slot's round at the same phase of the interval. Not thread-safe.
 */
public final class ProgressMerger {
  /** The two consumers of an instance. */
  public enum Source {
    LOGS,
    SNAPSHOTS
  }

  private final long minAdvanceMillis;
  private long logMillis;
  private long snapshotMillis;
  private long reportedMillis;

  public ProgressMerger(Duration interval) {
    // The two rounds of one interval have slightly different times, and must give one report.
    minAdvanceMillis = interval.toMillis() / 2;
  }

  /** Returns the event for the shard's worker, or null. */
  public @Nullable ConsumerEvent mergeEvent(Source source, ConsumerEvent event) {
    if (!(event instanceof SlotProgress progress)) {
      return event;
    }
    if (source == Source.LOGS) {
      logMillis = progress.timeMillis();
    } else {
      snapshotMillis = progress.timeMillis();
    }
    long mergedMillis = Math.min(logMillis, snapshotMillis);
    if (mergedMillis - reportedMillis < minAdvanceMillis) {
      return null;
    }
    reportedMillis = mergedMillis;
    return new SlotProgress(progress.slot(), mergedMillis);
  }
}
