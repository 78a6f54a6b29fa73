package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The API's contract on real threads and sockets. The simulator tests the protocol. */
@Timeout(120)
final class PuffinClientTest {
  private static final byte[] PAYLOAD = {1, 2, 3};

  /** Three nodes answer an append and two probes. */
  private static final int RESPONSE_COUNT_AFTER_TWO_PROBES = 9;

  private StubCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new StubCluster();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void completesConcurrentAppendsInSequenceOrder() {
    try (PuffinClient client =
        cluster.createBuilder().setIoThreadCount(2).setMaxPendingAppendsPerLog(100).build()) {
      LogWriter writer = client.openWriter("log").join();
      List<Long> completed = new ArrayList<>();
      AppendCallback callback =
          (sequence, failure) -> completed.add(failure == null ? sequence : -1);
      List<Long> accepted =
          IntStream.range(0, 20_000)
              .parallel()
              .mapToObj(index -> appendWhenPossible(writer, callback))
              .sorted()
              .toList();
      writer.waitForCommit().join();

      assertThat(accepted).isEqualTo(LongStream.range(0, 20_000).boxed().toList());
      assertThat(completed).isEqualTo(accepted);
      assertThat(client.getMetrics().committedPayloadBytes()).isEqualTo(20_000L * PAYLOAD.length);
      assertThat(client.getMetrics().pendingBytes()).isZero();
    }
  }

  @Test
  void distributesWritersOverTheConfiguredIoThreads() {
    try (PuffinClient client = cluster.createBuilder().setIoThreadCount(3).build()) {
      List<LogWriter> writers =
          IntStream.range(0, 3).mapToObj(index -> client.openWriter("log" + index).join()).toList();

      assertThat(writers.stream().map(PuffinClientTest::getCallbackThread)).doesNotHaveDuplicates();
    }
  }

  @Test
  void usesOneIoThreadForFewWritersByDefault() {
    try (PuffinClient client = cluster.createBuilder().build()) {
      List<LogWriter> writers =
          IntStream.range(0, 8).mapToObj(index -> client.openWriter("log" + index).join()).toList();

      assertThat(writers.stream().map(PuffinClientTest::getCallbackThread).distinct()).hasSize(1);
    }
  }

  private static Thread getCallbackThread(LogWriter writer) {
    CompletableFuture<Thread> thread = new CompletableFuture<>();
    writer.appendRecord(
        PAYLOAD, 0, PAYLOAD.length, (sequence, failure) -> thread.complete(Thread.currentThread()));
    return thread.join();
  }

  @Test
  void refusesAppendsAtTheQueueLimitAndResumesAfterLostResponses() {
    try (PuffinClient client = cluster.createBuilder().setMaxPendingAppendsPerLog(2).build()) {
      LogWriter writer = client.openWriter("log").join();
      cluster.setResponseFilter(response -> null);
      List<CompletableFuture<Long>> appends =
          List.of(writer.appendRecord(PAYLOAD), writer.appendRecord(PAYLOAD));

      assertThatThrownBy(() -> writer.appendRecord(PAYLOAD).join())
          .isInstanceOf(QueueFullException.class)
          .hasMessageContaining("maxPendingAppendsPerLog=2");
      CompletableFuture<Void> capacity = writer.waitForCapacity(PAYLOAD.length);
      assertThat(capacity).isNotDone();
      cluster.setResponseFilter(response -> response);
      capacity.join();
      assertThat(writer.appendRecord(PAYLOAD).join()).isEqualTo(2);
      assertThat(appends).map(CompletableFuture::join).containsExactly(0L, 1L);
    }
  }

  @Test
  void sharesTheMemoryLimitAmongLogs() {
    try (PuffinClient client = cluster.createBuilder().setMaxPendingBytes(4 << 20).build()) {
      LogWriter first = client.openWriter("first").join();
      LogWriter second = client.openWriter("second").join();
      byte[] payload = new byte[LogWriter.MAX_PAYLOAD_BYTES];
      cluster.setResponseFilter(response -> null);
      CompletableFuture<Long> append = first.appendRecord(payload);

      assertThatThrownBy(() -> second.appendRecord(payload).join())
          .isInstanceOf(QueueFullException.class)
          .hasMessageContaining("maxPendingBytes");
      CompletableFuture<Void> capacity = second.waitForCapacity(payload.length);
      cluster.setResponseFilter(response -> response);
      capacity.join();
      assertThat(append.join()).isZero();
      assertThat(second.appendRecord(payload).join()).isZero();
    }
  }

