package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.runtime.SimulatedConnection;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults that leave the heartbeats of all members intact. */
@Tag("slow")
class GroupLivenessTest {
  private static final List<String> LOG_NAMES = GroupSimulation.createLogNames(0, 12);
  private static final int MTU_BYTES = 1500;

  private final GroupSimulation simulation = new GroupSimulation(1, 1, 4);

  @Test
  void logsFailOverAlthoughTheCoordinatorReceivesNoLargePackets() {
    simulation.workload.payloadBytes = 2 * MTU_BYTES;
    simulation.workload.start(Duration.ofMillis(100));
    List<SimulatedMember> members = simulation.startGroup(3, LOG_NAMES);
    SimulatedMember coordinator = simulation.getCoordinator();
    dropLargePackets(coordinator);
    simulation.runMillis(10_000);

    members.stream().filter(member -> member != coordinator).toList().getLast().kill();
    simulation.runMillis(Duration.ofMinutes(3).toMillis());

    assertThat(simulation.areServed(LOG_NAMES)).isTrue();
  }

  @Test
  void appendsContinueIfASnapshotIsSmallerThanTheLimitPerLog() {
    simulation.cluster.setRetentionLimits(new RetentionLimits(Map.of("", 24L << 20), 0));
    simulation.snapshotPaddingBytes = 20 << 20;
    simulation.workload.payloadBytes = 256 << 10;
    simulation.workload.start(Duration.ofMillis(500));
    simulation.startMember("only", 0, LOG_NAMES.subList(0, 1));
    simulation.runMillis(Duration.ofMinutes(2).toMillis());
    simulation.workload.stop();

    simulation.runMillis(Duration.ofMinutes(11).toMillis());

    assertThat(simulation.workload.countPendingRequests()).isZero();
  }

  /** A connection delivers nothing to {@code member} from its first large frame on. */
  private void dropLargePackets(SimulatedMember member) {
    Set<SimulatedConnection> stalledConnections = new HashSet<>();
    simulation
        .cluster
        .getNetwork()
        .addDropFilter(
            delivery -> {
              if (delivery.receiver() == member.process && delivery.frameBytes() > MTU_BYTES) {
                stalledConnections.add(delivery.connection());
              }
              return stalledConnections.contains(delivery.connection());
            });
  }
}
