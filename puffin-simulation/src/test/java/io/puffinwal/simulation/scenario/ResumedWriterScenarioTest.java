package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** A process resumes after a pause, and appends a full window to each of its logs. */
class ResumedWriterScenarioTest extends DirectClientScenario {
  private static final int LOG_COUNT = 50;
  private static final int APPENDS_PER_LOG = 64;
  private static final byte[] PAYLOAD = new byte[1024];

  private final List<Optional<PuffinException>> failures = new ArrayList<>();
  private SimulatedProcess process;
  private List<LogWriter> writers;

  @BeforeEach
  void openLogsAndPause() {
    startCluster(createLargeSettings(1));
    process = cluster.startClient(ZONE_A, _ -> {}).getProcess();
    writers = appendToLogs(connectClient(process), LOG_COUNT, PAYLOAD.length);
    process.pause();
    runMillis(2000);
  }

  @RepeatedTest(3)
  void fencedLogsSendOneRecordEach() {
    appendToLogs(connectClient(), LOG_COUNT, PAYLOAD.length);
    AtomicInteger sentRecordCount = new AtomicInteger();
    dropMessages(
        delivery -> {
          if (matchReceiverZones(ZONE_B).test(delivery)
              && delivery.message() instanceof AppendFrame frame) {
            for (int entry = 0; entry < frame.getEntryCount(); entry++) {
              sentRecordCount.addAndGet(frame.getRecordCount(entry));
            }
          }
          return false;
        });

    resumeAndAwaitOutcomes();

    assertThat(failures).allMatch(Optional::isPresent);
    assertThat(sentRecordCount.get()).isBetween(1, LOG_COUNT);
  }

  @RepeatedTest(3)
  void ownedLogsCommitAllRecordsWithoutWaitingForATimeout() {
    assertThat(measureDuration(this::resumeAndAwaitOutcomes)).isLessThan(Duration.ofMillis(200));

    assertThat(failures).allMatch(Optional::isEmpty);
  }

  private void resumeAndAwaitOutcomes() {
    for (LogWriter writer : writers) {
      for (int count = 0; count < APPENDS_PER_LOG; count++) {
        writer.appendRecord(
            PAYLOAD, 0, PAYLOAD.length, (_, failure) -> failures.add(Optional.ofNullable(failure)));
      }
    }
    process.resume();
    waitUntil(() -> failures.size() == LOG_COUNT * APPENDS_PER_LOG);
  }
}
