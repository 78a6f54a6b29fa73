package io.puffinwal.ownership;

import io.puffinwal.client.PuffinClient;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the latest snapshot of each log of a group. The group truncates a log once its snapshot is
 * saved, so the store must be as durable as the log, and shared by all members. The group first
 * loads that snapshot again, because the store may have kept a later one of records that were lost.
 *
 * <p>The group calls it concurrently on threads that run no callback, so a call may block. It
 * treats a call whose future is incomplete after five minutes as failed.
 */
public interface SnapshotStore {
  /**
   * Returns the store that a group uses by default. It keeps the snapshot of each log in the log
   * {@code _snapshots/GROUP/LOG}. Use it to read a snapshot, or to save the first one of a log that
   * was truncated before it came into the group.
   */
  static SnapshotStore createDefault(PuffinClient client, String groupName) {
    return new LogSnapshotStore(
        client,
        groupName,
        ForkJoinPool.commonPool(),
        CompletableFuture.delayedExecutor(
            SnapshotSave.CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
  }

  /**
   * Saves {@code snapshot} atomically, unless one with a greater end is stored. That happens when a
   * paused owner resumes after its successor has saved, so the comparison must be atomic too.
   *
   * @return a future that completes when this or a later snapshot is durable
   */
  CompletableFuture<Void> saveSnapshot(String logName, Snapshot snapshot);

  /** Returns a snapshot that is at least as late as every one whose save has completed, if any. */
  CompletableFuture<Optional<Snapshot>> loadSnapshot(String logName);
}
