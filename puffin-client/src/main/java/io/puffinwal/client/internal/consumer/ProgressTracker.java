package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.SlotProgress;
import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.protocol.ConsumerSlots;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Includes each slot in one {@link ProgressRound} per interval. A slot takes part only after the
 * stream has reached its previous mark, so a consumer that is behind keeps one mark per slot. Not
 * thread-safe.
 *
 * <p>The slots are due at different phases of the interval. A round of all slots would be a burst
 * on every node at once, as would the application's reaction to it (journal/reader-bursts.md). The
 * phases depend only on the clock, so they are equal in all consumers of a process.
 */
final class ProgressTracker implements Watcher {
  /** Each phase reads a partition's segments with its own request. Must be a power of two. */
  private static final int MAX_PHASE_COUNT = 16;

  /** With periodic delivery, a slot whose round is this late receives pushes instead. */
  private static final long MAX_ROUND_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

  private final ConsumerContext context;
  private final ClusterView cluster;
  private final ConsumerClock clock;
  private final PrefixFollower follower;
  private final Scope scope;
  private final long intervalNanos;
  private final Map<Integer, ProgressMark> markBySlot = new TreeMap<>();

  /** The result of {@link #computePeriod} at the start of each slot's last round. */
  private final long[] lastPeriodBySlot = new long[ConsumerSlots.SLOT_COUNT];

  /** When each slot's last round started, or its pushes were last resumed. */
  private final long[] lastRequestNanosBySlot = new long[ConsumerSlots.SLOT_COUNT];

  private @Nullable Scope round;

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
    Arrays.fill(lastPeriodBySlot, Long.MIN_VALUE);
    Arrays.fill(lastRequestNanosBySlot, cluster.getLoop().getNanoTime());
  }

  void start() {
    cluster.addWatcher(this);
    scope.addEndListener(() -> cluster.removeWatcher(this));
  }

  @Override
  public void handleTick() {
    markBySlot.values().forEach(ProgressMark::checkTargets);
    markBySlot.values().removeIf(ProgressMark::hasEnded);
    if ((round == null || round.isEnded()) && context.buffer().hasSpace()) {
      startRound();
    }
    if (context.hasPeriodicDelivery()) {
      resumePushesOfLateSlots();
    }
  }

  /** One unavailable log blocks the next round, but must not block the records of other logs. */
  private void resumePushesOfLateSlots() {
    long nowNanos = cluster.getLoop().getNanoTime();
    for (int slot = 0; slot < ConsumerSlots.SLOT_COUNT; slot++) {
      if (nowNanos - lastRequestNanosBySlot[slot] > intervalNanos + MAX_ROUND_DELAY_NANOS) {
        lastRequestNanosBySlot[slot] = nowNanos;
        follower.listLogs(slot).forEach(FollowedLog::resumePushes);
      }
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
    long nowNanos = cluster.getLoop().getNanoTime();
    List<Integer> slots =
        follower.listStartedSlots().stream()
            .filter(slot -> !markBySlot.containsKey(slot))
            .filter(slot -> computePeriod(slot, nowNanos) != lastPeriodBySlot[slot])
            .toList();
    if (timeMillis == ClusterClock.UNCONFIRMED || slots.isEmpty()) {
      return;
    }
    Map<Integer, ProgressMark> newMarks = new TreeMap<>();
    for (int slot : slots) {
      lastPeriodBySlot[slot] = computePeriod(slot, nowNanos);
      lastRequestNanosBySlot[slot] = nowNanos;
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

  /** Slots that share partitions have the same phase, so each partition is listed once. */
  private long computePeriod(int slot, long nowNanos) {
    int partitionCount = cluster.getState().partitions().size();
    int phaseCount = Math.min(MAX_PHASE_COUNT, Integer.lowestOneBit(partitionCount));
    return Math.floorDiv(nowNanos - slot % phaseCount * intervalNanos / phaseCount, intervalNanos);
  }
}
