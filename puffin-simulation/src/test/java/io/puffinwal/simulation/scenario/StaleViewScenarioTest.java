package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.TruncatedException;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** A client does not answer from a metadata entry that is uncommitted or superseded. */
class StaleViewScenarioTest extends Scenario {
  @RepeatedTest(2)
  void listsALogWhoseDeletionReachedOnlyAMinority() {
    startCluster(1);
    SimulatedWriter owner = openWriter();
    commitRecords(owner, 2);
    Runnable resumeRepair = suspendRepair();
    dropMessages(
        matchSender(owner.getClient())
            .and(matchType(MessageType.APPEND))
            .and(matchReceiverZones(ZONE_B, ZONE_C)));
    owner.deleteLog();
    runMillis(200);
    killClient(owner.getClient());

    SimulatedClient lister = startClient();
    disconnect(lister, ZONE_C);
    Operation<List<String>> listing = lister.listLogs();
    runMillis(500);
    SimulatedClient successor = startClient();
    disconnect(successor, ZONE_A);
    assertThat(waitForValue(successor.openWriter(log, 0)).getSettledEndSequence()).isEqualTo(2);
    resumeRepair.run();

    assertThat(waitForValue(listing)).containsExactly(log.getName());
  }

  @RepeatedTest(2)
  void fencedWriterReplaysNoRecordThatItsSuccessorHasTruncated() {
    startCluster(1);
    commitRecords(openWriter(), 10);
    SimulatedWriter fenced = openWriter();
    dropMessages(matchType(MessageType.TRIM).or(matchType(MessageType.DELETE)));
    waitForValue(openWriter().truncateLog(5));

    RecordStream truncated = fenced.replayRecords(0);
    RecordStream retained = fenced.replayRecords(5);
    waitUntil(() -> truncated.isDone() && retained.isDone());

    assertThat(truncated.getFailure()).isInstanceOf(TruncatedException.class);
    assertThat(retained.getNextSequence()).isEqualTo(10);
  }
}
