package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.cluster.Installations;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A log exceeds its limit in zones B and C, and a tail follows it. Like release 0.3.0, the writer
 * and zone A do not see {@link AppendResponse#isFull}.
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
    cluster =
        new SimulatedCluster(
            scheduler,
            createLargeSettings(1),
            NodeOverrides.NONE,
            new Installations(new RandomSource(0), 1, Duration.ZERO));
    network = cluster.getNetwork();
    log = cluster.getOracle().getLog("ledger");
    waitUntil(cluster::hasAllVoters);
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
  void relaysStopAfterOneMaximumWindow() {
    appendUntilBlocked();

    assertThat(writer.getCommittedEndSequence()).isEqualTo(2 + RECORDS_PER_WINDOW);
    assertThat(storesRecord(getVoter(ZONE_B), lastAppend)).isFalse();
    assertThat(replayLog()).isEqualTo(2 + RECORDS_PER_WINDOW);
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "R7: a full node does not count the records that another full node has stored",
      withExceptions = AssertionError.class)
  void relaysStopAfterOneMaximumWindowIfOneIsLost() {
    Runnable allowRelays =
        dropMessages(matchType(MessageType.RELAY).and(matchReceiverZones(ZONE_B)));
    appendRecords(1);
    allowRelays.run();

    appendUntilBlocked();

    assertThat(writer.getCommittedEndSequence()).isEqualTo(2 + RECORDS_PER_WINDOW);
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
    appendRecords(3 * RECORDS_PER_WINDOW);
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
