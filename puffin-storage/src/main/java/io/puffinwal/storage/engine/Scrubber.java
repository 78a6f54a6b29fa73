package io.puffinwal.storage.engine;

import io.puffinwal.storage.journal.ScrubProgress;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Reads every record and index node from the disk at a limited rate, so that damage is repaired
 * while other copies exist. Each cycle ends with a checkpoint, which rewrites all other data that a
 * restart depends on.
 *
 * <p>A cycle visits the logs in the order of their numbers, and each checkpoint stores its
 * progress. Restarts therefore delay a cycle, but neither repeat nor prevent it.
 */
final class Scrubber {
  private static final int READ_BYTES = 960 << 10;

  // At most 71 MB/s, which is 6 TB a day, and 10,000 requests per second.
  private static final long NANOS_PER_BYTE = 14;
  private static final long NANOS_PER_DISK_REQUEST = 100_000;

  /** While one worker reads, the others wait, so a read's duration does not lower the rate. */
  private static final int WORKER_COUNT = 8;

  /** An idle node does not store the elapsed pause, so this many starts end it too. */
  private static final int MAX_PAUSE_START_COUNT = 10;

  /** Doubles after each checkpoint, so a crash loses at most half of a longer run's progress. */
  private static final long FIRST_CHECKPOINT_DELAY_NANOS = 2_000_000_000L;

  private record NumberedLog(long number, IndexedLog log) {}

  private final StoreContext context;
  private final ReadBatcher reads;
  private final Runnable requestCheckpoint;
  private final long intervalNanos;

  /** The logs that no worker has taken, in ascending order. */
  private ArrayDeque<NumberedLog> logs = new ArrayDeque<>();

  /** The next record of each log that a worker has taken. */
  private final TreeMap<Long, Long> nextIndexByLogNumber = new TreeMap<>();

  /** Where the running cycle started or resumed, or {@link ScrubProgress#INITIAL} in the pause. */
  private ScrubProgress cycleStart = ScrubProgress.INITIAL;

  private long pauseStartNanos;
  private long completedCycleCount;

  /** The time at which the reads so far are within the rate limits. */
  private long scheduledNanos;

  private int workerCount;

  /** {@code reads} must bypass the cache. */
  Scrubber(StoreContext context, ReadBatcher reads, Runnable requestCheckpoint) {
    this.context = context;
    this.reads = reads;
    this.requestCheckpoint = requestCheckpoint;
    intervalNanos = context.settings().scrubInterval().toNanos();
  }

  /** Call it once, with the manifest's progress. */
  void resumeFrom(ScrubProgress progress) {
    if (progress.endLogNumber() > 0) {
      startCycle(progress);
    } else {
      startPause(progress.pausedNanos());
    }
  }

  /** Returns what the next start continues with. */
  ScrubProgress getProgress() {
    if (cycleStart.endLogNumber() == 0) {
      long pausedNanos = context.loop().getNanoTime() - pauseStartNanos;
      return new ScrubProgress(pausedNanos + intervalNanos / MAX_PAUSE_START_COUNT, 0, 0, 0);
    }
    Map.Entry<Long, Long> first = nextIndexByLogNumber.firstEntry();
    return first == null
        ? cycleStart
        : new ScrubProgress(0, first.getKey(), first.getValue(), cycleStart.endLogNumber());
  }

  private void startPause(long pausedNanos) {
    cycleStart = ScrubProgress.INITIAL;
    long elapsedNanos = Math.clamp(pausedNanos, 0, intervalNanos);
    pauseStartNanos = context.loop().getNanoTime() - elapsedNanos;
    context.scheduleStep(
        intervalNanos - elapsedNanos,
        () -> startCycle(new ScrubProgress(0, 0, 0, context.table().getNextLogNumber())));
  }

  private void startCycle(ScrubProgress start) {
    cycleStart = start;
    scheduleCheckpoint(completedCycleCount, FIRST_CHECKPOINT_DELAY_NANOS);
    List<IndexedLog> allLogs = context.table().listLogs();
    context.tasks().runTask(() -> sortRemainingLogs(allLogs, start), this::startWorkers);
  }

  private void scheduleCheckpoint(long cycleCount, long delayNanos) {
    context.scheduleStep(
        delayNanos,
        () -> {
          if (completedCycleCount == cycleCount) {
            requestCheckpoint.run();
            scheduleCheckpoint(cycleCount, 2 * delayNanos);
          }
        });
  }

  /** Runs in a task. A number that is assigned meanwhile is beyond the cycle's end. */
  private static ArrayDeque<NumberedLog> sortRemainingLogs(
      List<IndexedLog> allLogs, ScrubProgress start) {
    return new ArrayDeque<>(
        allLogs.stream()
            .filter(log -> !log.isMetadataLog)
            .map(log -> new NumberedLog(log.number, log))
            .filter(
                entry ->
                    entry.number() >= start.logNumber() && entry.number() < start.endLogNumber())
            .sorted(Comparator.comparingLong(NumberedLog::number))
            .toList());
  }

  private void startWorkers(ArrayDeque<NumberedLog> sortedLogs) {
    logs = sortedLogs;
    scheduledNanos = context.loop().getNanoTime();
    workerCount = WORKER_COUNT;
    for (int count = 0; count < WORKER_COUNT; count++) {
      scrubNextLog();
    }
  }

  private void scrubNextLog() {
    if (!logs.isEmpty()) {
      IndexedLog log = logs.remove().log();
      long startIndex = log.number == cycleStart.logNumber() ? cycleStart.recordIndex() : 0;
      scrubRange(log, startIndex, log.getStoredEndIndex());
    } else if (--workerCount == 0) {
      completedCycleCount++;
      startPause(0);
      requestCheckpoint.run();
    }
  }

  private void scrubRange(IndexedLog log, long startIndex, long endIndex) {
    nextIndexByLogNumber.put(log.number, startIndex);
    long storedIndex = log.findStoredIndex(startIndex);
    if (storedIndex >= endIndex) {
      context.executeStep(
          () -> {
            nextIndexByLogNumber.remove(log.number);
            scrubNextLog();
          });
      return;
    }
    reads.submitRead(
        new ReadBatcher.Request(
            log,
            storedIndex,
            endIndex,
            READ_BYTES,
            (records, diskRequestCount) -> {
              long nextIndex = records.getEndIndex();
              context.scheduleStep(
                  chargeRead(records.getSizeBytes(), diskRequestCount),
                  () -> scrubRange(log, nextIndex, endIndex));
            }));
  }

  /** Returns the delay of the worker's next read. */
  private long chargeRead(long sizeBytes, int diskRequestCount) {
    long nowNanos = context.loop().getNanoTime();
    long delayNanos =
        Math.max(0, scheduledNanos - nowNanos)
            + Math.max(sizeBytes * NANOS_PER_BYTE, diskRequestCount * NANOS_PER_DISK_REQUEST);
    scheduledNanos = nowNanos + delayNanos;
    return delayNanos;
  }
}
