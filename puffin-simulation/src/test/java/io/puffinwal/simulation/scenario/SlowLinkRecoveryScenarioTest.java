package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;

/** R29: a recovery compares a record that needs 9 s on the writer's link. */
class SlowLinkRecoveryScenarioTest extends DirectClientScenario {
  private static final int RECORD_BYTES = 2 << 20;

  /** Simulated time for each record. */
  private static final int RECOVERY_TIMEOUT_MILLIS = 40_000;

  @RepeatedTest(3)
  void pageMayTakeLongerThanTheOperationTimeout() {
    checkRecovery(1, Duration.ofSeconds(5));
  }

  @RepeatedTest(3)
  void concurrentRecoveriesShareTheLink() {
    checkRecovery(4, Duration.ofSeconds(10));
  }

  @RepeatedTest(3)
  void unansweredReadIsRepeatedBeforeTheOperationTimeout() {
    startCluster(1);
    SimulatedProcess process = startClient().getProcess();
    LogWriter writer = appendToLogs(connectClient(process), 1, 1).getFirst();
    Runnable allowResponses = dropMessages(delivery -> delivery.receiver() == process);
    CompletableFuture<Long> append = writer.appendRecord(new byte[1]);
    runMillis(100);
    Runnable allowReads = dropMessages(matchType(MessageType.READ));
    network.resetConnections(end -> end.getProcess() == process);
    allowResponses.run();
    runMillis(2_000);
    assertThat(append).isNotDone();

    allowReads.run();
    runMillis(3_000);

    assertThat(append).isCompletedWithValue(1L);
  }

  /** The page needs 67 s. */
  @RepeatedTest(3)
  void pageMayTakeLongerThanTheReadTimeout() {
    checkRecovery(1, Duration.ofSeconds(10), 8);
  }

  private void checkRecovery(int logCount, Duration operationTimeout) {
    checkRecovery(logCount, operationTimeout, 1);
  }

  private void checkRecovery(int logCount, Duration operationTimeout, int rateDivisor) {
    startCluster(createLargeSettings(1));
    SimulatedProcess process = startClient().getProcess();
    var downlink = new SlowDownlink(process, network.createEndpoint(process));
    PuffinClient client =
        connectClient(process, downlink, builder -> builder.setOperationTimeout(operationTimeout));
    // Large first records open the bulk connections, whose handshakes need responses.
    List<LogWriter> writers = appendToLogs(client, logCount, RECORD_BYTES);
    Runnable allowResponses = dropMessages(delivery -> delivery.receiver() == process);
    List<CompletableFuture<Long>> appends =
        writers.stream().map(writer -> writer.appendRecord(new byte[RECORD_BYTES])).toList();
    runMillis(1_000);
    downlink.divideRate(rateDivisor);
    network.resetConnections(end -> end.getProcess() == process);
    allowResponses.run();

    scheduler.runUntil(
        () -> appends.stream().allMatch(CompletableFuture::isDone),
        Duration.ofMillis((long) rateDivisor * logCount * RECOVERY_TIMEOUT_MILLIS));

    assertThat(appends).allSatisfy(append -> assertThat(append).isCompletedWithValue(1L));
    assertThat(downlink.getTransferredBytes() / RECORD_BYTES).as("pages").isEqualTo(logCount);
  }
}
