package io.puffinwal.bench.history.record;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogWriter;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Repeatedly takes over a log, appends to it, truncates it and gives it up. Not thread-safe. */
final class WriterWorker {
  private static final int MAX_BURST_RECORDS = 96;
  private static final double MEAN_BURST_RECORDS = (1 + MAX_BURST_RECORDS) / 2.0;
  private static final int MAX_PENDING_RECORDS = 256;
  private static final int MAX_RETAINED_RECORDS = 2_000;

  /** A log that is never truncated becomes idle at this length, which bounds a run's disk space. */
  private static final int MAX_PERMANENT_RECORDS = 8_000;

  private static final int TRUNCATION_INTERVAL_BURSTS = 20;
  private static final long RACE_INTERVAL_MS = 500;
  private static final double SHORT_OWNERSHIP_MS = 1_500;
  private static final double LONG_OWNERSHIP_MS = 60_000;
  private static final long MAX_IDLE_MS = 100_000;

  private final LogSet logs;
  private final double meanBurstIntervalMicros;
  private final RandomGenerator random;
  private final AtomicLong callbackCount;
  private final Predicate<String> isWritable;

  WriterWorker(
      LogSet logs,
      double recordsPerSecond,
      RandomGenerator random,
      AtomicLong callbackCount,
      Predicate<String> isWritable) {
    this.logs = logs;
    this.meanBurstIntervalMicros = 1e6 * MEAN_BURST_RECORDS / recordsPerSecond;
    this.random = random;
    this.callbackCount = callbackCount;
    this.isWritable = isWritable;
  }

  /** Opens one log, and returns when this worker has lost it or given it up. */
  void runOwnership() throws InterruptedException {
    boolean longOwnership = drawOneIn(25);
    int logIndex = longOwnership ? random.nextInt(logs.logCount()) : chooseContendedLogIndex();
    RecordedLog log = logs.getLog(logIndex);
    if (!isWritable.test(log.name())) {
      return;
    }
    Optional<LogRange> previousRange = drawOneIn(2) ? log.queryRange() : Optional.empty();
    // An explicit epoch is sometimes stale, and sometimes equal to a racing opener's.
    Optional<LogWriter> writer =
        previousRange.isPresent() && drawOneIn(2)
            ? log.openWriter(previousRange.get().epoch() + random.nextInt(3))
            : log.openWriter();
    if (writer.isEmpty()) {
      Thread.sleep(random.nextInt(100));
      return;
    }
    if (previousRange.isPresent()) {
      // The previous writer may have been killed, and then nobody else resolves its appends.
      long settledEnd = writer.get().getSettledEndSequence();
      log.resolveAppend(previousRange.get().epoch(), Math.max(0, settledEnd - random.nextInt(2)));
    }
    if (LogSet.isPermanent(logIndex)
        && writer.get().getSettledEndSequence() > MAX_PERMANENT_RECORDS) {
      writer.get().close();
      return;
    }
    try (var recordedWriter = new RecordedWriter(log, writer.get(), callbackCount)) {
      long durationMs = drawExponential(longOwnership ? LONG_OWNERSHIP_MS : SHORT_OWNERSHIP_MS);
      appendRecords(recordedWriter, durationMs, LogSet.isPermanent(logIndex));
      releaseLog(log, recordedWriter, writer.get(), LogSet.isPermanent(logIndex));
      resolveUnknownAppends(log, writer.get().getEpoch(), recordedWriter.getUnknownSequences());
    }
  }

  /** Sometimes waits for a wall-clock boundary, at which all recorders choose the same log. */
  private int chooseContendedLogIndex() throws InterruptedException {
    if (!drawOneIn(5)) {
      return logs.chooseLogIndex(random);
    }
    long timeSlot = System.currentTimeMillis() / RACE_INTERVAL_MS + 1;
    TimeUnit.MILLISECONDS.sleep(timeSlot * RACE_INTERVAL_MS - System.currentTimeMillis());
    return logs.computeSharedLogIndex(timeSlot);
  }

  private void appendRecords(RecordedWriter writer, long durationMs, boolean permanent)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMs);
    long maxEnd = permanent ? MAX_PERMANENT_RECORDS : Long.MAX_VALUE;
    while (!writer.isStopped()
        && System.nanoTime() < deadlineNanos
        && writer.getNextSequence() < maxEnd) {
      appendBurst(writer);
      if (!permanent && drawOneIn(TRUNCATION_INTERVAL_BURSTS)) {
        writer.truncateLog(drawOneIn(4) ? 0 : random.nextInt(MAX_RETAINED_RECORDS));
      }
      writer.waitForOutcomes(MAX_PENDING_RECORDS);
      TimeUnit.MICROSECONDS.sleep(drawExponential(meanBurstIntervalMicros));
    }
  }

  private void appendBurst(RecordedWriter writer) {
    writer.appendBurst(1 + random.nextInt(MAX_BURST_RECORDS), /* isBatch= */ drawOneIn(3));
  }

  private void releaseLog(
      RecordedLog log, RecordedWriter writer, LogWriter owner, boolean permanent)
      throws InterruptedException {
    if (drawOneIn(500)) {
      // A dormant writer that wakes long after a takeover must still be fenced.
      Thread.sleep(random.nextLong(MAX_IDLE_MS));
    }
    appendBurst(writer);
    switch (random.nextInt(6)) {
      case 0 -> {
        if (!permanent) {
          writer.deleteLog();
        }
      }
      case 1 -> {
        // A takeover races the burst, and the fenced writer then tries to append and truncate.
        log.openWriter().ifPresent(LogWriter::close);
        appendBurst(writer);
        if (!permanent) {
          writer.truncateLog(0);
        }
        writer.waitForOutcomes(0);
      }
      case 2 ->
          TimeUnit.MICROSECONDS.sleep(random.nextInt(2_000)); // Closes with appends in flight.
      case 3 -> {
        // A standby follows the burst, and fences the writer whether or not it has drained.
        long startSequence = Math.max(0, owner.getCommittedEndSequence() - random.nextInt(100));
        log.takeOverThroughStandby(startSequence, random.nextInt(20_000))
            .ifPresent(LogWriter::close);
        writer.waitForOutcomes(0);
      }
      default -> writer.waitForOutcomes(0);
    }
    writer.closeAndWait();
    log.queryRange();
  }

  private void resolveUnknownAppends(RecordedLog log, long epoch, long[] sequences)
      throws InterruptedException {
    if (sequences.length == 0) {
      return;
    }
    // The answers before and after the takeover must agree.
    log.resolveAppend(epoch, sequences[random.nextInt(sequences.length)]);
    if (drawOneIn(2)) {
      log.openWriter().ifPresent(LogWriter::close);
      log.resolveAppend(epoch, sequences[0]);
      log.resolveAppend(epoch, sequences[random.nextInt(sequences.length)]);
      log.resolveAppend(epoch, sequences[sequences.length - 1]);
    }
  }

  private boolean drawOneIn(int count) {
    return random.nextInt(count) == 0;
  }

  private long drawExponential(double mean) {
    return (long) (mean * random.nextExponential());
  }
}
