package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.JoinRead;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** The order in which a substitute joins the partitions of a replaced node. */
@Tag("slow")
class JoinOrderScenarioTest extends Scenario {
  private static final int PARTITION_COUNT = 512;

  @RepeatedTest(3)
  void joinsTheWritersPartitionFirst() {
    startCluster(createLargeSettings(2).withPartitionCount(PARTITION_COUNT));
    commitRecords(openWriter(), 1);
    SimulatedNode voter = cluster.getNode(getWriterMember().nodeId());
    SimulatedNode substitute =
        cluster.listZoneNodes(voter).stream()
            .filter(node -> !node.equals(voter))
            .findAny()
            .orElseThrow();
    substitute.setDiskLatency(Duration.ofMillis(40));

    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      cluster.moveVoter(partition, substitute);
    }
    HeldMessages joinReads =
        recordMessages(matchType(MessageType.JOIN_READ).and(matchReceiverZones(ZONE_A)));
    HeldMessages writerPartitionReads =
        recordMessages(
            delivery ->
                delivery.message() instanceof JoinRead read
                    && read.partition() == getWriterPartition());
    waitUntil(() -> writerPartitionReads.getCount() > 0);
    assertThat(joinReads.getCount()).isLessThan(PARTITION_COUNT / 4);
  }

  private int getWriterPartition() {
    return cluster.getState().getMetadataLogId(LogName.of(log.getName())).partition();
  }

  private Member getWriterMember() {
    return cluster.getState().getMembership(getWriterPartition()).members().get(ZONE_B);
  }
}
