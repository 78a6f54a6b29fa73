package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.metadatalog.RegisterValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Commits the cursors of one running consumer. Each shard has at most one update in flight, which
 * retries until the consumer stops; the changes made meanwhile share the next one. Not thread-safe.
 */
final class CursorStore {
  /** An update rewrites its whole shard, so these delays bound the rate of updates and of bytes. */
  private static final long UPDATE_DELAY_NANOS = 100_000_000;

  private static final long UPDATE_DELAY_NANOS_PER_CURSOR = 100_000;

  private final ClusterView cluster;
  private final Scope scope;
  private final Registration consumer;
  private final List<Shard> shards = new ArrayList<>();

  CursorStore(ClusterView cluster, Scope scope, Registration consumer) {
    this.cluster = cluster;
    this.scope = scope;
    this.consumer = consumer;
    for (int index = 0; index < ConsumerName.SHARD_COUNT; index++) {
      shards.add(new Shard(consumer.name().getShardName(index)));
    }
  }

  /**
   * Reads the cursors by updating every shard. That also creates the shards, which a full node may
   * refuse later.
   */
  void loadCursors(Scope operation, Runnable onLoaded) {
    updateShards(shards, operation, onLoaded);
  }

  /** Returns the committed cursor of {@code log}, or 0. */
  long getCursor(LogName log) {
    return getShard(log).committedCursors.getOrDefault(log, 0L);
  }

  /** Raises the cursors, and runs {@code onCommit} unless {@code operation} ends first. */
  void commitCursors(Map<LogName, Long> cursors, Scope operation, Runnable onCommit) {
    Set<Shard> changedShards = new LinkedHashSet<>();
    cursors.forEach(
        (log, sequence) -> {
          if (sequence > getCursor(log)) {
            getShard(log).nextBatch.cursors.merge(log, sequence, Math::max);
            changedShards.add(getShard(log));
          }
        });
    updateShards(changedShards, operation, onCommit);
  }

  /**
   * Lets the next update of its shard remove the cursor of a log whose deletion at {@code
   * endSequence} is committed.
   */
  void removeCursor(LogName log, long endSequence) {
    if (getCursor(log) > 0) {
      getShard(log).nextBatch.deletedEnds.put(log, endSequence);
    }
  }

  private Shard getShard(LogName log) {
    return shards.get(ConsumerName.getShardIndex(log));
  }

  private static void updateShards(
      Collection<Shard> changedShards, Scope operation, Runnable onCommit) {
    var countdown = new Countdown(changedShards.size(), onCommit);
    for (Shard shard : changedShards) {
      Batch batch = shard.nextBatch;
      batch.waiters.add(countdown);
      operation.addEndListener(() -> batch.waiters.remove(countdown));
      shard.startUpdate();
    }
  }

  /** The changes of one update. */
  private final class Batch {
    final Map<LogName, Long> cursors = new HashMap<>();
    final Map<LogName, Long> deletedEnds = new HashMap<>();
    final Set<Countdown> waiters = new LinkedHashSet<>();

    /** Once {@code isLoaded}, any other id shows a drop, and so does a greater one before that. */
    RegisterValue applyChanges(RegisterValue value, boolean isLoaded) {
      if (value.consumerId() > consumer.consumerId()
          || (isLoaded && value.consumerId() < consumer.consumerId())) {
        return value;
      }
      Map<LogName, Long> merged = new TreeMap<>(value.getCursors(consumer.consumerId()));
      cursors.forEach((log, sequence) -> merged.merge(log, sequence, Math::max));
      deletedEnds.forEach(
          (log, end) ->
              merged.computeIfPresent(log, (key, cursor) -> cursor <= end ? null : cursor));
      return new RegisterValue(consumer.consumerId(), merged);
    }
  }

  private final class Shard {
    final LogName register;
    Map<LogName, Long> committedCursors = Map.of();
    Batch nextBatch = new Batch();
    long lastEpoch;
    boolean isBusy;

    Shard(LogName register) {
      this.register = register;
    }

    void startUpdate() {
      Batch batch = nextBatch;
      if (isBusy || scope.isEnded() || (batch.cursors.isEmpty() && batch.waiters.isEmpty())) {
        return;
      }
      isBusy = true;
      nextBatch = new Batch();
      new RegisterUpdate(
              cluster,
              scope,
              register,
              (value, epoch) -> batch.applyChanges(value, lastEpoch > 0),
              (value, epoch) -> finishUpdate(batch, value, epoch))
          .startAbove(lastEpoch);
    }

    private void finishUpdate(Batch batch, RegisterValue value, long epoch) {
      if (value.consumerId() != consumer.consumerId()) {
        scope.fail(new ConsumerNotFoundException(consumer.name().name()));
        return;
      }
      lastEpoch = epoch;
      committedCursors = value.cursors();
      cluster
          .getLoop()
          .schedule(
              UPDATE_DELAY_NANOS + UPDATE_DELAY_NANOS_PER_CURSOR * committedCursors.size(),
              () -> {
                isBusy = false;
                startUpdate();
              });
      List.copyOf(batch.waiters).forEach(Countdown::finishStep);
    }
  }
}
