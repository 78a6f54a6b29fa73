package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.Polling;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Appends to logs that keep their owner, so that no append may fail. */
final class SteadyLoad implements AutoCloseable {
  private static final int LOG_COUNT = 48;
  private static final int BURST_RECORD_COUNT = 4;
  private static final int BURST_INTERVAL_MS = 50;

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<LogWriter> writers;
  private final List<Future<Long>> recordCounts;
  private volatile boolean stopping;

  SteadyLoad(PuffinClient client) throws InterruptedException, ExecutionException {
    writers =
        IntStream.range(0, LOG_COUNT)
            .mapToObj(index -> client.openWriter("steady-" + index).join())
            .toList();
    recordCounts =
        writers.stream().map(writer -> executor.submit(() -> appendUntilStopped(writer))).toList();
    waitForProgress();
  }

  /** Waits until every log has committed a burst that was sent after this call. */
  void waitForProgress() throws InterruptedException, ExecutionException {
    List<Long> ends = writers.stream().map(LogWriter::getCommittedEndSequence).toList();
    for (int index = 0; index < LOG_COUNT; index++) {
      LogWriter writer = writers.get(index);
      Future<Long> task = recordCounts.get(index);
      long expectedEnd = ends.get(index) + 2 * BURST_RECORD_COUNT;
      Polling.waitUntil(
          () -> task.isDone() || writer.getCommittedEndSequence() >= expectedEnd,
          ClusterFixture.OPERATION_TIMEOUT);
      if (task.isDone()) {
        task.get();
      }
      assertThat(writer.getCommittedEndSequence())
          .as("committed end of log=%s", writer.getName())
          .isGreaterThanOrEqualTo(expectedEnd);
    }
  }

  /** Stops, and asserts that every append committed and that {@code reader} reads them all. */
  void stopAndVerify(PuffinClient reader) throws InterruptedException, ExecutionException {
    waitForProgress();
    stopping = true;
    for (int index = 0; index < LOG_COUNT; index++) {
      LogWriter writer = writers.get(index);
      ClusterFixture.assertLogEquals(
          reader, writer.getName(), writer.getEpoch(), recordCounts.get(index).get());
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private long appendUntilStopped(LogWriter writer)
      throws InterruptedException, ExecutionException {
    long nextSequence = 0;
    while (!stopping) {
      for (Future<Long> append :
          ClusterFixture.appendRecords(writer, nextSequence, nextSequence + BURST_RECORD_COUNT)) {
        assertThat(append.get()).isEqualTo(nextSequence++);
      }
      Thread.sleep(BURST_INTERVAL_MS);
    }
    return nextSequence;
  }
}
