package io.puffinwal.bench.history.record;

import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.LogPage;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Repeatedly resumes a random consumer, polls, pauses and commits, and closes it with uncommitted
 * records. Recorders choose independently, so a consumer has no, one or several instances. Not
 * thread-safe.
 */
final class ConsumerWorker {
  private static final int MAX_INSTANCE_MS = 6_000;
  private static final int MAX_POLL_INTERVAL_MS = 100;
  private static final int MAX_PAUSE_MS = 20_000;
  private static final int PAUSE_INTERVAL_POLLS = 200;

  private final LogSet logs;
  private final RandomGenerator random;
  private final List<ConsumerInfo> unregisteredConsumers;

  ConsumerWorker(LogSet logs, RandomGenerator random) {
    this.logs = logs;
    this.random = random;
    unregisteredConsumers = new CopyOnWriteArrayList<>(logs.getConsumers());
  }

  /**
   * Thread-safe. Writers skip a log until this returns true, so its consumers must receive every
   * record from sequence 0.
   */
  boolean areConsumersRegistered(String logName) {
    return unregisteredConsumers.stream().noneMatch(info -> logName.startsWith(info.logPrefix()));
  }

  /** Opens one consumer, and returns when it is closed. */
  void runInstance() throws InterruptedException {
    List<ConsumerInfo> candidates =
        unregisteredConsumers.isEmpty() ? logs.getConsumers() : unregisteredConsumers;
    ConsumerInfo info = candidates.get(random.nextInt(candidates.size()));
    Optional<RecordedConsumer> opened = RecordedConsumer.openConsumer(logs, info);
    if (opened.isEmpty()) {
      Thread.sleep(MAX_POLL_INTERVAL_MS);
      return;
    }
    try (RecordedConsumer consumer = opened.get()) {
      if (!unregisteredConsumers.remove(info)) {
        consumeRecords(consumer);
      }
    }
  }

  private void consumeRecords(RecordedConsumer consumer) throws InterruptedException {
    long deadlineNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(random.nextInt(MAX_INSTANCE_MS));
    while (System.nanoTime() < deadlineNanos) {
      List<LogPage> pages = consumer.pollPages();
      consumer.commitPages(
          random.nextInt(4) == 0 ? pages.stream().map(this::choosePrefix).toList() : pages);
      boolean isPause = random.nextInt(PAUSE_INTERVAL_POLLS) == 0;
      Thread.sleep(random.nextInt(isPause ? MAX_PAUSE_MS : MAX_POLL_INTERVAL_MS));
    }
    consumer.queryCursors();
    List<LogPage> lastPages = consumer.pollPages();
    if (random.nextBoolean()) {
      // Closes with the commit in flight.
      var _ = consumer.startCommit(lastPages);
      TimeUnit.MICROSECONDS.sleep(random.nextInt(5_000));
    }
  }

  private LogPage choosePrefix(LogPage page) {
    int recordCount = 1 + random.nextInt(page.records().size());
    return new LogPage(page.logName(), page.records().subList(0, recordCount));
  }
}
