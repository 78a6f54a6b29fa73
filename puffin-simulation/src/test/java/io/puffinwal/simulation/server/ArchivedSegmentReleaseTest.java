package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** R15 and R27: the release of archived segments while a given-up disk exists. */
@Tag("slow")
class ArchivedSegmentReleaseTest extends RebuildFixture {
  private static final String LOG_NAME = "archived";
  private static final int EPOCH_COUNT = 20;
  private static final Duration COLLECTION_DURATION = Duration.ofSeconds(60);

  private PuffinClient client;
  private LogWriter writer;

  @BeforeEach
  void archiveSegmentsWithGivenUpDisk() {
    startCluster(1, 1);
    killNodes(List.of("a0", "b0"));
    startNodes(List.of("a0"));
    declareGone("b0", "a0");
    client = createClient(cluster.createProcess("writer"), 8);
    writeEpochs(EPOCH_COUNT);
    assertThat(listInitialSegments()).hasSize(2 * (EPOCH_COUNT - 1));
  }

  @Test
  void logDeletionRemovesArchivedSegments() {
    waitForResult(writer.deleteLog());
    cluster.runFor(COLLECTION_DURATION);

    assertThat(listInitialSegments()).isEmpty();
  }

  @Test
  void truncationKeepsLaterArchivedSegments() {
    waitForResult(writer.truncateLog(1));
    cluster.runFor(COLLECTION_DURATION);

    assertThat(listInitialSegments()).hasSize(2 * (EPOCH_COUNT - 2));
  }

  @Test
  void logDeletionRemovesSegmentsOfAnArchiveThatIsMergedAtOnce() {
    waitForResult(writer.deleteLog());
    writeEpochs(EPOCH_COUNT);
    cluster.runFor(COLLECTION_DURATION);

    assertThat(listInitialSegments()).isEmpty();
  }

  /** An opener forgets an expired and released archive that 256 ranges follow. */
  @Test
  void logDeletionRemovesSegmentsOfAnArchiveThatHasExpired() {
    client = createClient(cluster.createProcess("writer"), 8);
    writeEpochs(400);
    SimulatedProcess process = cluster.createProcess("writer");
    cluster.listNodes().stream()
        .filter(SimulatedNode::isUp)
        .forEach(node -> node.getProcess().stepClock(Duration.ofDays(2).toNanos()));
    process.stepClock(Duration.ofDays(2).toNanos());
    client = createClient(process, 8);
    waitForResult(client.describeLog(LOG_NAME));
    waitForResult(writer.deleteLog());
    writeEpochs(EPOCH_COUNT);
    cluster.runFor(COLLECTION_DURATION);

    assertThat(listInitialSegments()).isEmpty();
  }

  private void writeEpochs(int epochCount) {
    for (int count = 0; count < epochCount; count++) {
      writer = waitForResult(client.openWriter(LOG_NAME));
      waitForResult(writer.appendRecord(new byte[8]));
    }
  }

  /** Returns the running nodes' segments with records, of the epochs below {@code EPOCH_COUNT}. */
  private List<StoredLog> listInitialSegments() {
    return Stream.of("a0", "c0")
        .flatMap(nodeId -> cluster.getNode(nodeId).getStore().listLogs().stream())
        .filter(stored -> stored.getId().name().toString().equals(LOG_NAME))
        .filter(stored -> !stored.getId().isMetadataLog() && !stored.getId().isArchive())
        .filter(stored -> stored.getId().epoch() < EPOCH_COUNT)
        .filter(stored -> !stored.getState().isDeleted() && stored.getState().position().end() > 0)
        .toList();
  }
}