  @Test
  void logWithBacklogLeavesMemoryForOtherLogs() {
    try (PuffinClient client = cluster.createBuilder().setMaxPendingBytes(4 << 20).build()) {
      LogWriter hot = client.openWriter("hot").join();
      LogWriter cold = client.openWriter("cold").join();
      byte[] payload = new byte[16 << 10];
      cluster.setResponseFilter(response -> null);
      assertThatThrownBy(
              () -> {
                for (int count = 0; count < 256; count++) {
                  hot.appendRecord(payload, 0, payload.length, (sequence, failure) -> {});
                }
              })
          .isInstanceOf(QueueFullException.class);

      CompletableFuture<Void> hotCapacity = hot.waitForCapacity(payload.length);
      CompletableFuture<Long> coldAppend = cold.appendRecord(payload);

      assertThat(hotCapacity).isNotDone();
      cluster.setResponseFilter(response -> response);
      hotCapacity.join();
      assertThat(coldAppend.join()).isZero();
    }
  }

  @Test
  void reportsSentAndUnsentAppendsAsUnknownOnClose() throws InterruptedException {
    PuffinClient client = cluster.createBuilder().setMaxInFlightAppendsPerLog(1).build();
    LogWriter writer = client.openWriter("log", 7).join();
    CountDownLatch received = dropResponses();
    CompletableFuture<Long> sent = writer.appendRecord(PAYLOAD);
    CompletableFuture<Long> unsent = writer.appendRecord(PAYLOAD);
    received.await();

    client.close();

    assertThatThrownBy(sent::join)
        .cause()
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("log=log epoch=7 sequence=0");
    assertThatThrownBy(unsent::join)
        .cause()
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("log=log epoch=7 sequence=1");
    assertThatThrownBy(writer.waitForCommit()::join)
        .hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(writer.appendRecord(PAYLOAD)::join)
        .hasCauseInstanceOf(AppendRejectedException.class);
    assertThatThrownBy(client.openWriter("log")::join).hasCauseInstanceOf(ClosedException.class);
    assertThat(writer.waitForTermination().join()).isInstanceOf(ClosedException.class);
  }

  @Test
  void reportsFullStorageAndResumesByItself() throws InterruptedException {
    try (PuffinClient client = cluster.createBuilder().build()) {
      LogWriter writer = client.openWriter("log").join();
      cluster.setResponseFilter(
          response -> new AppendResponse(Result.FULL, 1, 1, 1, Position.ZERO, false));
      CompletableFuture<Long> append = writer.appendRecord(PAYLOAD);
      while (writer.waitForCapacity(0).isDone()) {
        Thread.sleep(1);
      }

      assertThatThrownBy(() -> writer.appendRecord(PAYLOAD).join())
          .isInstanceOf(StorageFullException.class);
      assertThat(writer.isStorageFull()).isTrue();
      cluster.setResponseFilter(response -> response);
      writer.waitForCapacity(0).join();
      assertThat(append.join()).isZero();
      assertThat(writer.appendRecord(PAYLOAD).join()).isEqualTo(1);
    }
  }

  @Test
  void doesNotCountAcknowledgementsFromAnUnknownGeneration() throws InterruptedException {
    try (PuffinClient client = cluster.createBuilder().build()) {
      LogWriter writer = client.openWriter("log").join();
      CountDownLatch responses = new CountDownLatch(RESPONSE_COUNT_AFTER_TWO_PROBES);
      cluster.setResponseFilter(
          response -> {
            responses.countDown();
            return new AppendResponse(Result.OK, 1, Long.MAX_VALUE, 1, new Position(1, 1), false);
          });
      CompletableFuture<Long> append = writer.appendRecord(PAYLOAD);
      responses.await();

      assertThat(append).isNotDone();
    }
  }

  @Test
  void resendsStalledRecordsOnlyAfterAGap() throws InterruptedException {
    try (PuffinClient client = cluster.createBuilder().build()) {
      LogWriter writer = client.openWriter("log").join();
      CountDownLatch droppedResponses = new CountDownLatch(RESPONSE_COUNT_AFTER_TWO_PROBES);
      cluster.setResponseFilter(
          response -> {
            droppedResponses.countDown();
            return null;
          });
      CompletableFuture<Long> append = writer.appendRecord(PAYLOAD);
      droppedResponses.await();
      assertThat(client.getMetrics().retransmissionCount()).isZero();

      cluster.setResponseFilter(
          response ->
              client.getMetrics().retransmissionCount() == 0
                  ? new AppendResponse(Result.GAP, 1, 1, 1, Position.ZERO, false)
                  : response);

      assertThat(append.join()).isZero();
      assertThat(client.getMetrics().retransmissionCount()).isPositive();
    }
  }

