package io.puffinwal.storage.engine;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;

/**
 * Runs {@link IndexWalk}s over some logs. The event loop only copies index roots and applies the
 * outcomes. Invariant: a log is in at most one walk at a time.
 */
abstract class IndexSweep {
  private record Remainder(IndexedLog log, long startIndex) {}

  final StoreContext context;
  private final Iterator<IndexedLog> logs;
  private final ArrayDeque<Remainder> remainders = new ArrayDeque<>();
  private Runnable onComplete = () -> {};
  private int activeWalkCount;

  IndexSweep(StoreContext context, List<IndexedLog> logs) {
    this.context = context;
    this.logs = logs.iterator();
  }

  abstract IndexWalk createWalk();

  /** Reports that the next task has a snapshot of {@code log}. */
  void handleSnapshot(IndexedLog log) {}

  /** Runs in a task. */
  abstract void processWalk(IndexWalk walk);

  /** Applies a task's outcome. Returns false if the same records must be processed again. */
  boolean applyOutcome(IndexSnapshot snapshot) {
    return true;
  }

  /** Must run {@code applyOutcomes}, at once or later. */
  void handleTaskEnd(IndexWalk walk, Runnable applyOutcomes) {
    applyOutcomes.run();
  }

  /** Returns true if no further task may start. */
  boolean isAborted() {
    return false;
  }

  /** Returns the number of walks that may run concurrently. */
  int getParallelism() {
    return 1;
  }

  final void startSweep(Runnable onSweepComplete) {
    onComplete = onSweepComplete;
    for (activeWalkCount = 0; activeWalkCount < getParallelism(); activeWalkCount++) {
      startWalk();
    }
  }

  private void startWalk() {
    IndexWalk walk = createWalk();
    context.runSteps(
        () -> !isAborted() && !walk.isFull() && addNextLog(walk), () -> submitWalk(walk));
  }

  private boolean addNextLog(IndexWalk walk) {
    if (remainders.isEmpty() && !logs.hasNext()) {
      return false;
    }
    Remainder next = remainders.isEmpty() ? new Remainder(logs.next(), 0) : remainders.remove();
    if (walk.addLog(next.log(), next.startIndex())) {
      handleSnapshot(next.log());
    }
    return true;
  }

  private void submitWalk(IndexWalk walk) {
    if (walk.getSnapshots().isEmpty()) {
      if (--activeWalkCount == 0) {
        onComplete.run();
      }
      return;
    }
    context
        .tasks()
        .runTask(
            () -> {
              processWalk(walk);
              // Each remainder is added at the front, so a log's records stay contiguous.
              return walk.getSnapshots().reversed();
            },
            snapshots ->
                handleTaskEnd(
                    walk,
                    () -> context.visitInSteps(snapshots, this::finishSnapshot, this::startWalk)));
  }

  private void finishSnapshot(IndexSnapshot snapshot) {
    boolean isCurrent = snapshot.isCurrent();
    long nextIndex = applyOutcome(snapshot) ? snapshot.nextIndex : snapshot.startIndex;
    if (isCurrent) {
      snapshot.findings.reportTo(context.damageHandler(), snapshot.log);
    }
    if (nextIndex != IndexSnapshot.COMPLETE) {
      remainders.addFirst(new Remainder(snapshot.log, nextIndex));
    }
  }
}
