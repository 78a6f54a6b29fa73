package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/**
 * A log exceeds its limit in zones B and C, and a tail follows it. The writer and zone A do not see
 * {@link AppendResponse#isFull}, so the writer makes progress through the relays.
 */
@Tag("slow")
class RelayLimitScenarioTest extends Scenario {
  private static final int RECORD_BYTES = 1 << 20;
  private static final int RECORDS_PER_WINDOW = Limits.MAX_TAIL_BYTES / RECORD_BYTES;

  private SimulatedWriter writer;
  private RecordStream tail;
  private AppendHistory lastAppend;

  @BeforeEach
  void startLimitedLog() {
    startCluster(createLargeSettings(1));
    runMillis(500);
    writer = openWriter();
    commitRecords(writer, 2);
    RetentionLimits limits = new RetentionLimits(Map.of("", 1L), 0);
    getVoter(ZONE_B).setRetentionLimits(limits);
    getVoter(ZONE_C).setRetentionLimits(limits);
    tail = startClient().tailRecords(log, 0);
    runMillis(5000);
    hideFullFlags();
  }

  @AfterEach
  void removeLimits() {
    cluster.setRetentionLimits(RetentionLimits.NONE);
  }

  @RepeatedTest(2)
  void relaysStopAfterOneMaximumWindowUntilTheWriterTimeout() {
    appendUntilBlocked();

    assertThat(writer.getCommittedEndSequence()).isEqualTo(2 + RECORDS_PER_WINDOW);
    assertThat(storesRecord(getVoter(ZONE_B), lastAppend)).isFalse();
    assertThat(replayLog()).isEqualTo(2 + RECORDS_PER_WINDOW);
    assertThat(tail.getNextSequence()).isEqualTo(2 + RECORDS_PER_WINDOW);

    // The writer has been blocked for 3 s, and the timeout is 5 s.
    runMillis(1500);
    assertThat(storesRecord(getVoter(ZONE_B), lastAppend)).isFalse();
    assertThat(storesRecord(getVoter(ZONE_C), lastAppend)).isFalse();
    runMillis(4500);
    assertThat(tail.getNextSequence()).isEqualTo(lastAppend.getSequence() + 1);
  }

  @RepeatedTest(2)
  void writerContinuesAfterATruncation() {
    appendUntilBlocked();
    waitForValue(writer.truncateLog(writer.getCommittedEndSequence() - 1));

    waitUntil(lastAppend::isAcknowledged);
  }

  @RepeatedTest(2)
  void tailReceivesTheLastRecordOfAStoppedWriter() {
    appendUntilBlocked();
    killClient(writer.getClient());

    waitUntil(() -> tail.getNextSequence() == lastAppend.getSequence() + 1);
  }

  private void appendUntilBlocked() {
    appendRecords(RECORDS_PER_WINDOW + 1);
  }

  private void appendRecords(int attemptCount) {
    for (int round = 0; round < attemptCount; round++) {
      if (writer.getPendingCount() == 0) {
        lastAppend = writer.appendRecord(RECORD_BYTES);
      }
      runMillis(3000);
    }
  }

  private void hideFullFlags() {
    dropMessages(
        delivery -> {
          if (delivery.message() instanceof AppendResponse response && response.isFull()) {
            AppendResponse replacement =
                new AppendResponse(
                    response.result(),
                    response.memberId(),
                    response.generation(),
                    response.promisedEpoch(),
                    response.acknowledged(),
                    response.hasSubscribers());
            scheduler.schedule(0, delivery.captureReplay(replacement));
            return true;
          }
          return false;
        });
  }
}
