package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendLatencyBucket;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.RepeatedTest;

/** MONITOR-3: the histogram counts each committed append once, with the time since its call. */
class AppendLatencyScenarioTest extends DirectClientScenario {
  private static final int LOG_COUNT = 5;
  private static final int OUTAGE_MILLIS = 3_000;

  private SimulatedProcess process;
  private PuffinClient client;
  private List<LogWriter> writers;

  @RepeatedTest(2)
  void includesTheWaitOfAppendsThatARecoverySendsAgain() {
    startWriters();
    Runnable endOutage = dropMessages(delivery -> delivery.sender() == process);
    List<CompletableFuture<Long>> appends = appendToAllLogs();
    runMillis(OUTAGE_MILLIS);
    resetConnections();
    endOutage.run();

    checkHistogram(appends);
  }

  @RepeatedTest(2)
  void includesTheWaitOfAppendsThatStartInTheBacklog() {
    startWriters();
    Runnable endOutage = dropMessages(delivery -> delivery.sender() == process);
    resetConnections();
    runMillis(500);
    List<CompletableFuture<Long>> appends = appendToAllLogs();
    runMillis(OUTAGE_MILLIS);
    resetConnections();
    endOutage.run();

    checkHistogram(appends);
  }

  @RepeatedTest(2)
  void countsAppendsThatARecoveryCommitsByComparison() {
    startWriters();
    Runnable endOutage = dropMessages(delivery -> delivery.receiver() == process);
    List<CompletableFuture<Long>> appends = appendToAllLogs();
    runMillis(OUTAGE_MILLIS);
    resetConnections();
    endOutage.run();

    checkHistogram(appends);
  }

  @RepeatedTest(2)
  void countsOnlyTheCommittedAppendsOfFramesWithARefusal() {
    startWriters();
    waitForResult(connectClient().openWriter("ledger/0"));

    List<CompletableFuture<Long>> appends = appendToAllLogs();
    waitUntil(() -> appends.stream().allMatch(CompletableFuture::isDone));

    assertThat(appends.getFirst()).isCompletedExceptionally();
    assertThat(countAppends(bucket -> true)).isEqualTo(2 * LOG_COUNT - 1);
  }

  private void startWriters() {
    startCluster(1);
    process = startClient().getProcess();
    client = connectClient(process);
    writers = appendToLogs(client, LOG_COUNT, 100);
    runMillis(200);
  }

  private List<CompletableFuture<Long>> appendToAllLogs() {
    return writers.stream().map(writer -> writer.appendRecord(new byte[100])).toList();
  }

  private void resetConnections() {
    network.resetConnections(end -> end.getProcess() == process);
  }

  /** The appends that follow {@code delayedAppends} must not inherit their latency. */
  private void checkHistogram(List<CompletableFuture<Long>> delayedAppends) {
    delayedAppends.forEach(this::waitForResult);
    appendToAllLogs().forEach(this::waitForResult);

    assertThat(countAppends(bucket -> bucket.maxLatencyMicros() >= OUTAGE_MILLIS * 1000L))
        .isEqualTo(LOG_COUNT);
    assertThat(countAppends(bucket -> true)).isEqualTo(3 * LOG_COUNT);
  }

  private long countAppends(Predicate<AppendLatencyBucket> condition) {
    return client.getAppendLatencyBuckets().stream()
        .filter(condition)
        .mapToLong(AppendLatencyBucket::appendCount)
        .sum();
  }
}
