package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.QueueFullException;
import io.puffinwal.protocol.Limits;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** The bytes that a client references stay within its budgets, at the largest sizes. */
@Tag("slow")
class ClientMemoryScenarioTest extends DirectClientScenario {
  private static final String LOG_NAME = "x".repeat(Limits.MAX_NAME_BYTES);
  private static final int BATCH_SIZE = Limits.MAX_BATCH_RECORD_COUNT;
  private static final List<byte[]> LARGEST_BATCH =
      Collections.nCopies(BATCH_SIZE, new byte[Limits.MAX_BATCH_BYTES / BATCH_SIZE]);
  private static final int STREAM_COUNT = 200;
  private static final int MAX_PENDING_BYTES = 16 << 20;

  /** The read-ahead of all streams, and a batch in each of four reserve slots. */
  private static final long MAX_READ_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16)
          + 4L * (Limits.MAX_BATCH_BYTES + Limits.MAX_READ_BYTES);

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private PuffinClient client;

  /** Verifies the sequences and the end of each page, and keeps no record. */
  private static final class CheckingSubscriber implements Flow.Subscriber<List<LogRecord>> {
    private final long pageCount;
    long nextSequence;
    Throwable failure;

    CheckingSubscriber(long pageCount) {
      this.pageCount = pageCount;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(pageCount);
    }

    @Override
    public void onNext(List<LogRecord> page) {
      assertThat(page).allMatch(record -> record.sequence() == nextSequence++);
      assertThat(page.getLast().endsBatch()).isTrue();
    }

    @Override
    public void onError(Throwable cause) {
      failure = cause;
    }

    @Override
    public void onComplete() {}
  }

  @RepeatedTest(1)
  void backlogsOfTheLargestAppendsStayWithinTheReadAhead() {
    LogWriter writer = startWriter(UnaryOperator.identity());
    waitForResult(writer.appendBatch(LARGEST_BATCH));
    waitForResult(writer.appendRecord(new byte[Limits.MAX_RECORD_BYTES]));

    waitForSequence(startTails(STREAM_COUNT, Long.MAX_VALUE), BATCH_SIZE + 1);
  }

  @RepeatedTest(1)
  void pushesOfTheLargestBatchStayWithinTheReadAhead() {
    LogWriter writer = startWriter(UnaryOperator.identity());
    List<CheckingSubscriber> tails = startTails(STREAM_COUNT, Long.MAX_VALUE);
    runMillis(2_000);
    var _ = writer.appendBatch(LARGEST_BATCH);

    waitForSequence(tails, BATCH_SIZE);
  }

  /** The last outage exceeds the operation timeout. */
  @RepeatedTest(3)
  void outagesInsideABatchLoseNoRecordAndNoSlot() {
    LogWriter writer = startWriter(UnaryOperator.identity());
    waitForResult(writer.appendBatch(LARGEST_BATCH));
    waitForResult(writer.appendBatch(LARGEST_BATCH));
    waitForSequence(startTails(STREAM_COUNT / 2, 1), BATCH_SIZE);
    List<CheckingSubscriber> tails = startTails(40, Long.MAX_VALUE);
    for (int outageMillis : List.of(1_000, 5_000, 70_000)) {
      long deliveredCount = tails.stream().mapToLong(tail -> tail.nextSequence).sum();
      waitUntil(() -> tails.stream().mapToLong(tail -> tail.nextSequence).sum() > deliveredCount);
      cluster.listNodes().forEach(node -> node.getProcess().pause());
      runMillis(outageMillis);
      cluster.listNodes().forEach(node -> node.getProcess().resume());
    }

    waitForSequence(tails, 2 * BATCH_SIZE);
  }

  @RepeatedTest(1)
  void subscribersWithoutDemandStopNoOtherStream() {
    LogWriter writer = startWriter(UnaryOperator.identity());
    waitForResult(writer.appendBatch(LARGEST_BATCH));
    waitForResult(writer.appendBatch(LARGEST_BATCH));
    waitForSequence(startTails(STREAM_COUNT, 1), BATCH_SIZE);

    waitForSequence(startTails(10, Long.MAX_VALUE), 2 * BATCH_SIZE);
  }

  @RepeatedTest(1)
  void batchesForABlockedExecutorStayWithinTheReadAheadAndStopNoConsumer() {
    LogWriter writer = startWriter(builder -> builder.setCallbackExecutor(tasks::add));
    LogConsumer consumer = waitForQueuedResult(client.openConsumer("feed", "x"));
    List<CheckingSubscriber> tails = startTails(STREAM_COUNT, Long.MAX_VALUE);
    runMillis(2_000);
    runTasks();
    waitForResult(writer.appendBatch(LARGEST_BATCH));
    runMillis(5_000);
    List<Runnable> blockedTasks = List.copyOf(tasks);
    tasks.clear();

    // Each queued page is one task of its reader.
    assertThat((long) blockedTasks.size() * Limits.MAX_BATCH_BYTES).isLessThan(MAX_READ_BYTES);
    assertThat(waitForQueuedResult(consumer.pollPages(Duration.ofSeconds(5)))).hasSize(1);
    tasks.addAll(blockedTasks);
    waitForSequence(tails, BATCH_SIZE);
  }

  @RepeatedTest(1)
  void backlogOfAConsumerStaysWithinTheReadAhead() {
    int logCount = 160;
    startWriter(UnaryOperator.identity());
    LogConsumer consumer = waitForResult(client.openConsumer("feed", "ledger/"));
    consumer.close();
    for (LogWriter writer : appendToLogs(connectClient(), logCount, 1)) {
      waitForResult(writer.appendBatch(Collections.nCopies(5, new byte[250_000])));
    }
    consumer = waitForResult(client.openConsumer("feed", "ledger/"));

    for (int step = 0; step < 100; step++) {
      runMillis(20);
      long bufferedBytes =
          ClientHeap.sumArrayBytes(ClientHeap.listObjects(LogPage.class, consumer));
      assertThat(measureReadBytes() - bufferedBytes).isLessThan(MAX_READ_BYTES);
    }
    for (int recordCount = 0; recordCount < 6 * logCount; ) {
      List<LogPage> pages = waitForResult(consumer.pollPages(Duration.ofSeconds(5)));
      assertThat(pages).isNotEmpty();
      recordCount += pages.stream().mapToInt(page -> page.records().size()).sum();
    }
  }

  @RepeatedTest(1)
  void queuedOutcomesCountAsPendingBytes() {
    startWriter(builder -> builder.setCallbackExecutor(tasks::add).setMaxPendingBytes(4 << 20));
    List<LogWriter> writers =
        IntStream.range(0, 40)
            .mapToObj(index -> waitForQueuedResult(client.openWriter("ledger/" + index)))
            .toList();
    LogWriter idleWriter = waitForQueuedResult(client.openWriter("idle"));
    int acceptedCount = 0;
    for (int round = 0; round < 20; round++) {
      for (LogWriter writer : writers) {
        acceptedCount += appendUntilRefused(100, () -> writer.appendRecord(new byte[1])).size();
      }
      runMillis(100);
    }

    // Each append counts 96 bytes.
    assertThat(acceptedCount).isBetween(20_000, (4 << 20) / 96);
    assertThatThrownBy(() -> writers.getFirst().appendRecord(new byte[1]))
        .isInstanceOf(QueueFullException.class);
    CompletableFuture<Long> smallAppend = idleWriter.appendRecord(new byte[1]);
    runMillis(100);
    CompletableFuture<Void> capacity = idleWriter.waitForCapacity(Limits.MAX_RECORD_BYTES);
    runMillis(5_000);
    waitForQueuedResult(capacity);
    assertThat(smallAppend).isCompletedWithValue(0L);
    assertThat(client.getMetrics().pendingBytes()).isZero();
  }

  @RepeatedTest(1)
  void queuedOutcomesRefuseNoWriterWithoutPendingAppends() {
    startWriter(builder -> builder.setCallbackExecutor(tasks::add).setMaxPendingBytes(4 << 20));
    List<LogWriter> writers =
        IntStream.range(0, 40)
            .mapToObj(index -> waitForQueuedResult(client.openWriter("ledger/" + index)))
            .toList();
    LogWriter idleWriter = waitForQueuedResult(client.openWriter("idle"));
    for (int round = 0; round < 20; round++) {
      writers.forEach(writer -> appendUntilRefused(100, () -> writer.appendRecord(new byte[1])));
      runMillis(100);
    }
    assertThat(client.getMetrics().pendingBytes()).isGreaterThan(2 << 20);

    CompletableFuture<Long> append = idleWriter.appendRecord(new byte[Limits.MAX_RECORD_BYTES]);

    assertThat(waitForQueuedResult(append)).isZero();
  }

  @RepeatedTest(1)
  void stalledBatchesAreHeldOnceAndCommitAfterTheOutage() {
    checkStalledBatches(node -> node.getProcess().resume());
  }

  /** The batches return from their frames, and are sent to another segment. */
  @RepeatedTest(1)
  void stalledBatchesCommitAfterARestartOfAllNodes() {
    checkStalledBatches(
        node -> {
          node.crash();
          node.start();
        });
  }

  private void checkStalledBatches(Consumer<SimulatedNode> endOutage) {
    startWriter(builder -> builder.setMaxPendingBytes(MAX_PENDING_BYTES));
    List<LogWriter> writers = appendToLogs(client, 16, 1);
    writers.forEach(writer -> waitForResult(writer.appendBatch(LARGEST_BATCH.subList(0, 2))));
    long idleBytes = ClientHeap.sumArrayBytes(client);
    cluster.listNodes().forEach(node -> node.getProcess().pause());
    List<CompletableFuture<Long>> appends = new ArrayList<>();
    for (LogWriter writer : writers) {
      appends.addAll(
          appendUntilRefused(1, () -> writer.appendBatch(LARGEST_BATCH.subList(0, 400))));
    }
    runMillis(8_000);

    // The margin is for the few frames that stay in direct memory.
    assertThat(ClientHeap.sumArrayBytes(client) - idleBytes + ClientHeap.sumBufferBytes(client))
        .isLessThan(MAX_PENDING_BYTES * 5L / 4);
    cluster.listNodes().forEach(endOutage);
    assertThat(appends).hasSizeGreaterThan(12).allMatch(append -> waitForResult(append) == 3);
    assertThat(waitForResult(client.openReader("ledger/0").readRecords(3, 403, 1 << 20)))
        .hasSize(400);
  }

  @RepeatedTest(1)
  void repeatedWaitsForTerminationRetainNoFuture() {
    LogWriter directWriter = startWriter(builder -> builder.setCallbackExecutor(tasks::add));
    LogWriter queuedWriter = waitForQueuedResult(client.openWriter("queued"));
    List<CompletableFuture<PuffinException>> terminations =
        List.of(
            directWriter.waitForTermination(),
            queuedWriter.waitForTermination(),
            client.waitForTermination());

    assertThat(directWriter.waitForTermination()).isSameAs(terminations.get(0));
    assertThat(queuedWriter.waitForTermination()).isSameAs(terminations.get(1));
    assertThat(client.waitForTermination()).isSameAs(terminations.get(2));
    assertThat(terminations).noneMatch(future -> future.cancel(true) || future.complete(null));
    directWriter.close();
    queuedWriter.close();
    assertThat(terminations.subList(0, 2)).allMatch(future -> waitForQueuedResult(future) != null);
  }

  /** Connects {@link #client}, and returns a writer of another client. */
  private LogWriter startWriter(UnaryOperator<PuffinClientBuilder> configure) {
    startCluster(createLargeSettings(1));
    SimulatedProcess process = startClient().getProcess();
    client = connectClient(process, network.createEndpoint(process), configure);
    return waitForResult(connectClient().openWriter(LOG_NAME));
  }

  private List<CheckingSubscriber> startTails(int streamCount, long pageCount) {
    List<CheckingSubscriber> tails =
        IntStream.range(0, streamCount).mapToObj(_ -> new CheckingSubscriber(pageCount)).toList();
    tails.forEach(tail -> client.openReader(LOG_NAME).tailRecords(0).subscribe(tail));
    runTasks();
    return tails;
  }

  /** Checks the bound after every 20 ms of simulated time. */
  private void waitForSequence(List<CheckingSubscriber> tails, long endSequence) {
    BooleanSupplier isDelivered =
        () -> tails.stream().allMatch(tail -> tail.nextSequence == endSequence);
    for (int step = 0; step < 3_000 && !isDelivered.getAsBoolean(); step++) {
      runMillis(20);
      assertThat(measureReadBytes()).isLessThan(MAX_READ_BYTES);
      runTasks();
    }
    assertThat(tails).allMatch(tail -> tail.failure == null && tail.nextSequence == endSequence);
  }

  private long measureReadBytes() {
    return ClientHeap.listObjects(LogRecord.class, client).stream()
        .mapToLong(record -> record.payload().length)
        .sum();
  }

  private static List<CompletableFuture<Long>> appendUntilRefused(
      int maxCount, Supplier<CompletableFuture<Long>> append) {
    List<CompletableFuture<Long>> accepted = new ArrayList<>();
    try {
      while (accepted.size() < maxCount) {
        accepted.add(append.get());
      }
    } catch (BackpressureException expected) {
      // The accepted appends are the result.
    }
    return accepted;
  }

  private <T> T waitForQueuedResult(CompletableFuture<T> future) {
    waitUntil(
        () -> {
          runTasks();
          return future.isDone();
        });
    return future.join();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
