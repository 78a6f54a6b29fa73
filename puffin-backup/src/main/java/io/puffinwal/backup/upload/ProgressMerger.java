package io.puffinwal.backup.upload;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.SlotProgress;
import org.jspecify.annotations.Nullable;

/**
 * Merges the progress of one slot in the consumer of the logs and in that of their snapshots. It
 * reports the lesser one once both have advanced, so a shard has one upload in each interval. Not
 * thread-safe.
 */
public final class ProgressMerger {
  /** The two consumers of an instance. */
  public enum Source {
    LOGS,
    SNAPSHOTS
  }

  private long logMillis;
  private long snapshotMillis;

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
    if (logMillis == 0 || snapshotMillis == 0) {
      return null;
    }
    var merged = new SlotProgress(progress.slot(), Math.min(logMillis, snapshotMillis));
    logMillis = 0;
    snapshotMillis = 0;
    return merged;
  }
}
