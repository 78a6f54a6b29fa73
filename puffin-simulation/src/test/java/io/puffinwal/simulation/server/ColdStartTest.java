package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.Hello;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.CpuCost;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedConnection;
import io.puffinwal.simulation.runtime.SimulatedMetadataService;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A whole cluster starts with the CPU costs of cold JVMs and TLS. See journal/cold-start.md. */
@Tag("slow")
class ColdStartTest {
  private static final int NODES_PER_ZONE = 30;
  private static final Duration START_INTERVAL = Duration.ofSeconds(6);

  private final Scheduler scheduler = new Scheduler(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler, ClusterSettings.createDefault(NODES_PER_ZONE).withPartitionCount(256));

  @Test
  void keepsOneControllerAndRepeatsFewHandshakesAndWrites() {
    Set<String> controllerIds = new HashSet<>();
    Set<SimulatedConnection> connections = new HashSet<>();
    Set<List<?>> channels = new HashSet<>();
    cluster
        .getNetwork()
        .addObserver(
            new SimulatedNetwork.Observer() {
              @Override
              public void observeDelivery(Delivery delivery) {
                if (delivery.message() instanceof Hello hello) {
                  connections.add(delivery.connection());
                  channels.add(
                      List.of(delivery.sender(), delivery.receiver(), hello.trafficClass()));
                }
              }
            });
    cluster.getMetadata().setFaults(new SimulatedMetadataService.Faults(0, 1, 100_000_000));
    cluster.listNodes().forEach(this::scheduleColdStart);

    scheduler.pollUntilResolved(
        () -> {
          controllerIds.add(cluster.getState().controllerNodeId());
          return cluster.hasAllVoters() ? null : "Timed out waiting for all voters";
        },
        Duration.ofMillis(10),
        Duration.ofSeconds(30));

    controllerIds.remove("");
    assertThat(controllerIds).hasSize(1);
    // A starting node has separate connections to its recorder and the controller.
    assertThat(connections.size() - channels.size()).isLessThan(2 * cluster.listNodes().size());
    assertThat(cluster.getMetadata().getWriteAttemptCount(StoredClusterState.KEY))
        .isLessThan(4L * cluster.listNodes().size());
  }

  private void scheduleColdStart(SimulatedNode node) {
    node.crash();
    scheduler.schedule(
        scheduler.getRandom().nextLong(START_INTERVAL.toNanos()),
        () -> {
          node.start();
          node.getProcess().setCpuCost(CpuCost.ONE_CORE.multiplyBy(30));
          node.getProcess().setHandshakeCost(Duration.ofMillis(30));
        });
  }
}
