package io.puffinwal.simulation;

import io.puffinwal.client.LogRange;
import io.puffinwal.protocol.LogName;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.Oracle;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks that every partition opens, appends and answers queries while nodes are down. */
public final class AvailabilityChecker {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final List<Probe> probes = new ArrayList<>();
  private SimulatedClient client;

  /** The operations on one log, which no other client uses. Each is repeated after a failure. */
  private final class Probe {
    private final LogHistory log;
    private @Nullable Operation<SimulatedWriter> open;
    private @Nullable AppendHistory append;
    private @Nullable Operation<LogRange> range;

    Probe(LogHistory log) {
      this.log = log;
    }

    /** Starts the next operation if the last one is done. Returns the pending one, or null. */
    @Nullable String advanceOperations() {
      if (open == null
          || open.getFailure() != null
          || (open.isDone() && open.getValue().isTerminated())) {
        open = client.openWriter(log, 0);
        append = null;
      }
      if (!open.isDone()) {
        return open.toString();
      }
      if (append == null) {
        append = open.getValue().appendRecord(8);
        range = null;
      }
      if (append == null || !append.isAcknowledged()) {
        return "append by " + open.getValue();
      }
      if (range == null || range.getFailure() != null) {
        range = client.getRange(log);
      }
      return range.isDone() ? null : range.toString();
    }
  }

  public AvailabilityChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    client = startClient();
    for (int partition = 0; partition < cluster.getSettings().partitionCount(); partition++) {
      probes.add(new Probe(cluster.getOracle().getLog(findLogName(partition))));
    }
  }

  /**
   * Discards the earlier results. Some logs keep their writers, and the others are opened again.
   */
  public void restartProbes() {
    boolean isClientReplaced = scheduler.getRandom().drawChance(0.2);
    if (isClientReplaced) {
      cluster.getNetwork().killProcess(client.getProcess(), false);
      client = startClient();
    }
    for (Probe probe : probes) {
      probe.append = null;
      if (isClientReplaced || scheduler.getRandom().drawChance(0.3)) {
        probe.open = null;
      }
    }
  }

  /** Runs the probes for {@code duration}, and demands nothing of them. */
  public void runProbes(Duration duration) {
    long endNanos = scheduler.getNowNanos() + duration.toNanos();
    while (scheduler.getNowNanos() < endNanos) {
      findPendingProbe();
      scheduler.runFor(
          Duration.ofNanos(Math.min(POLL_INTERVAL.toNanos(), endNanos - scheduler.getNowNanos())));
    }
  }

  /**
   * Runs until every probe has succeeded, and returns true, or until the cluster may wait for one
   * of {@code downNodeIds}, and returns false. All other nodes must be healthy.
   *
   * @param isSingleFault whether one fault has occurred since the cluster had adapted to all the
   *     earlier ones. Then no case may wait, whatever the membership says
   * @throws io.puffinwal.simulation.runtime.Violation if neither happens
   */
  public boolean checkAvailability(Set<String> downNodeIds, BooleanSupplier isSingleFault) {
    scheduler.pollUntilResolved(
        () -> {
          String pendingProbe = findPendingProbe();
          return pendingProbe == null || mayWait(downNodeIds, isSingleFault.getAsBoolean())
              ? null
              : "Unavailable with a healthy majority of zones: downNodes=%s isSingleFault=%b pending=%s partitions=%s"
                  .formatted(
                      downNodeIds,
                      isSingleFault.getAsBoolean(),
                      pendingProbe,
                      cluster.getState().partitions());
        },
        POLL_INTERVAL,
        TIMEOUT);
    boolean isAvailable = findPendingProbe() == null;
    int minorityCount = cluster.getSettings().zoneCount() / 2;
    Oracle oracle = cluster.getOracle();
    oracle.countPathIf(!isAvailable && hasHealthyMajority(downNodeIds), RarePath.MAJORITY_WAITED);
    oracle.countPathIf(
        isAvailable && countZones(node -> downNodeIds.contains(node.getId())) > minorityCount,
        RarePath.AVAILABLE_WITH_NODES_DOWN_IN_MOST_ZONES);
    return isAvailable;
  }

  /**
   * The waiting cases of docs/internals/membership.md. A restored metadata store waits for all
   * nodes.
   */
  private boolean mayWait(Set<String> downNodeIds, boolean isSingleFault) {
    if (!hasHealthyMajority(downNodeIds)) {
      return true;
    }
    if (!cluster.isMetadataVerified()) {
      return !downNodeIds.isEmpty();
    }
    return !isSingleFault
        && cluster.getState().partitions().stream()
            .anyMatch(
                membership ->
                    !new SourceRule(membership, cluster.getState().nodes(), downNodeIds)
                        .hasSufficientAnswers());
  }

  private boolean hasHealthyMajority(Set<String> downNodeIds) {
    return countZones(node -> !downNodeIds.contains(node.getId()) && !node.isRetired())
        > cluster.getSettings().zoneCount() / 2;
  }

  private long countZones(Predicate<SimulatedNode> filter) {
    return cluster.listNodes().stream()
        .filter(filter)
        .map(node -> node.getHost().zoneIndex())
        .distinct()
        .count();
  }

  private @Nullable String findPendingProbe() {
    List<String> pendingProbes =
        probes.stream().map(Probe::advanceOperations).filter(Objects::nonNull).toList();
    return pendingProbes.isEmpty() ? null : pendingProbes.getFirst();
  }

  private SimulatedClient startClient() {
    return cluster.startClient(
        scheduler.getRandom().nextInt(cluster.getSettings().zoneCount()), builder -> {});
  }

  private String findLogName(int partition) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "probe" + index)
        .filter(
            name -> cluster.getState().getMetadataLogId(LogName.of(name)).partition() == partition)
        .findFirst()
        .orElseThrow();
  }
}
