package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Logs whose move cannot finish. */
@Tag("slow")
class BlockedMoveScenarioTest extends AffinityScenario {
  @RepeatedTest(1)
  void logsAtTheirLimitDelayNoOtherMove() {
    startWriters(3, 1, 64, PlacementPolicy.AFFINITY);
    SimulatedNode node = findUsedNode();
    cluster.setRetentionLimits(new RetentionLimits(Map.of("full", 1024L), 0));
    List<SimulatedWriter> fullWriters =
        openAll(
            clients.getFirst(),
            IntStream.range(0, 128)
                .mapToObj(index -> cluster.getOracle().getLog("full" + index))
                .toList());
    for (int count = 0; count < 5; count++) {
      fullWriters.forEach(writer -> writer.appendRecord(2000));
      runMillis(1000);
    }
    fullWriters.forEach(writer -> writer.rollSegment(0));
    runMillis(100);
    assertThat(countRolls()).isZero();

    dropMessages(
        matchType(MessageType.APPEND_RESPONSE)
            .and(delivery -> delivery.sender() == node.getProcess()));
    waitUntil(() -> countRolls() == LOGS_PER_CLIENT);
  }
}
