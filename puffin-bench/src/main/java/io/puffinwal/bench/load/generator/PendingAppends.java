package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.driver.LogOwner;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The appends that one generator thread has in flight. Entries are reused and linked by index, so a
 * record causes neither garbage nor a reference store for the collector to track. Only an entry's
 * listener methods are thread-safe.
 */
final class PendingAppends {
  private static final int NO_INDEX = -1;

  /** Filled on the generator thread, completed on a driver thread, then handled on the former. */
  final class Entry implements LogOwner.AppendListener {
    long sequence;
    long scheduledNanos;
    int length;

    /** True if a record may be waiting for this one's window slot, which justifies a wake-up. */
    boolean isUrgent;

    long committedSequence;
    long ackedNanos;
    @Nullable Throwable failure;
    boolean isRejected;
    private final int index = entries.size();
    private int logId;
    private int previousCompletedIndex;

    @Override
    public void onCommitted(long assignedSequence) {
      ackedNanos = clock.getNanos();
      committedSequence = assignedSequence;
      publishCompletion(isUrgent);
    }

    @Override
    public void onFailed(Throwable cause, boolean rejected) {
      failure = cause;
      isRejected = rejected;
      publishCompletion(true);
    }

    private void publishCompletion(boolean needsWakeUp) {
      do {
        previousCompletedIndex = lastCompletedIndex.get();
      } while (!lastCompletedIndex.compareAndSet(previousCompletedIndex, index));
      if (needsWakeUp) {
        loop.wakeThread();
      }
    }
  }

  private final RunClock clock;
  private final GeneratorLoop loop;
  private final List<OwnedLog> logs = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private final IntArrayList freeIndexes = new IntArrayList();
  private final IntArrayList completedIndexes = new IntArrayList();
  private final AtomicInteger lastCompletedIndex = new AtomicInteger(NO_INDEX);

  PendingAppends(RunClock clock, GeneratorLoop loop) {
    this.clock = clock;
    this.loop = loop;
  }

  /** Returns the id under which {@code log} acquires entries. */
  int registerLog(OwnedLog log) {
    logs.add(log);
    return logs.size() - 1;
  }

  Entry acquireEntry(int logId) {
    if (freeIndexes.isEmpty()) {
      freeIndexes.add(entries.size());
      entries.add(new Entry());
    }
    Entry entry = entries.get(freeIndexes.popInt());
    entry.logId = logId;
    return entry;
  }

  void releaseEntry(Entry entry) {
    entry.failure = null;
    freeIndexes.add(entry.index);
  }

  /** Passes the completed appends to their logs, in the order of completion. */
  void handleCompletions() {
    int index = lastCompletedIndex.getAndSet(NO_INDEX);
    for (; index != NO_INDEX; index = entries.get(index).previousCompletedIndex) {
      completedIndexes.add(index);
    }
    while (!completedIndexes.isEmpty()) {
      Entry entry = entries.get(completedIndexes.popInt());
      logs.get(entry.logId).handleCompletion(entry);
      releaseEntry(entry);
    }
  }
}
