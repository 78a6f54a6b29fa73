package io.puffinwal.simulation;

import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.lifecycle.InitialClusterState;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreSettings;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Takes a large cluster with production settings through start, load, a node loss and a zone loss,
 * with all safety checks, and prints its traffic. Processes take no simulated time, so the figures
 * are counts and protocol delays, not CPU limits.
 */
final class ScaleRun {
  private static final int LOGS_PER_WRITER = 4;
  private static final int PAYLOAD_BYTES = 100;
  private static final Duration APPEND_INTERVAL = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final TrafficMeter meter;
  private final PrintWriter out;
  private final PrintWriter progressOut;

  ScaleRun(long seed, int nodesPerZone, PrintWriter out, PrintWriter progressOut) {
    this.out = out;
    this.progressOut = progressOut;
    scheduler = new Scheduler(seed, null);
    cluster =
        new SimulatedCluster(
            scheduler,
            ClusterSettings.createDefault(nodesPerZone)
                .withPartitionCount(InitialClusterState.DEFAULT_PARTITION_COUNT)
                .withStore(StoreSettings.createDefault(64 << 20).withFileBytes(64 << 10)));
    meter = new TrafficMeter(cluster);
    cluster.getNetwork().addObserver(meter);
  }

  void runPhases(int writerCount) {
    reportProgress();
    waitUntil(cluster::hasAllVoters, "all voters");
    meter.printPhase(out, "start of all nodes at once");
    scheduler.runFor(Duration.ofSeconds(3));
    meter.printPhase(out, "first synchronization");
    scheduler.runFor(Duration.ofSeconds(3));
    meter.printPhase(out, "idle");

    List<Operation<SimulatedWriter>> opens = new ArrayList<>();
    for (int index = 0; index < writerCount; index++) {
      SimulatedClient client = startClient(index % 3);
      for (int count = 0; count < LOGS_PER_WRITER; count++) {
        opens.add(client.openWriter(cluster.getOracle().getLog("shard" + opens.size()), 0));
      }
    }
    waitForOpens(opens);
    meter.printPhase(out, "start of all writers at once, " + opens.size() + " opens");
    scheduler.runFor(Duration.ofSeconds(3));
    meter.printPhase(out, "one append per writer every " + APPEND_INTERVAL.toMillis() + " ms");

    SimulatedNode lostNode = cluster.listNodes().getLast();
    lostNode.retire();
    lostNode.losePower();
    waitUntil(
        () -> !hasVoter(lostNode) && cluster.hasAllVoters(), "the replacement of " + lostNode);
    meter.printPhase(out, "node loss until its voters are replaced");

    loseAndRestoreZone();
    out.printf(
        "cluster state: %d bytes%n",
        cluster.getMetadata().getValue(StoredClusterState.KEY).value().length);
  }

  private void reportProgress() {
    progressOut.printf(
        "simulatedMillis=%d stateVersion=%d attemptCount=%d voterCount=%d%n",
        scheduler.getNowNanos() / 1_000_000,
        cluster.getState().version(),
        cluster.getMetadata().getWriteAttemptCount(StoredClusterState.KEY),
        cluster.getState().partitions().stream().mapToInt(Membership::countVoters).sum());
    scheduler.schedule(200_000_000, this::reportProgress);
  }

  private void loseAndRestoreZone() {
    List<SimulatedNode> nodes =
        cluster.listNodes().stream().filter(node -> node.getHost().zoneIndex() == 0).toList();
    nodes.forEach(SimulatedNode::losePower);
    List<LogHistory> orphanedLogs = new ArrayList<>();
    for (SimulatedClient client : cluster.listClients()) {
      if (client.getProcess().getHost().zoneIndex() == 0) {
        client.listWriters().forEach(writer -> orphanedLogs.add(writer.getLog()));
        cluster.getNetwork().killProcess(client.getProcess(), true);
      }
    }
    List<SimulatedClient> survivors = cluster.listClients();
    waitForOpens(
        orphanedLogs.stream()
            .map(log -> scheduler.getRandom().pickElement(survivors).openWriter(log, 0))
            .toList());
    meter.printPhase(out, "zone loss until " + orphanedLogs.size() + " takeovers are complete");
    scheduler.runFor(Duration.ofSeconds(10));
    meter.printPhase(out, "zone down");
    nodes.forEach(SimulatedNode::start);
    waitUntil(cluster::hasAllVoters, "the zone's voters");
    meter.printPhase(out, "zone return until it votes everywhere");
  }

  private SimulatedClient startClient(int zoneIndex) {
    SimulatedClient client = cluster.startClient(zoneIndex, builder -> {});
    SimulatedProcess process = client.getProcess();
    Runnable appendRecord =
        () -> {
          if (!client.listWriters().isEmpty()) {
            scheduler.getRandom().pickElement(client.listWriters()).appendRecord(PAYLOAD_BYTES);
          }
        };
    process.schedule(
        scheduler.getRandom().nextLong(APPEND_INTERVAL.toNanos()),
        () -> process.schedulePeriodically(APPEND_INTERVAL, appendRecord));
    return client;
  }

  private boolean hasVoter(SimulatedNode node) {
    return cluster.getState().partitions().stream()
        .flatMap(membership -> membership.members().stream())
        .anyMatch(member -> member.nodeId().equals(node.getId()));
  }

  private void waitForOpens(List<Operation<SimulatedWriter>> opens) {
    waitUntil(() -> opens.stream().allMatch(Operation::isDone), "the opens");
    opens.forEach(Operation::getValue);
  }

  private void waitUntil(BooleanSupplier condition, String description) {
    scheduler.pollUntilResolved(
        () -> condition.getAsBoolean() ? null : "Timed out waiting for " + description,
        Duration.ofMillis(10),
        TIMEOUT);
  }
}