  @Test
  void failsWithoutWaitingForTheTimeoutWhenPermissionIsDenied() {
    try (PuffinClient client =
        cluster.createBuilder().setOperationTimeout(Duration.ofDays(1)).build()) {
      LogWriter writer = client.openWriter("log").join();
      cluster.setResponseFilter(
          response -> new Failure(Failure.Code.PERMISSION_DENIED, "no write right"));

      assertThatThrownBy(client.openWriter("other")::join)
          .cause()
          .isInstanceOf(RequestRefusedException.class)
          .hasMessageContaining("no write right");
      assertThatThrownBy(writer.appendRecord(PAYLOAD)::join)
          .hasCauseInstanceOf(OutcomeUnknownException.class);
      assertThat(writer.waitForTermination().join()).isInstanceOf(RequestRefusedException.class);
    }
  }

  @Test
  void namesTheOperationAndTheLogInATimeout() {
    cluster.setResponseFilter(response -> null);
    try (PuffinClient client =
        cluster.createBuilder().setOperationTimeout(Duration.ofMillis(200)).build()) {
      assertThatThrownBy(client.openWriter("log")::join)
          .cause()
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("openWriter timed out: log=log timeout=200ms");
    }
  }

  @Test
  void survivesACallbackThatThrows() {
    try (PuffinClient client = cluster.createBuilder().build()) {
      LogWriter writer = client.openWriter("log").join();
      writer.appendRecord(
          PAYLOAD,
          0,
          1,
          (sequence, failure) -> {
            throw new IllegalStateException("expected by the test");
          });

      assertThat(writer.appendRecord(PAYLOAD).join()).isEqualTo(1);
    }
  }

  @Test
  void failsPendingAppendsWhenTheEventLoopStops() {
    try (PuffinClient client = cluster.createBuilder().build()) {
      LogWriter writer = client.openWriter("log").join();
      cluster.setResponseFilter(
          response -> new AppendResponse(Result.OK, 1, 1, 1, new Position(1, 1000), false));

      assertThatThrownBy(writer.appendRecord(PAYLOAD)::join)
          .cause()
          .isInstanceOf(OutcomeUnknownException.class)
          .hasMessageContaining("internal error");
    }
  }

  @Test
  void rejectsInvalidArgumentsWithoutUsingASequence() {
    assertThatThrownBy(() -> PuffinClient.createBuilder("host:7400,host"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("host");
    assertThatThrownBy(() -> cluster.createBuilder().setIoThreadCount(0))
        .hasMessage("ioThreadCount must be at least 1: value=0");
    try (PuffinClient client = cluster.createBuilder().build()) {
      LogWriter writer = client.openWriter("log").join();

      assertThatThrownBy(() -> client.openWriter("").join())
          .isInstanceOf(IllegalArgumentException.class);
      assertThatThrownBy(() -> client.openWriter("log", 0).join()).hasMessageContaining("value=0");
      assertThatThrownBy(() -> client.openReader("log").replayRecords(2, 1))
          .hasMessageContaining("startSequenceInclusive=2");
      assertThatThrownBy(() -> writer.truncateLog(1).join())
          .hasMessageContaining("committedEndSequence=0");
      assertThatThrownBy(
              () -> writer.appendRecord(new byte[LogWriter.MAX_PAYLOAD_BYTES + 1]).join())
          .hasMessageContaining("limit=2097152");
      assertThat(writer.appendRecord(new byte[0]).join()).isZero();
    }
  }

  private CountDownLatch dropResponses() {
    CountDownLatch received = new CountDownLatch(1);
    cluster.setResponseFilter(
        response -> {
          received.countDown();
          return null;
        });
    return received;
  }

  private static long appendWhenPossible(LogWriter writer, AppendCallback callback) {
    while (true) {
      try {
        return writer.appendRecord(PAYLOAD, 0, PAYLOAD.length, callback);
      } catch (QueueFullException e) {
        writer.waitForCapacity(PAYLOAD.length).join();
      }
    }
  }
}
