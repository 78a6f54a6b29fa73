package io.puffinwal.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.replica.MetadataEntries;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import org.junit.jupiter.api.RepeatedTest;

/** R14: deleted segments leave the entry although every writer closes at once. */
class ShortLivedWriterScenarioTest extends Scenario {
  private static final int TAKEOVER_COUNT = 40;

  /** Up to three segments await their deletion, four their release, and one is open. */
  private static final int MAX_LISTED_SEGMENT_COUNT = 8;

  @RepeatedTest(SEED_COUNT)
  void truncatedSegmentsLeaveTheEntryAndTheirTombstonesExpire() {
    startCluster(1);
    SimulatedClient client = startClient();
    AppendHistory firstAppend = commitRecords(openWriter(), 1).getFirst();

    for (int round = 0; round < TAKEOVER_COUNT; round++) {
      SimulatedWriter writer = openWithDelayedDeletions(client);
      commitRecords(writer, 1);
      waitForValue(writer.truncateLog(writer.getCommittedEndSequence()));
      writer.close();
      runMillis(1500);
    }
    openWithDelayedDeletions(client).close();
    runMillis(200);

    assertThat(cluster.listNodes()).allMatch(node -> findReplica(node, firstAppend) == null);
    assertThat(countListedSegments()).isLessThanOrEqualTo(MAX_LISTED_SEGMENT_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void emptySegmentsLeaveTheEntry() {
    startCluster(1);
    SimulatedClient client = startClient();

    for (int round = 0; round < TAKEOVER_COUNT; round++) {
      openWithDelayedDeletions(client).close();
      runMillis(200);
    }

    assertThat(countListedSegments()).isLessThanOrEqualTo(MAX_LISTED_SEGMENT_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void opensCompleteWhileDeletionsAreUnanswered() {
    startCluster(1);
    SimulatedClient client = startClient();
    Runnable resumeDeletions = dropMessages(matchType(MessageType.DELETE));

    for (int round = 0; round < 2 * MAX_LISTED_SEGMENT_COUNT; round++) {
      waitForValue(client.openWriter(log, 0)).close();
      runMillis(200);
    }

    assertThat(countListedSegments()).isEqualTo(2 * MAX_LISTED_SEGMENT_COUNT);
    resumeDeletions.run();
  }

  /** As in a mass takeover, the open's other requests are answered before its deletions. */
  private SimulatedWriter openWithDelayedDeletions(SimulatedClient client) {
    Runnable resumeDeletions = dropMessages(matchType(MessageType.DELETE));
    Operation<SimulatedWriter> open = client.openWriter(log, 0);
    runMillis(100);
    resumeDeletions.run();
    return waitForValue(open);
  }

  private int countListedSegments() {
    return getVoter(ZONE_A).getStore().listLogs().stream()
        .filter(stored -> stored.getId().isMetadataLog())
        .mapToInt(
            stored ->
                requireNonNull(MetadataEntries.decodeEntry(stored.getState())).segments().size())
        .sum();
  }
}
