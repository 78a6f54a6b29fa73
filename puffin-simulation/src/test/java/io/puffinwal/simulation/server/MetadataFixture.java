package io.puffinwal.simulation.server;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.server.lifecycle.InitialClusterState;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedMetadataService;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A metadata store with the first state of three nodes, for tests of single components of a0. */
abstract class MetadataFixture {
  static final UUID CLUSTER_ID = new UUID(1, 1);

  final Scheduler scheduler = new Scheduler(1, null);
  final SimulatedMetadataService metadata = new SimulatedMetadataService(scheduler);
  private int processCount;

  MetadataFixture() {
    List<NodeRegistration> nodes =
        Stream.of("a", "b", "c")
            .map(zone -> new NodeRegistration(zone + "0", zone, zone + "0:1"))
            .toList();
    metadata.putState(
        StoredClusterState.createFirst(InitialClusterState.create(CLUSTER_ID, nodes, 4)));
  }

  final SimulatedProcess createProcess() {
    return new SimulatedProcess(scheduler, new Host("host" + processCount++, 0, true), 1);
  }

  final StoredClusterState getStoredState() {
    return StoredClusterState.decode(metadata.getValue(StoredClusterState.KEY));
  }

  ClusterState getState() {
    return getStoredState().state();
  }

  /** Changes the state as another process would. */
  void changeState(UnaryOperator<ClusterState> change) {
    metadata.putState(getStoredState().createSuccessor(change.apply(getState())));
  }

  void runUntilIdle() {
    scheduler.runFor(Duration.ofSeconds(2));
  }
}
