package io.puffinwal.bench.history.record;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.Event.ReadKind;
import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.bench.history.Rule;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.LogWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Ends a run: fences every log, reads all its retained records, and drains the consumers. */
public final class FinalReader {
  private static final int CONCURRENT_LOG_COUNT = 64;

  private FinalReader() {}

  /**
   * Reads every log once, without retries. The recorders must have stopped, and the cluster must be
   * available.
   *
   * @return the number of logs and consumers that could not be read completely
   */
  public static int readAllLogs(LogSet logs) throws InterruptedException, ExecutionException {
    List<Callable<Boolean>> tasks =
        IntStream.range(0, logs.logCount())
            .<Callable<Boolean>>mapToObj(logIndex -> () -> readLog(logs.getLog(logIndex)))
            .toList();
    int failedCount = 0;
    try (ExecutorService executor =
        Executors.newFixedThreadPool(CONCURRENT_LOG_COUNT, Thread.ofVirtual().factory())) {
      for (Future<Boolean> result : executor.invokeAll(tasks)) {
        failedCount += result.get() ? 0 : 1;
      }
    }
    if (failedCount == 0) {
      verifyListing(logs);
      for (ConsumerInfo consumer : logs.getConsumers()) {
        failedCount += drainConsumer(logs, consumer) ? 0 : 1;
      }
    }
    return failedCount;
  }

  private static boolean readLog(RecordedLog log) throws InterruptedException {
    Optional<LogWriter> opened = log.openWriter();
    if (opened.isEmpty()) {
      return false;
    }
    try (LogWriter writer = opened.get();
        var read =
            new RecordedRead(log, ReadKind.FINAL, writer.getStartSequence(), Long.MAX_VALUE)) {
      log.openReader().replayRecords(writer.getStartSequence(), Long.MAX_VALUE).subscribe(read);
      boolean completed = read.waitForCompletion();
      if (completed) {
        log.writeEvent(new Event.FinalReadCompleted(writer.getEpoch()));
      }
      return completed;
    }
  }

  private static boolean drainConsumer(LogSet logs, ConsumerInfo info) throws InterruptedException {
    Optional<RecordedConsumer> opened = RecordedConsumer.openConsumer(logs, info);
    if (opened.isEmpty()) {
      return false;
    }
    try (RecordedConsumer consumer = opened.get()) {
      return consumer.drainLogs();
    }
  }

  private static void verifyListing(LogSet logs) throws InterruptedException {
    Set<String> listedNames =
        new HashSet<>(
            logs.getLog(0)
                .waitForResult(
                    "list", HistoryWriter.getTimeMicros(), logs.client().listLogs(logs.prefix()))
                .orElse(List.of()));
    IntStream.range(0, logs.logCount())
        .mapToObj(logs::getLog)
        .filter(log -> !listedNames.contains(log.name()))
        .forEach(log -> log.writeAnomaly(Rule.PROGRESS, "listLogs did not return an open log"));
  }
}
