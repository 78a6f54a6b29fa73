package io.puffinwal.bench.history.record;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Blocking operations on one instance of a consumer that write their results to the history. Not
 * thread-safe.
 */
final class RecordedConsumer implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  private final LogSet logs;
  private final LogConsumer consumer;
  private final String name;
  private final long openStartMicros;
  private final Map<String, Long> receivedEndsByLog = new HashMap<>();

  private RecordedConsumer(LogSet logs, LogConsumer consumer, long openStartMicros) {
    this.logs = logs;
    this.consumer = consumer;
    this.openStartMicros = openStartMicros;
    name = consumer.getInfo().name();
  }

  static Optional<RecordedConsumer> openConsumer(LogSet logs, ConsumerInfo info)
      throws InterruptedException {
    long startMicros = HistoryWriter.getTimeMicros();
    return logs.getLog(HistoryEntry.NO_LOG)
        .recordOperation(
            "openConsumer",
            () -> logs.client().openConsumer(info.name(), info.logPrefix()),
            _ -> new Event.ConsumerOpened(info.name(), info.logPrefix()))
        .map(consumer -> new RecordedConsumer(logs, consumer, startMicros));
  }

  /** Returns the next pages, or none after a timeout or a failure. */
  List<LogPage> pollPages() throws InterruptedException {
    List<LogPage> pages =
        waitForResult("poll", HistoryWriter.getTimeMicros(), consumer.pollPages(POLL_TIMEOUT))
            .orElse(List.of());
    Map<String, List<LogRecord>> recordsByLog = new HashMap<>();
    for (LogPage page : pages) {
      logs.getLog(page.logName()).verifyPageEnd(page.records());
      recordsByLog.computeIfAbsent(page.logName(), _ -> new ArrayList<>()).addAll(page.records());
    }
    recordsByLog.forEach((logName, records) -> writeRanges(logs.getLog(logName), records));
    return pages;
  }

  /** Starts a commit whose result is not recorded. The future has the new cursor of each log. */
  CompletableFuture<Map<String, Long>> startCommit(List<LogPage> pages) {
    Map<String, Long> cursors = new HashMap<>();
    for (LogPage page : pages) {
      // Of a prefix that ends inside a batch, only the preceding batches count.
      page.records().stream()
          .filter(LogRecord::endsBatch)
          .forEach(record -> cursors.merge(page.logName(), record.sequence() + 1, Math::max));
    }
    cursors.forEach(
        (log, sequence) -> logs.history().writeEvent(log, new Event.CursorIntent(name, sequence)));
    return consumer.commitPages(pages).thenApply(_ -> cursors);
  }

  void commitPages(List<LogPage> pages) throws InterruptedException {
    long startMicros = HistoryWriter.getTimeMicros();
    waitForResult("commit", startMicros, startCommit(pages))
        .orElse(Map.of())
        .forEach(
            (log, sequence) ->
                logs.getLog(log)
                    .writeEvent(startMicros, new Event.CursorCommitted(name, sequence)));
  }

  /** Records the cursors, and returns whether all are at the ends of their logs. */
  boolean queryCursors() throws InterruptedException {
    long startMicros = HistoryWriter.getTimeMicros();
    Optional<List<ConsumerCursor>> cursors =
        waitForResult("cursorQuery", startMicros, logs.client().listConsumerCursors(name));
    for (ConsumerCursor cursor : cursors.orElse(List.of())) {
      logs.getLog(cursor.logName())
          .writeEvent(startMicros, new Event.CursorQueried(name, cursor.sequence()));
    }
    return cursors.isPresent()
        && cursors.get().stream().allMatch(cursor -> cursor.getLagRecordCount() == 0);
  }

  /**
   * Receives and commits all records of logs that no longer grow. Returns false after two operation
   * timeouts without a delivery.
   */
  boolean drainLogs() throws InterruptedException {
    long deliveryNanos = System.nanoTime();
    while (!queryCursors()) {
      List<LogPage> pages = pollPages();
      if (!pages.isEmpty()) {
        commitPages(pages);
        deliveryNanos = System.nanoTime();
      } else if (System.nanoTime() - deliveryNanos > 2 * logs.timeout().toNanos()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    consumer.close();
  }

  /** Writes one event for each run of consecutive records of one epoch. */
  private void writeRanges(RecordedLog log, List<LogRecord> records) {
    records.forEach(log::verifyPayload);
    int index = 0;
    while (index < records.size()) {
      LogRecord first = records.get(index);
      long end = first.sequence();
      while (index < records.size()
          && records.get(index).sequence() == end
          && records.get(index).epoch() == first.epoch()) {
        index++;
        end++;
      }
      long previousEnd = receivedEndsByLog.getOrDefault(log.name(), 0L);
      receivedEndsByLog.put(log.name(), end);
      log.writeTimestamp(first);
      log.writeEvent(
          openStartMicros,
          new Event.Consumed(name, previousEnd, first.epoch(), first.sequence(), end));
    }
  }

  private <T> Optional<T> waitForResult(
      String operationName, long startMicros, CompletableFuture<T> future)
      throws InterruptedException {
    return logs.getLog(HistoryEntry.NO_LOG).waitForResult(operationName, startMicros, future);
  }
}
