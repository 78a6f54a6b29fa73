package io.puffinwal.server.repair;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.ArchiveComparison;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.ReplicaLimit;
import io.puffinwal.server.replica.ReplicaTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R22: runs each {@link ArchiveComparison} of a replaced entry until it is complete. One that must
 * wait keeps only a summary of that entry, in memory. It is repeated with this voter's current
 * entry, because a later archive may have absorbed the unavailable one. Not thread-safe.
 */
final class ArchiveComparisonQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveComparisonQueue.class);

  /** Bounds the memory of decoded entries and archives. */
  private static final int MAX_RUNNING_COUNT = 64;

  /** The summaries may use this much heap, and an eighth of what the node's replicas use. */
  private static final long MIN_BUDGET_BYTES = 1 << 20;

  private static final int BUDGET_BYTES_PER_REPLICA = ReplicaLimit.HEAP_BYTES_PER_REPLICA / 8;

  /** The heap of one summary, without its strings. */
  private static final int SUMMARY_BYTES = 768;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /** {@code state} has only the positions, and {@code entry} is a summary. */
  private record ReplacedEntry(QuorumLogId id, ReplicaState state, MetadataEntry entry) {
    /** A faulty writer can record principals of any length. */
    long estimateSizeBytes() {
      long charCount = id.name().toString().length();
      charCount += entry.opening().principal().length();
      for (EpochHistory.Range range : entry.history().ranges()) {
        charCount += range.opening().principal().length();
      }
      return SUMMARY_BYTES + Character.BYTES * charCount;
    }
  }

  private final NodeContext context;
  private final ReplicaTable table;

  /** The entries that are queued or being compared, unless their partition has had a conflict. */
  private final Set<ReplacedEntry> deferredEntries = new LinkedHashSet<>();

  private final Queue<ReplacedEntry> queue = new ArrayDeque<>();

  /** The number of entries at the head of {@link #queue} that the current pass has yet to start. */
  private int dueCount;

  private int runningCount;
  private long deferredBytes;
  private boolean isPassScheduled;

  ArchiveComparisonQueue(NodeContext context) {
    this.context = context;
    table = context.table();
    context.cluster().addListener(this::discardStoppedPartitions);
  }

  /** A conflict must not be reported again after the operator has resolved it. */
  private void discardStoppedPartitions(ClusterState state) {
    deferredEntries.stream()
        .filter(replaced -> state.getMembership(replaced.id.partition()).hasConflict())
        .toList()
        .forEach(this::removeEntry);
  }

  private void removeEntry(ReplacedEntry replaced) {
    if (deferredEntries.remove(replaced)) {
      deferredBytes -= replaced.estimateSizeBytes();
    }
  }

  /** Starts {@code comparison} after the current task, or defers it. */
  void submitComparison(ArchiveComparison comparison) {
    if (runningCount >= MAX_RUNNING_COUNT) {
      deferComparison(comparison);
      return;
    }
    runningCount++;
    Consumer<MetadataEntry> onDone =
        loaded -> {
          if (!comparison.isComplete(loaded)) {
            deferComparison(comparison);
          }
          finishComparison();
        };
    context.loop().execute(() -> comparison.compareRanges(context, onDone));
  }

  /** Repeats {@code comparison} in the next pass. */
  void deferComparison(ArchiveComparison comparison) {
    if (table.getPartition(comparison.id().partition()).hasConflict()) {
      return;
    }
    ReplicaState earlier = comparison.earlier();
    var replaced =
        new ReplacedEntry(
            comparison.id(),
            ReplicaState.EMPTY
                .withPromisedEpoch(earlier.position().epoch())
                .withPosition(earlier.position()),
            comparison.summarizeEarlierEntry());
    long budgetBytes = MIN_BUDGET_BYTES + (long) BUDGET_BYTES_PER_REPLICA * table.getReplicaCount();
    if (deferredBytes + replaced.estimateSizeBytes() > budgetBytes) {
      LOGGER.warn(
          "Too many entries wait for an archive, so one is not compared: id={} deferredCount={}",
          replaced.id,
          deferredEntries.size());
    } else if (deferredEntries.add(replaced)) {
      deferredBytes += replaced.estimateSizeBytes();
      enqueueEntry(replaced);
    }
  }

  private void enqueueEntry(ReplacedEntry replaced) {
    queue.add(replaced);
    if (!isPassScheduled) {
      isPassScheduled = true;
      context.loop().schedule(RETRY_DELAY.toNanos(), this::startPass);
    }
  }

  private void startPass() {
    isPassScheduled = false;
    dueCount = queue.size();
    startDueComparisons();
  }

  private void finishComparison() {
    runningCount--;
    startDueComparisons();
  }

  private void startDueComparisons() {
    for (; dueCount > 0 && runningCount < MAX_RUNNING_COUNT; dueCount--) {
      ReplacedEntry replaced = queue.remove();
      runningCount++;
      context
          .loop()
          .executeInGroup(
              SchedulingGroup.MAINTENANCE,
              () -> table.loadState(replaced.id, () -> repeatComparison(replaced)));
    }
  }

  private void repeatComparison(ReplacedEntry replaced) {
    QuorumLogId id = replaced.id;
    Partition partition = table.getPartition(id.partition());
    if (!deferredEntries.contains(replaced)
        || !partition.getMembership().involvesNode(table.getNodeId())) {
      finishAttempt(replaced, /* needsRetry= */ false);
    } else if (!partition.isVoter() || !table.isStateLoaded(id)) {
      // R20: only a voter's entry is trusted, and includes the result of its join.
      finishAttempt(replaced, /* needsRetry= */ true);
    } else {
      ArchiveComparison comparison =
          ArchiveComparison.createIfNeeded(id, replaced.state, replaced.entry, table.getState(id));
      if (comparison == null) {
        finishAttempt(replaced, /* needsRetry= */ false);
      } else {
        comparison.compareRanges(
            context, loaded -> finishAttempt(replaced, !comparison.isComplete(loaded)));
      }
    }
  }

  private void finishAttempt(ReplacedEntry replaced, boolean needsRetry) {
    if (needsRetry) {
      enqueueEntry(replaced);
    } else {
      removeEntry(replaced);
    }
    finishComparison();
  }
}
