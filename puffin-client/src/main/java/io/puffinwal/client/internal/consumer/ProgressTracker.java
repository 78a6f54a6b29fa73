package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.SlotProgress;
import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.Watcher;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Starts a {@link ProgressRound} at a fixed period. A slot takes part only after the stream has
 * reached its previous mark, so a consumer that is behind keeps one mark per slot. Not thread-safe.
 */
final class ProgressTracker implements Watcher {
  private final ConsumerContext context;
  private final ClusterView cluster;
  private final ConsumerClock clock;
  private final PrefixFollower follower;
  private final Scope scope;
  private final long intervalNanos;
  private final Map<Integer, ProgressMark> markBySlot = new TreeMap<>();
  private @Nullable Scope round;
  private long nextRoundNanos;

  ProgressTracker(
      ConsumerContext context,
      ConsumerClock clock,
      PrefixFollower follower,
      Scope scope,
      Duration interval) {
    this.context = context;
    this.clock = clock;
    this.follower = follower;
    this.scope = scope;
    cluster = context.cluster();
    intervalNanos = interval.toNanos();
    nextRoundNanos = cluster.getLoop().getNanoTime();
  }

  void start() {
    cluster.addWatcher(this);
    scope.addEndListener(() -> cluster.removeWatcher(this));
  }

  @Override
  public void handleTick() {
    markBySlot.values().forEach(ProgressMark::checkTargets);
    markBySlot.values().removeIf(ProgressMark::hasEnded);
    if ((round == null || round.isEnded())
        && cluster.getLoop().getNanoTime() - nextRoundNanos >= 0
        && context.buffer().hasSpace()) {
      startRound();
    }
  }

  /** R22: an observed state may be lost, and the stream would then never reach it. */
  @Override
  public void handleGivenUpDisk(BitSet partitions) {
    markBySlot.values().forEach(ProgressMark::abandon);
    for (int slot : follower.listStartedSlots()) {
      follower.listLogs(slot).forEach(log -> log.getChanges().setKnownEntry(null));
    }
    if (round != null) {
      round.end();
    }
  }

  private void startRound() {
    long timeMillis = clock.findEarliestMillis();
    List<Integer> slots =
        follower.listStartedSlots().stream().filter(slot -> !markBySlot.containsKey(slot)).toList();
    if (timeMillis == ClusterClock.UNCONFIRMED || slots.isEmpty()) {
      return;
    }
    long lateNanos = cluster.getLoop().getNanoTime() - nextRoundNanos;
    nextRoundNanos += lateNanos - lateNanos % intervalNanos + intervalNanos;
    Map<Integer, ProgressMark> newMarks = new TreeMap<>();
    for (int slot : slots) {
      newMarks.put(
          slot,
          new ProgressMark(
              context,
              clock,
              follower,
              follower.createSlotScope(slot),
              new SlotProgress(slot, timeMillis)));
    }
    markBySlot.putAll(newMarks);
    Scope newRound = scope.createChild();
    round = newRound;
    Runnable onEnd =
        () -> {
          newRound.end();
          newMarks.values().forEach(ProgressMark::finishRound);
        };
    new ProgressRound(context, newRound, newMarks, onEnd).start();
  }
}
