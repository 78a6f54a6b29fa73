package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client with a callback executor. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class QueuedClientTest {
  private static final byte[] PAYLOAD = {1};

  @AutoClose private final StubCluster cluster = new StubCluster();

  @AutoClose("shutdownNow")
  private final ExecutorService pool =
      Executors.newFixedThreadPool(4, task -> new Thread(task, "callback"));

  QueuedClientTest() throws IOException {}

  @Test
  void keepsEachLogsOrderWhileTheExecutorRejectsAndCallbacksThrow() {
    AtomicInteger taskCount = new AtomicInteger();
    Executor faultyExecutor =
        task -> {
          switch (taskCount.getAndIncrement() % 5) {
            case 0 -> throw new RejectedExecutionException("expected by the test");
            case 1 -> task.run();
            case 2 -> {
              pool.execute(task);
              throw new OutOfMemoryError("expected by the test");
            }
            default -> pool.execute(task);
          }
        };
    try (PuffinClient client = createClient(faultyExecutor)) {
      List<CompletableFuture<List<Object>>> results = new ArrayList<>();
      for (int logIndex = 0; logIndex < 20; logIndex++) {
        LogWriter writer = client.openWriter("log-" + logIndex).join();
        List<Object> outcomes = new ArrayList<>();
        AppendCallback callback =
            (sequence, failure) -> {
              outcomes.add(failure == null ? sequence : failure);
              assertThat(sequence).as("expected by the test").isNotEqualTo(10);
            };
        for (int count = 0; count < 2000; count++) {
          writer.appendRecord(PAYLOAD, 0, 1, callback);
        }
        results.add(writer.waitForCommit().thenApply(unused -> List.copyOf(outcomes)));
      }

      List<Long> expected = LongStream.range(0, 2000).boxed().toList();
      assertThat(results).allSatisfy(result -> assertThat(result.join()).isEqualTo(expected));
    }
  }

  @Test
  void countsCallbackThatBlocksIoThreadAsOffCpuStall() {
    Executor blockingExecutor =
        task -> {
          LockSupport.parkNanos(200_000_000);
          pool.execute(task);
        };
    try (PuffinClient client = createClient(blockingExecutor)) {
      LogWriter writer = client.openWriter("log").join();
      long initialMicros = getOffCpuMicros(client);
      // Each append commits in a later iteration, so the earlier iterations have been counted.
      for (int count = 0; count < 3; count++) {
        writer.appendRecord(PAYLOAD).join();
      }

      assertThat(getOffCpuMicros(client) - initialMicros).isGreaterThanOrEqualTo(200_000);
    }
  }

  private static long getOffCpuMicros(PuffinClient client) {
    return client.getLoopStalls().stream()
        .filter(stalls -> stalls.cause().equals("off_cpu"))
        .mapToLong(LoopStallMetrics::totalMicros)
        .sum();
  }

  @Test
  void reportsEachBatchOnceOnTheExecutor() {
    try (PuffinClient client = createClient(pool)) {
      LogWriter writer = client.openWriter("log").join();
      List<byte[]> batch = List.of(PAYLOAD, PAYLOAD);
      List<String> outcomes = new ArrayList<>();

      writer.appendBatch(
          batch,
          (sequence, failure) -> outcomes.add(Thread.currentThread().getName() + " " + sequence));

      assertThat(writer.appendBatch(batch).join()).isEqualTo(2);
      assertThat(writer.importBatch(batch, 1).join()).isEqualTo(4);
      assertThat(writer.appendBatchBlocking(batch, Duration.ofMinutes(1))).isEqualTo(6);
      assertThat(outcomes).containsExactly("callback 0");
    }
  }

  @Test
  void blockedCallbackDelaysNoOtherLog() {
    try (PuffinClient client = createClient(pool)) {
      CompletableFuture<String> threadName = new CompletableFuture<>();
      CompletableFuture<Void> resumed = new CompletableFuture<>();
      client
          .openWriter("log")
          .join()
          .appendRecord(
              PAYLOAD,
              0,
              1,
              (sequence, failure) -> {
                threadName.complete(Thread.currentThread().getName());
                resumed.join();
              });

      assertThat(threadName.join()).isEqualTo("callback");
      assertThat(client.openWriter("other").join().appendRecord(PAYLOAD).join()).isZero();
      resumed.complete(null);
    }
  }

  @Test
  void callbackMayMakeABlockingAppendButNotWaitForAFuture() {
    try (PuffinClient client = createClient(pool)) {
      LogWriter writer = client.openWriter("log").join();
      List<Object> results = new ArrayList<>();
      writer.appendRecord(
          PAYLOAD,
          0,
          1,
          (sequence, failure) -> {
            results.add(writer.appendRecordBlocking(PAYLOAD, Duration.ofDays(1)));
            results.add(catchThrowable(writer.appendRecord(PAYLOAD)::join).getClass());
          });
      writer.waitForCommit().join();

      assertThat(results).containsExactly(1L, IllegalStateException.class);
    }
  }

  @Test
  void refusesAppendsWhileTooManyOutcomesAreQueued() throws InterruptedException {
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    try (PuffinClient client =
        cluster
            .createBuilder()
            .setMaxPendingAppendsPerLog(2)
            .setCallbackExecutor(tasks::add)
            .build()) {
      CompletableFuture<LogWriter> open = client.openWriter("log");
      tasks.take().run();
      LogWriter writer = open.join();
      var appends = List.of(writer.appendRecord(PAYLOAD), writer.appendRecord(PAYLOAD));
      writer.appendRecordBlocking(PAYLOAD, Duration.ofDays(1));

      assertThatThrownBy(() -> writer.appendRecord(PAYLOAD).join())
          .isInstanceOf(QueueFullException.class);
      CompletableFuture<Void> capacity = writer.waitForCapacity(1);
      assertThat(capacity).isNotDone();
      tasks.take().run();
      assertThat(capacity).isCompleted();
      assertThat(appends).map(CompletableFuture::join).containsExactly(0L, 1L);
      CompletableFuture<Long> lastAppend = writer.appendRecord(PAYLOAD);
      tasks.take().run();
      assertThat(lastAppend).isCompletedWithValue(3L);
    }
  }

  @Test
  void limitsTheQueuedOutcomesOfImportsAndCountsTheRefusals() throws InterruptedException {
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    try (PuffinClient client =
        cluster
            .createBuilder()
            .setMaxPendingAppendsPerLog(2)
            .setCallbackExecutor(tasks::add)
            .build()) {
      CompletableFuture<LogWriter> open = client.openWriter("log");
      tasks.take().run();
      LogWriter writer = open.join();
      var imports = List.of(writer.importRecord(PAYLOAD, 0), writer.importRecord(PAYLOAD, 0));
      writer.appendRecordBlocking(PAYLOAD, Duration.ofDays(1));

      assertThatThrownBy(() -> writer.importRecord(PAYLOAD, 0))
          .isInstanceOf(QueueFullException.class);
      assertThatThrownBy(() -> writer.appendRecord(PAYLOAD)).isInstanceOf(QueueFullException.class);
      assertThat(client.getMetrics().backpressureCount()).isEqualTo(2);
      tasks.take().run();
      assertThat(imports).map(CompletableFuture::join).containsExactly(0L, 1L);
    }
  }

  @Test
  void completesFuturesAfterTheExecutorShutsDown() {
    try (PuffinClient client = createClient(pool)) {
      pool.shutdown();

      assertThat(client.openWriter("log").join().appendRecord(PAYLOAD).join()).isZero();
    }
  }

  @Test
  void closeEndsEveryFutureAndStream() {
    PuffinClient client = createClient(pool);
    LogWriter writer = client.openWriter("log").join();
    cluster.setResponseFilter(response -> null);
    var subscriber = new EndRecordingSubscriber(() -> {});
    client.openReader("log").tailRecords(0).subscribe(subscriber);
    List<CompletableFuture<?>> futures =
        List.of(
            writer.appendRecord(PAYLOAD),
            writer.verifyOwnership(),
            writer.waitForTermination(),
            subscriber.end);

    client.close();

    assertThat(futures).allMatch(CompletableFuture::isDone);
  }

  @Test
  void overridesEveryDefaultMethod() {
    try (PuffinClient client = createClient(pool)) {
      assertThat(List.of(client, client.openWriter("log").join(), client.openReader("log")))
          .flatMap(handle -> List.of(handle.getClass().getMethods()))
          .noneMatch(Method::isDefault);
    }
  }

  private PuffinClient createClient(Executor executor) {
    return cluster.createBuilder().setCallbackExecutor(executor).build();
  }
}
