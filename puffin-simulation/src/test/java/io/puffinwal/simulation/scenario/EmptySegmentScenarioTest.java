package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A log with many closed segments is truncated to its end. */
class EmptySegmentScenarioTest extends DirectClientScenario {
  private static final String LOG_NAME = "ledger/0";
  private static final int SEGMENT_COUNT = 20;

  /** The metadata log and the last segment. */
  private static final int MAX_REPLICA_COUNT = 2;

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-475: only an open writer deletes segments, and only after a delay",
      withExceptions = KnownIssue.Reproduced.class)
  void segmentsAreDeletedIfTheWriterClosesAfterTheTruncation() {
    startCluster(1);
    createAndTruncateSegments().close();

    assertSegmentsAreDeleted();
  }

  @RepeatedTest(1)
  void segmentsAreDeletedIfTheWriterStaysOpen() {
    startCluster(1);
    createAndTruncateSegments();

    assertSegmentsAreDeleted();
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-475: a consumer's commit releases records, but deletes no segment",
      withExceptions = KnownIssue.Reproduced.class)
  void heldSegmentsAreDeletedIfTheWriterClosesBeforeTheCommit() {
    commitHeldSegments(/* closesWriter= */ true);

    assertSegmentsAreDeleted();
  }

  @RepeatedTest(1)
  void heldSegmentsAreDeletedIfTheWriterStaysOpen() {
    commitHeldSegments(/* closesWriter= */ false);

    assertSegmentsAreDeleted();
  }

  private void commitHeldSegments(boolean closesWriter) {
    startCluster(1);
    LogConsumer consumer = openFeed(connectClient());
    LogWriter writer = createAndTruncateSegments();
    runMillis(20_000);
    if (closesWriter) {
      writer.close();
    }
    List<LogPage> pages = pollSequence(consumer, SEGMENT_COUNT - 1, 1, TIMEOUT);
    assertThat(pages).hasSize(1);
    waitForResult(consumer.commitPages(pages));
  }

  private LogWriter createAndTruncateSegments() {
    PuffinClient client = connectClient();
    for (int count = 0; count < SEGMENT_COUNT; count++) {
      waitForResult(waitForResult(client.openWriter(LOG_NAME)).appendRecord(new byte[8]));
    }
    LogWriter writer = waitForResult(client.openWriter(LOG_NAME));
    assertThat(countReplicas()).isGreaterThan(SEGMENT_COUNT);
    waitForResult(writer.truncateLog(SEGMENT_COUNT));
    return writer;
  }

  private void assertSegmentsAreDeleted() {
    runMillis(180_000);

    KnownIssue.assertFixed(
        () -> assertThat(countReplicas()).isLessThanOrEqualTo(MAX_REPLICA_COUNT));
  }

  private int countReplicas() {
    return getVoter(ZONE_A).getGauges().replicaCount();
  }
}
