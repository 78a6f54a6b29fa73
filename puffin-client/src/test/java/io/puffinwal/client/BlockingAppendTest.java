package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class BlockingAppendTest {
  private static final byte[] PAYLOAD = {1};
  private static final Duration NO_TIMEOUT = ChronoUnit.FOREVER.getDuration();
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(1);

  @AutoClose private final StubCluster cluster = new StubCluster();

  @AutoClose
  private final PuffinClient client =
      cluster.createBuilder().setMaxPendingAppendsPerLog(1).setMaxPendingBytes(4 << 20).build();

  private final LogWriter writer = client.openWriter("log").join();

  BlockingAppendTest() throws IOException {}

  /** A thread that is blocked in an append when the constructor returns. */
  private final class BlockedCaller {
    final CompletableFuture<Object> result = new CompletableFuture<>();
    final Thread thread;
    volatile boolean isInterrupted;

    BlockedCaller() {
      this(writer, PAYLOAD);
    }

    BlockedCaller(LogWriter target, byte[] payload) {
      thread = new Thread(() -> appendRecord(target, payload));
      thread.start();
      while (thread.getState() != Thread.State.TIMED_WAITING) {
        assertThat(result).isNotDone();
      }
    }

    private void appendRecord(LogWriter target, byte[] payload) {
      try {
        result.complete(target.appendRecordBlocking(payload, NO_TIMEOUT));
      } catch (PuffinException e) {
        isInterrupted = Thread.currentThread().isInterrupted();
        result.complete(e);
      }
    }
  }

  @Test
  void batchWaitsAndTimesOutAsAUnit() {
    List<byte[]> batch = List.of(PAYLOAD, PAYLOAD, PAYLOAD);
    assertThat(writer.appendBatchBlocking(batch, NO_TIMEOUT)).isZero();
    cluster.setResponseFilter(response -> null);

    assertThatThrownBy(() -> writer.appendBatchBlocking(batch, SHORT_TIMEOUT))
        .isInstanceOfSatisfying(
            AppendPendingException.class,
            pending -> assertThat(pending.getSequence()).isEqualTo(3));
    assertThatThrownBy(() -> writer.appendBatchBlocking(batch, SHORT_TIMEOUT))
        .isInstanceOf(AppendNotAcceptedException.class);
    cluster.setResponseFilter(response -> response);

    assertThat(writer.appendBatchBlocking(batch, NO_TIMEOUT)).isEqualTo(6);
  }

  @Test
  void acceptsBlockedCallersInFifoOrder() {
    cluster.setResponseFilter(response -> null);
    List<BlockedCaller> callers =
        IntStream.range(0, 50).mapToObj(index -> new BlockedCaller()).toList();
    cluster.setResponseFilter(response -> response);

    assertThat(callers)
        .map(caller -> caller.result.join())
        .isEqualTo(LongStream.range(0, 50).boxed().toList());
  }

  @Test
  void smallRecordDoesNotOvertakeAnotherLogsCallerThatWaitsForMemory() {
    LogWriter secondWriter = client.openWriter("second").join();
    LogWriter thirdWriter = client.openWriter("third").join();
    LogWriter fourthWriter = client.openWriter("fourth").join();
    byte[] largePayload = new byte[1800 << 10];
    cluster.setResponseFilter(response -> null);
    List<BlockedCaller> callers =
        List.of(
            new BlockedCaller(writer, largePayload),
            new BlockedCaller(secondWriter, largePayload),
            new BlockedCaller(thirdWriter, largePayload));

    assertThatThrownBy(() -> fourthWriter.appendRecordBlocking(PAYLOAD, SHORT_TIMEOUT))
        .isInstanceOf(AppendNotAcceptedException.class);
    cluster.setResponseFilter(response -> response);
    assertThat(callers).map(caller -> caller.result.join()).containsOnly(0L);
  }

  @Test
  void smallRecordOvertakesACallerWhoseMemoryStalledLogsHold() throws InterruptedException {
    LogWriter smallWriter = client.openWriter("small").join();
    LogWriter largeWriter = client.openWriter("large").join();
    fillMemory();
    BlockedCaller largeCaller = new BlockedCaller(largeWriter, new byte[1800 << 10]);

    BlockedCaller smallCaller = new BlockedCaller(smallWriter, PAYLOAD);
    while (smallWriter.getMetrics().pendingAppendCount() == 0) {
      Thread.sleep(1);
    }
    cluster.setResponseFilter(response -> response);
    assertThat(List.of(smallCaller, largeCaller))
        .map(caller -> caller.result.join())
        .containsOnly(0L);
  }

  @Test
  void closingAWriterEndsItsCallsThatWaitForMemory() {
    List<LogWriter> writers =
        List.of(client.openWriter("first").join(), client.openWriter("last").join());
    fillMemory();
    List<BlockedCaller> callers =
        writers.stream().map(target -> new BlockedCaller(target, new byte[1800 << 10])).toList();

    for (int index : new int[] {1, 0}) {
      writers.get(index).close();
      assertThat(callers.get(index).result)
          .succeedsWithin(Duration.ofMinutes(1))
          .isInstanceOf(AppendRejectedException.class);
    }
  }

  @Test
  void countsOnlyTheRefusalsThatCallersReceive() {
    cluster.setResponseFilter(response -> null);
    List<BlockedCaller> callers = List.of(new BlockedCaller(), new BlockedCaller());
    for (int count = 0; count < 3; count++) {
      assertThatThrownBy(() -> writer.appendRecordBlocking(PAYLOAD, SHORT_TIMEOUT))
          .isInstanceOf(AppendNotAcceptedException.class);
    }
    cluster.setResponseFilter(response -> response);
    callers.forEach(caller -> caller.result.join());

    assertThat(client.getMetrics().backpressureCount()).isEqualTo(3);
  }

  /** Stops all commits, and leaves 496 KiB of the client's memory free. */
  private void fillMemory() {
    List<LogWriter> writers = List.of(writer, client.openWriter("stalled").join());
    cluster.setResponseFilter(response -> null);
    writers.forEach(target -> assertThat(target.appendRecord(new byte[1800 << 10])).isNotDone());
  }

  @Test
  void timeoutReportsWhetherTheRecordWasAccepted() {
    cluster.setResponseFilter(response -> null);
    var pending =
        (AppendPendingException)
            catchThrowable(() -> writer.appendRecordBlocking(PAYLOAD, SHORT_TIMEOUT));
    assertThatThrownBy(() -> writer.appendRecordBlocking(PAYLOAD, SHORT_TIMEOUT))
        .isInstanceOf(AppendNotAcceptedException.class);
    cluster.setResponseFilter(response -> response);

    assertThat(pending.getLogName()).isEqualTo("log");
    assertThat(pending.getEpoch()).isEqualTo(writer.getEpoch());
    assertThat(pending.getOutcome().join()).isEqualTo(pending.getSequence()).isZero();
    assertThat(writer.appendRecordBlocking(PAYLOAD, NO_TIMEOUT)).isOne();
  }

  @Test
  void interruptReportsWhetherTheRecordWasAccepted() {
    cluster.setResponseFilter(response -> null);
    List<BlockedCaller> callers =
        List.of(new BlockedCaller(), new BlockedCaller(), new BlockedCaller());
    BlockedCaller lastCaller = new BlockedCaller();
    callers.forEach(caller -> caller.thread.interrupt());

    assertThat(callers)
        .map(caller -> caller.result.join())
        .hasExactlyElementsOfTypes(
            AppendPendingException.class,
            AppendNotAcceptedException.class,
            AppendNotAcceptedException.class);
    assertThat(callers).allMatch(caller -> caller.isInterrupted);
    cluster.setResponseFilter(response -> response);
    assertThat(lastCaller.result.join()).isEqualTo(1L);
  }

  @Test
  void closingTheClientEndsEveryBlockedCall() {
    cluster.setResponseFilter(response -> null);
    List<BlockedCaller> callers =
        List.of(new BlockedCaller(), new BlockedCaller(), new BlockedCaller());
    client.close();

    assertThat(callers.get(0).result.join())
        .isInstanceOfAny(OutcomeUnknownException.class, AppendRejectedException.class);
    assertThat(callers.subList(1, 3))
        .map(caller -> caller.result.join())
        .hasOnlyElementsOfType(AppendRejectedException.class);
  }

  @Test
  void throwsOnAnIoThreadWithoutAcceptingTheRecord() {
    List<Throwable> failures = new ArrayList<>();
    writer.appendRecord(
        PAYLOAD,
        0,
        1,
        (sequence, failure) -> {
          failures.add(catchThrowable(() -> writer.appendRecordBlocking(PAYLOAD, NO_TIMEOUT)));
          try (RecordIterator records = writer.iterateRecords(0)) {
            failures.add(catchThrowable(records::hasNext));
          }
        });
    writer.waitForCommit().join();

    assertThat(failures).hasSize(2).hasOnlyElementsOfType(IllegalStateException.class);
    assertThat(writer.appendRecordBlocking(PAYLOAD, NO_TIMEOUT)).isOne();
  }

  @Test
  void reportsEveryAcceptedSequenceOnceToThousandsOfVirtualThreads() throws Exception {
    // The module is compiled for Java 17.
    var executor =
        (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    List<CompletableFuture<Long>> results =
        IntStream.range(0, 4000)
            .mapToObj(index -> index % 4 == 0 ? NO_TIMEOUT : Duration.ofNanos(50_000L * index))
            .map(timeout -> CompletableFuture.supplyAsync(() -> tryAppend(timeout), executor))
            .toList();
    List<Long> sequences =
        results.stream()
            .map(CompletableFuture::join)
            .filter(sequence -> sequence >= 0)
            .sorted()
            .toList();

    long endSequence = writer.appendRecordBlocking(PAYLOAD, NO_TIMEOUT);
    assertThat(sequences)
        .hasSizeGreaterThanOrEqualTo(1000)
        .isEqualTo(LongStream.range(0, endSequence).boxed().toList());
  }

  /** Returns -1 if the record was not accepted. */
  private long tryAppend(Duration timeout) {
    try {
      return writer.appendRecordBlocking(PAYLOAD, timeout);
    } catch (AppendPendingException e) {
      return e.getOutcome().join();
    } catch (AppendNotAcceptedException e) {
      return -1;
    }
  }
}
