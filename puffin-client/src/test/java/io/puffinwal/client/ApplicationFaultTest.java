package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.puffinwal.client.internal.core.ThreadedClient;
import io.puffinwal.protocol.message.AppendResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.util.ExceptionUtils;

/** Faulty application code changes no outcome, affects no other log and leaves nothing pending. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ApplicationFaultTest {
  private static final byte[] PAYLOAD = {1};
  private static final int APPEND_COUNT = 64;

  /** Makes logging throw, and also the constructor of a {@code CompletionException}. */
  private static final class UnprintableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new IllegalStateException("expected by the test");
    }
  }

  @AutoClose private final StubCluster cluster = new StubCluster();

  @AutoClose
  private final PuffinClient client =
      cluster.createBuilder().setOperationTimeout(Duration.ofDays(1)).build();

  private final LogWriter writer = client.openWriter("log").join();

  ApplicationFaultTest() throws IOException {}

  static Stream<Throwable> listThrowables() {
    return Stream.of(new AssertionError(), new OutOfMemoryError(), new IOException());
  }

  @ParameterizedTest
  @MethodSource("listThrowables")
  void reportsCommittedAppendsAfterACallbackThrows(Throwable thrown) {
    LogWriter otherWriter = client.openWriter("other").join();
    // One acknowledgement commits all appends.
    cluster.setResponseFilter(
        response ->
            response instanceof AppendResponse append && append.acknowledged().end() < APPEND_COUNT
                ? null
                : response);
    List<Object> outcomes = new ArrayList<>();
    AppendCallback callback =
        (sequence, failure) -> {
          outcomes.add(failure == null ? sequence : failure);
          if (sequence == 10) {
            throw ExceptionUtils.throwAsUncheckedException(thrown);
          }
        };
    for (int count = 0; count < APPEND_COUNT; count++) {
      writer.appendRecord(PAYLOAD, 0, 1, callback);
    }
    writer.waitForCommit().join();
    cluster.setResponseFilter(response -> response);

    assertThat(outcomes).isEqualTo(LongStream.range(0, APPEND_COUNT).boxed().toList());
    assertThat(otherWriter.appendRecord(PAYLOAD).join()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listThrowables")
  void endsTheStreamOfASubscriberThatThrows(Throwable thrown) {
    var subscriber =
        new EndRecordingSubscriber(
            () -> {
              throw ExceptionUtils.throwAsUncheckedException(thrown);
            });
    client.openReader("log").replayRecords(0, 1).subscribe(subscriber);

    assertThat(subscriber.end.join()).isSameAs(thrown);
    assertThat(writer.appendRecord(PAYLOAD).join()).isZero();
  }

  @Test
  void survivesAnExceptionThatCannotBePrinted() {
    runInCallback(
        () -> {
          var unused =
              writer
                  .waitForCommit()
                  .thenRun(
                      () -> {
                        throw new UnprintableException();
                      });
        });
    writer.appendRecord(
        PAYLOAD,
        0,
        1,
        (sequence, failure) -> {
          throw new UnprintableException();
        });

    assertThat(writer.appendRecord(PAYLOAD).join()).isEqualTo(2);
  }

  @Test
  void throwsWhenACallbackWaitsForAnIncompleteFuture() {
    List<Executable> waits =
        List.of(
            () -> writer.appendRecord(PAYLOAD).join(),
            () -> writer.appendRecord(PAYLOAD).thenApply(Object::toString).copy().get(),
            () -> writer.waitForCommit().get(1, TimeUnit.DAYS),
            () -> writer.waitForTermination().join(),
            () ->
                writer
                    .waitForCapacity(1)
                    .thenCompose(unused -> writer.appendRecord(PAYLOAD))
                    .join(),
            () -> client.openWriter("other").join());

    assertThat(waits)
        .map(this::runInCallback)
        .allSatisfy(thrown -> assertThat(thrown).hasMessageContaining("would deadlock"));
    CompletableFuture<Void> completed = writer.waitForCommit();
    completed.join();
    assertThat(runInCallback(completed::join)).isNull();
  }

  @Test
  void doesNotPassAnInterruptToTheNextCallback() {
    runInCallback(() -> Thread.currentThread().interrupt());

    assertThat(runInCallback(() -> new CountDownLatch(0).await())).isNull();
  }

  @Test
  void commitsAppendsWhoseFuturesTheApplicationCompletes() {
    runInCallback(
        () -> {
          writer.appendRecord(PAYLOAD).cancel(true);
          writer.appendRecord(PAYLOAD).complete(99L);
          writer.waitForCommit().cancel(true);
          writer.waitForTermination().cancel(true);
        });

    assertThat(writer.appendRecord(PAYLOAD).join()).isEqualTo(3);
    assertThat(writer.waitForTermination()).isNotDone();
  }

  @Test
  void terminatesAWriterWhoseMonitorTheApplicationHolds() {
    synchronized (writer) {
      writer.close();
      assertThat(writer.waitForTermination().join()).isInstanceOf(ClosedException.class);
    }
  }

  @Test
  void endsPendingCallsWhenACallbackClosesTheClient() {
    CompletableFuture<LogRange> range = client.openReader("log").getRange();
    var subscriber = new EndRecordingSubscriber(() -> {});
    runInCallback(
        () -> {
          client.openReader("log").tailRecords(0).subscribe(subscriber);
          client.close();
        });

    assertThatThrownBy(range::join).hasCauseInstanceOf(ClosedException.class);
    assertThat(subscriber.end.join()).isInstanceOf(ClosedException.class);
  }

  @Test
  void closesWhileTheCommonPoolIsBlocked() throws InterruptedException {
    Semaphore permits = new Semaphore(0);
    int taskCount = ForkJoinPool.getCommonPoolParallelism();
    CountDownLatch started = new CountDownLatch(taskCount);
    try {
      for (int count = 0; count < taskCount; count++) {
        ForkJoinPool.commonPool()
            .execute(
                () -> {
                  started.countDown();
                  permits.acquireUninterruptibly();
                });
      }
      started.await();
      client.close();
      assertThat(writer.waitForTermination()).isDone();
    } finally {
      permits.release(taskCount);
    }
  }

  @Test
  void interruptsACallbackThatBlocksClose() throws InterruptedException {
    CountDownLatch entered = new CountDownLatch(1);
    CompletableFuture<Throwable> thrown =
        submitCallback(
            () -> {
              entered.countDown();
              new CountDownLatch(1).await();
            });
    entered.await();

    ((ThreadedClient) client).close(Duration.ZERO);

    assertThat(thrown.join()).isInstanceOf(InterruptedException.class);
    assertThat(writer.waitForTermination().join()).isInstanceOf(ClosedException.class);
  }

  /** Runs {@code action} in the callback of a new append, and returns what it throws, or null. */
  private Throwable runInCallback(Executable action) {
    return submitCallback(action).join();
  }

  private CompletableFuture<Throwable> submitCallback(Executable action) {
    CompletableFuture<Throwable> thrown = new CompletableFuture<>();
    writer.appendRecord(
        PAYLOAD, 0, 1, (sequence, failure) -> thrown.complete(catchThrowable(action::execute)));
    return thrown;
  }
}
