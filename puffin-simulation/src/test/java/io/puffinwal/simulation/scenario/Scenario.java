package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.ProgressChecker;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.Installations;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * The steps of scripted runs. The repetition number is the seed. The oracle checks every step, and
 * each test ends by healing all faults and running the progress checks. Durations are simulated.
 */
abstract class Scenario {
  static final int SEED_COUNT = 5;
  static final int ZONE_A = 0;
  static final int ZONE_B = 1;
  static final int ZONE_C = 2;
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  Scheduler scheduler;
  SimulatedCluster cluster;
  SimulatedNetwork network;
  LogHistory log;
  boolean expectsProgress = true;

  /** Messages that have been intercepted and can be delivered later. */
  final class HeldMessages {
    private final List<Runnable> replays = new ArrayList<>();
    private final Runnable stopHolding;

    HeldMessages(Predicate<Delivery> filter, boolean isDropped) {
      stopHolding =
          network.addDropFilter(
              delivery ->
                  filter.test(delivery) && replays.add(delivery.captureReplay()) && isDropped);
    }

    int getCount() {
      return replays.size();
    }

    void release() {
      stopHolding.run();
      assertThat(replays).isNotEmpty();
      replays.forEach(Runnable::run);
      runMillis(50);
    }
  }

  @BeforeEach
  void createScheduler(RepetitionInfo repetition) {
    scheduler =
        new Scheduler(
            repetition.getCurrentRepetition(),
            Boolean.getBoolean("trace") ? System.out::println : null);
  }

  @AfterEach
  void checkProgress() {
    if (!expectsProgress) {
      return;
    }
    network.heal();
    cluster.getMetadata().heal();
    for (SimulatedNode node : cluster.listNodes()) {
      node.restoreDiskLatency();
      node.start();
      if (node.isUp()) {
        node.getProcess().resume();
      }
    }
    cluster.listClients().forEach(client -> client.getProcess().resume());
    new ProgressChecker(cluster, false).checkProgress();
  }

  void startCluster(int nodesPerZone) {
    startCluster(createSettings(nodesPerZone));
  }

  /** Tombstone generations are short enough for the final check to see tombstones expire. */
  static ClusterSettings createSettings(int nodesPerZone) {
    return ClusterSettings.createDefault(nodesPerZone)
        .withTombstoneGenerationInterval(Duration.ofSeconds(10));
  }

  void startCluster(ClusterSettings settings) {
    waitUntilStarted(new SimulatedCluster(scheduler, settings));
  }

  /** At feature level 5, a voter that fails its peers' requests stays a voter. */
  void startClusterWithoutPeerReports(ClusterSettings settings) {
    var installations = new Installations(new RandomSource(0), /* oldFraction= */ 1, Duration.ZERO);
    waitUntilStarted(new SimulatedCluster(scheduler, settings, NodeOverrides.NONE, installations));
  }

  private void waitUntilStarted(SimulatedCluster newCluster) {
    cluster = newCluster;
    network = cluster.getNetwork();
    log = cluster.getOracle().getLog("ledger");
    waitUntil(cluster::hasAllVoters);
    runMillis(500);
  }

  static ClusterSettings createLargeSettings(int nodesPerZone) {
    return createSettings(nodesPerZone).withStore(StoreSettings.createDefault(256 << 20));
  }

  List<SimulatedWriter> openAll(SimulatedClient client, List<LogHistory> logs) {
    List<Operation<SimulatedWriter>> opens =
        logs.stream().map(shard -> client.openWriter(shard, 0)).toList();
    return opens.stream().map(this::waitForValue).toList();
  }

  SimulatedClient startClient() {
    return cluster.startClient(ZONE_A, builder -> {});
  }

  /** Opens the log from a new client. */
  SimulatedWriter openWriter() {
    return waitForValue(startClient().openWriter(log, 0));
  }

  /** Returns the node of the zone's current or last voter in partition 0. */
  SimulatedNode getVoter(int zoneIndex) {
    return cluster.getNode(getMember(zoneIndex).nodeId());
  }

  Member getMember(int zoneIndex) {
    return cluster.getState().getMembership(0).members().get(zoneIndex);
  }

  /** Waits until the commit set of partition 0 has the last voters of exactly these zones. */
  void waitForCommitSet(int... zoneIndexes) {
    waitUntil(
        () -> {
          Membership membership = cluster.getState().getMembership(0);
          return Arrays.equals(
              IntStream.range(0, membership.members().size())
                  .filter(membership::isInCommitSet)
                  .toArray(),
              zoneIndexes);
        });
  }

