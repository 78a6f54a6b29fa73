package io.puffinwal.bench.history.record;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.Event.ReadKind;
import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogRecord;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Repeatedly queries, reads, tails or resolves a random log. Never fences. Not thread-safe. */
final class ReaderWorker {
  private static final int MAX_READ_RECORDS = 3_000;
  private static final int MAX_PAGE_BYTES = 256 << 10;
  private static final int MAX_TAILING_MS = 4_000;
  private static final int MAX_PAUSE_MS = 100;
  private static final int THROWING_REPLAY_INTERVAL = 200;

  private final LogSet logs;
  private final RandomGenerator random;

  ReaderWorker(LogSet logs, RandomGenerator random) {
    this.logs = logs;
    this.random = random;
  }

  /** Runs one tail query and one operation on the range that it returned. */
  void runRead() throws InterruptedException {
    Thread.sleep(random.nextInt(MAX_PAUSE_MS));
    RecordedLog log = logs.getLog(logs.chooseLogIndex(random));
    Optional<LogRange> range = log.queryRange();
    if (range.isEmpty()) {
      return;
    }
    long start = chooseStart(range.get());
    long end = random.nextBoolean() ? start + MAX_READ_RECORDS : start + random.nextInt(200);
    switch (random.nextInt(10)) {
      case 0 ->
          tailLog(log, Math.max(start, range.get().endSequenceExclusive() - MAX_READ_RECORDS));
      case 1, 2 -> resolveAppends(log, range.get(), start);
      case 3, 4, 5 -> readPage(log, range.get(), start, end);
      default -> {
        try (var read = new RecordedRead(log, ReadKind.RANGE, start, end)) {
          if (random.nextInt(THROWING_REPLAY_INTERVAL) == 0) {
            read.throwAfterFirstPage();
          }
          log.openReader().replayRecords(start, end).subscribe(read);
          read.waitForCompletion();
        }
      }
    }
  }

  /** Returns a sequence near the tail, anywhere in the range, or just below the range. */
  private long chooseStart(LogRange range) {
    long start = range.startSequenceInclusive();
    long end = range.endSequenceExclusive();
    return switch (random.nextInt(8)) {
      case 0 -> Math.max(0, start - 1);
      case 1, 2, 3 -> Math.max(start, end - random.nextInt(100));
      default -> random.nextLong(start, Math.max(start, end) + 1);
    };
  }

  private void readPage(RecordedLog log, LogRange range, long start, long end)
      throws InterruptedException {
    try (var read = new RecordedRead(log, ReadKind.RANGE, start, end)) {
      Optional<List<LogRecord>> page =
          log.waitForResult(
              "read",
              HistoryWriter.getTimeMicros(),
              log.openReader().readRecords(start, end, 1 + random.nextInt(MAX_PAGE_BYTES)));
      if (page.isPresent() && page.get().isEmpty()) {
        read.onComplete();
      } else {
        page.ifPresent(read::onNext);
      }
      if (page.isPresent() && !page.get().isEmpty() && page.get().getLast().timestampMillis() > 0) {
        findSequence(log, range, page.get().getLast().timestampMillis() + random.nextInt(2));
      }
    }
  }

  /** Searches for a time, and reads the result and its predecessor for the checker. */
  private static void findSequence(RecordedLog log, LogRange range, long timeMillis)
      throws InterruptedException {
    Optional<Long> sequence =
        log.waitForResult(
            "find",
            HistoryWriter.getTimeMicros(),
            log.openReader().findSequence(Instant.ofEpochMilli(timeMillis)));
    if (sequence.isPresent()) {
      log.writeEvent(
          new Event.SequenceFound(timeMillis, sequence.get(), range.endSequenceExclusive()));
      long start = Math.max(0, sequence.get() - 1);
      try (var read = new RecordedRead(log, ReadKind.RANGE, start, start + 2)) {
        log.openReader().replayRecords(start, start + 2).subscribe(read);
        read.waitForCompletion();
      }
    }
  }

  private void tailLog(RecordedLog log, long start) throws InterruptedException {
    try (var read = new RecordedRead(log, ReadKind.TAILING, start, Long.MAX_VALUE)) {
      log.openReader().tailRecords(start).subscribe(read);
      Thread.sleep(random.nextInt(MAX_TAILING_MS));
      Optional<LogRange> range = log.queryRange();
      if (range.isPresent()) {
        read.waitForSequence(range.get().endSequenceExclusive());
      }
    }
  }

  /** Asks about one epoch of any age and the recent ones, to compare answers between processes. */
  private void resolveAppends(RecordedLog log, LogRange range, long sequence)
      throws InterruptedException {
    log.resolveAppend(random.nextLong(range.epoch()) + 1, sequence);
    for (long epoch = range.epoch(); epoch >= Math.max(1, range.epoch() - 3); epoch--) {
      if (!log.resolveAppend(epoch, sequence) && epoch < range.epoch()) {
        return;
      }
    }
  }
}
