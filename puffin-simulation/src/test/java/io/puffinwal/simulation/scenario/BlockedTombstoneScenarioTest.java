package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.KnownIssue;
import io.puffinwal.simulation.cluster.Installations;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.RandomSource;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Takeovers of a log that retains no record, while a fault prevents the expiry of tombstones. */
@Tag("slow")
class BlockedTombstoneScenarioTest extends DirectClientScenario {
  private static final int MAX_REPLICA_COUNT = 100;
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(10);

  private Installations installations = Installations.createCurrent();

  @Override
  Installations createInstallations() {
    return installations;
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-484: tombstones expire only through ZooKeeper",
      withExceptions = KnownIssue.Reproduced.class)
  void takeoversCommitDuringAnOutageOfTheMetadataStore() {
    startLimitedCluster();
    cluster.getMetadata().addOutage(_ -> true);

    assertTakeoversCommit();
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-486: tombstones wait for a voter that only one zone can report",
      withExceptions = KnownIssue.Reproduced.class)
  void takeoversCommitIfAntiEntropyWithAVoterFailsDuringAZoneOutage() {
    startLimitedCluster();
    stopZoneC();
    dropAntiEntropyToVoterOfZoneA();

    assertTakeoversCommit();
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-486: peers report no voter below feature level 6",
      withExceptions = KnownIssue.Reproduced.class)
  void takeoversCommitIfAntiEntropyWithAVoterFailsAtFeatureLevel5() {
    installations = new Installations(new RandomSource(0), /* oldFraction= */ 1, Duration.ZERO);
    startLimitedCluster();
    dropAntiEntropyToVoterOfZoneA();

    assertTakeoversCommit();
  }

  @RepeatedTest(1)
  void takeoversCommitAtFeatureLevel5() {
    installations = new Installations(new RandomSource(0), /* oldFraction= */ 1, Duration.ZERO);
    startLimitedCluster();

    assertTakeoversCommit();
  }

  @RepeatedTest(1)
  void takeoversCommitDuringAZoneOutage() {
    startLimitedCluster();
    stopZoneC();

    assertTakeoversCommit();
  }

  @RepeatedTest(1)
  void takeoversCommitIfAntiEntropyWithAVoterFails() {
    startLimitedCluster();
    dropAntiEntropyToVoterOfZoneA();

    assertTakeoversCommit();
  }

  private void startLimitedCluster() {
    startCluster(createLargeSettings(2).withMaxReplicaCount(MAX_REPLICA_COUNT));
  }

  private void stopZoneC() {
    cluster.listZoneNodes(getVoter(ZONE_C)).forEach(SimulatedNode::losePower);
    runMillis(10_000);
  }

  /** These requests are the large ones, which a wrong MTU drops. */
  private void dropAntiEntropyToVoterOfZoneA() {
    Host voterHost = getVoter(ZONE_A).getHost();
    dropMessages(
        matchType(MessageType.COMPARE_DIGESTS)
            .or(matchType(MessageType.SYNCHRONIZE))
            .and(delivery -> delivery.receiver().getHost().equals(voterHost)));
  }

  private void assertTakeoversCommit() {
    PuffinClient client = connectClient();
    for (int count = 0; count < 2 * MAX_REPLICA_COUNT; count++) {
      CompletableFuture<Void> takeover =
          client.openWriter("ledger").thenCompose(BlockedTombstoneScenarioTest::appendAndTruncate);
      scheduler.runUntil(takeover::isDone, TAKEOVER_TIMEOUT);
      if (count < MAX_REPLICA_COUNT / 2) {
        assertThat(takeover).as("takeover %d, far below the limit", count).isCompleted();
      }
      String description = "takeover " + count;
      KnownIssue.assertFixed(() -> assertThat(takeover).as(description).isCompleted());
      runMillis(1500);
    }
  }

  private static CompletableFuture<Void> appendAndTruncate(LogWriter writer) {
    return writer
        .appendRecord(new byte[8])
        .thenCompose(sequence -> writer.truncateLog(sequence + 1));
  }
}