  SimulatedNode getSpare(int zoneIndex) {
    return cluster.listNodes().stream()
        .filter(node -> node.getHost().zoneIndex() == zoneIndex && node != getVoter(zoneIndex))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the node's replica of the segment that {@code append} was sent to, or null. */
  static StoredLog findReplica(SimulatedNode node, AppendHistory append) {
    return node.getStore().listLogs().stream()
        .filter(stored -> stored.getId().equals(append.getSegmentId()))
        .findFirst()
        .orElse(null);
  }

  static boolean storesRecord(SimulatedNode node, AppendHistory append) {
    StoredLog replica = findReplica(node, append);
    return replica != null && replica.findMissingIndex(append.getIndex()) > append.getIndex();
  }

  static List<AppendHistory> sendRecords(SimulatedWriter writer, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> Objects.requireNonNull(writer.appendRecord(100)))
        .toList();
  }

  List<AppendHistory> commitRecords(SimulatedWriter writer, int count) {
    List<AppendHistory> appends = sendRecords(writer, count);
    waitUntil(() -> writer.getPendingCount() == 0);
    assertThat(appends).allMatch(AppendHistory::isAcknowledged);
    return appends;
  }

  /** Replays the retained records from a new client, and returns the sequence after the last. */
  long replayLog() {
    RecordStream replay =
        startClient().replayRecords(log, log.getBounds().startSequence(), Long.MAX_VALUE);
    waitUntil(replay::isDone);
    assertThat(replay.getFailure()).isNull();
    return replay.getNextSequence();
  }

  void killClient(SimulatedClient client) {
    network.killProcess(client.getProcess(), true);
  }

  /** Blocks all traffic between the client and the zones' nodes until the returned task runs. */
  Runnable disconnect(SimulatedClient client, int... zoneIndexes) {
    Host host = client.getProcess().getHost();
    return network.addPartition(
        (source, destination) ->
            (source.equals(host) && isInZones(destination, zoneIndexes))
                || (destination.equals(host) && isInZones(source, zoneIndexes)));
  }

  /** Blocks all traffic between the zone's nodes and every other host. */
  Runnable isolateZone(int zoneIndex) {
    return network.addPartition(
        (source, destination) -> isInZones(source, zoneIndex) != isInZones(destination, zoneIndex));
  }

  Runnable dropMessages(Predicate<Delivery> filter) {
    return network.addDropFilter(filter);
  }

  /** Keeps the nodes from completing or repairing each other's replicas. */
  Runnable suspendRepair() {
    return dropMessages(matchType(MessageType.RELAY).or(matchType(MessageType.SYNCHRONIZE)));
  }

  HeldMessages holdMessages(Predicate<Delivery> filter) {
    return new HeldMessages(filter, true);
  }

  /** Delivers the messages, and keeps a copy for a second delivery. */
  HeldMessages recordMessages(Predicate<Delivery> filter) {
    return new HeldMessages(filter, false);
  }

  static Predicate<Delivery> matchType(MessageType type) {
    return delivery -> delivery.getProtocolType() == type;
  }

  /** R28: the requests for the time at every feature level, and the other status requests. */
  static Predicate<Delivery> matchTimeRequests() {
    return matchType(MessageType.GET_TIME).or(matchType(MessageType.GET_STATUS));
  }

  /** R26: the requests that store cursors or confirm the registry, alone or in a batch. */
  static Predicate<Delivery> matchCursorRequests() {
    return matchType(MessageType.STORE_CURSORS).or(matchType(MessageType.STORE_CURSOR_BATCH));
  }

  static Predicate<Delivery> matchSender(SimulatedClient client) {
    return delivery -> delivery.sender() == client.getProcess();
  }

  static Predicate<Delivery> matchReceiver(SimulatedClient client) {
    return delivery -> delivery.receiver() == client.getProcess();
  }

  static Predicate<Delivery> matchReceiverZones(int... zoneIndexes) {
    return delivery -> isInZones(delivery.receiver().getHost(), zoneIndexes);
  }

  static Predicate<Delivery> matchSegmentRequests(MessageType type) {
    return matchType(type).and(Delivery::isSegmentRequest);
  }

  long countPath(RarePath path) {
    return cluster.getOracle().getPathCount(path);
  }

  void runMillis(long millis) {
    scheduler.runFor(Duration.ofMillis(millis));
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TIMEOUT)).as("condition within %s", TIMEOUT).isTrue();
  }

  <T> T waitForValue(Operation<T> operation) {
    waitUntil(operation::isDone);
    return operation.getValue();
  }

  /** Returns the simulated time that {@code steps} take. */
  Duration measureDuration(Runnable steps) {
    long startNanos = scheduler.getNowNanos();
    steps.run();
    return Duration.ofNanos(scheduler.getNowNanos() - startNanos);
  }

  private static boolean isInZones(Host host, int... zoneIndexes) {
    return host.isStorageNode()
        && IntStream.of(zoneIndexes).anyMatch(zone -> zone == host.zoneIndex());
  }
}
