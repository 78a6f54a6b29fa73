package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.GroupDescription;
import io.puffinwal.ownership.GroupMember;
import io.puffinwal.ownership.GroupRouter;
import io.puffinwal.ownership.LogAssignment;
import io.puffinwal.ownership.OwnerGroupBuilder;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A simulated cluster with one owner group and a router. Durations are simulated. */
final class GroupSimulation {
  static final String GROUP_NAME = "ledger";
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  final Scheduler scheduler;
  final SimulatedCluster cluster;
  final GroupOracle oracle;
  final GroupWorkload workload;

  /** A client that no fault affects. */
  final PuffinClient client;

  final GroupRouter router;
  Consumer<OwnerGroupBuilder<CheckedState>> configuration = _ -> {};
  int snapshotPaddingBytes = 10;
  private final List<SimulatedMember> members = new ArrayList<>();
  private int hostCount;

  GroupSimulation(long seed, int nodesPerZone, int partitionCount) {
    this(seed, nodesPerZone, partitionCount, settings -> settings);
  }

  GroupSimulation(
      long seed, int nodesPerZone, int partitionCount, UnaryOperator<ClusterSettings> configure) {
    scheduler = new Scheduler(seed, Boolean.getBoolean("trace") ? System.out::println : null);
    // The cluster's oracle knows only the records of its own workload.
    NodeOverrides overrides =
        new NodeOverrides(
            NodeOverrides.NONE.accessPolicy(), NodeOverrides.NONE.metrics(), false, null);
    cluster =
        new SimulatedCluster(
            scheduler,
            configure.apply(
                ClusterSettings.createDefault(nodesPerZone)
                    .withPartitionCount(partitionCount)
                    .withStore(StoreSettings.createDefault(256 << 20))),
            overrides);
    oracle = new GroupOracle(scheduler);
    workload = new GroupWorkload(this);
    waitUntil(cluster::hasAllVoters);
    SimulatedProcess process = cluster.createProcess(createHost(0));
    client = createClient(process);
    router = waitForValue(GroupRouter.openOnLoop(client, GROUP_NAME, new ProcessLoop(process)));
  }

  static String getZoneName(int zoneIndex) {
    return Character.toString('a' + zoneIndex);
  }

  static List<String> createLogNames(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex).mapToObj(index -> "ledger/" + index).toList();
  }

  Host createHost(int zoneIndex) {
    return new Host("process" + hostCount++, zoneIndex, false);
  }

  PuffinClient createClient(SimulatedProcess process) {
    return PuffinClient.createBuilder(
            cluster.listNodes().stream()
                .map(SimulatedNode::getAddress)
                .collect(Collectors.joining(",")))
        .setClusterId(cluster.getState().clusterId())
        .setZone(getZoneName(process.getHost().zoneIndex()))
        .build(process, cluster.getNetwork().createEndpoint(process));
  }

  SimulatedMember startMember(String name, int zoneIndex, List<String> logNames) {
    members.add(new SimulatedMember(this, name, createHost(zoneIndex), logNames, configuration));
    scheduler.writeTrace(members.getLast(), "joins");
    return members.getLast();
  }

  SimulatedMember restartMember(SimulatedMember member) {
    return startMember(member.name, member.getZoneIndex(), member.logNames);
  }

  /** Starts members in the zones in turn, and waits until the group is stable. */
  List<SimulatedMember> startGroup(int memberCount, List<String> logNames) {
    List<SimulatedMember> started =
        IntStream.range(0, memberCount)
            .mapToObj(index -> startMember("member" + index, index % 3, logNames))
            .toList();
    waitUntilStable();
    return started;
  }

  /** Returns the members whose processes are alive. */
  List<SimulatedMember> listMembers() {
    members.removeIf(member -> !member.process.isAlive());
    return List.copyOf(members);
  }

  List<String> listLogNames() {
    return listMembers().stream().flatMap(member -> member.logNames.stream()).distinct().toList();
  }

  GroupDescription describeGroup() {
    return waitForValue(router.describeGroup());
  }

  LogRange getRange(String logName) {
    return waitForValue(client.openReader(logName).getRange());
  }

  String getOwnerName(String logName) {
    return router.findOwner(logName).map(GroupMember::name).orElse("");
  }

  SimulatedMember getCoordinator() {
    return getMember(describeGroup().coordinatorName().orElseThrow());
  }

  SimulatedMember getMember(String name) {
    return listMembers().reversed().stream()
        .filter(member -> member.name.equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Returns true if each log is served by a member that is not paused. */
  boolean areServed(List<String> logNames) {
    return listMembers().stream()
        .filter(member -> member.process.isRunning())
        .flatMap(member -> member.listServedLogs().stream())
        .collect(Collectors.toSet())
        .containsAll(logNames);
  }

  /** Waits until each log has one owner that answers, and nothing has moved for five seconds. */
  void waitUntilStable() {
    List<Integer> ownershipCounts = new ArrayList<>();
    scheduler.pollUntilResolved(
        () -> {
          String problem = findProblem();
          if (problem != null) {
            ownershipCounts.clear();
            return problem;
          }
          ownershipCounts.add(oracle.countOwnerships());
          return ownershipCounts.stream().filter(ownershipCounts.getLast()::equals).count() > 5
              ? null
              : "Logs keep moving";
        },
        Duration.ofSeconds(1),
        Duration.ofMinutes(10));
  }

  /** Ends the workload, and checks that the stable group leaks no request, state or writer. */
  void checkQuiescence() {
    waitUntilStable();
    workload.stop();
    waitUntil(() -> workload.countPendingRequests() == 0);
    scheduler.pollUntilResolved(this::findLeak, Duration.ofSeconds(1), TIMEOUT);
  }

  /** Appends to each log, and repeats failed requests. Each must succeed within {@code timeout}. */
  void appendToLogs(List<String> logNames, Duration timeout) {
    Map<String, CompletableFuture<Long>> responseByName = new HashMap<>();
    Map<String, SimulatedMember> memberByName = new HashMap<>();
    Set<String> remainingNames = new TreeSet<>(logNames);
    scheduler.pollUntilResolved(
        () -> {
          responseByName.forEach(
              (name, response) -> {
                if (response.state() == Future.State.SUCCESS) {
                  remainingNames.remove(name);
                }
              });
          responseByName.entrySet().removeIf(entry -> entry.getValue().isDone());
          for (SimulatedMember member : listMembers()) {
            for (String name : member.listServedLogs()) {
              if (remainingNames.contains(name)
                  && (memberByName.put(name, member) != member
                      || !responseByName.containsKey(name))) {
                responseByName.put(name, workload.sendRequest(member, name, true));
              }
            }
          }
          return remainingNames.isEmpty() ? null : "No append commits to " + remainingNames;
        },
        Duration.ofMillis(100),
        timeout);
  }

  /** Takes the free space of {@code nodes} away, and keeps them full for {@code millis}. */
  void fillNodes(List<SimulatedNode> nodes, int millis) {
    LogWriter filler = waitForValue(client.openWriter("filler"));
    nodes.forEach(node -> node.getDisk().setVolumeBytes(0));
    for (int fullMillis = 0; fullMillis < millis; runMillis(20)) {
      if (filler.isStorageFull()) {
        fullMillis += 20;
      } else {
        filler.appendRecord(new byte[50_000], 0, 50_000, (_, _) -> {});
      }
    }
    filler.close();
  }

  void expandNodes() {
    cluster.listNodes().forEach(node -> node.getDisk().setVolumeBytes(1L << 40));
  }

  void runMillis(long millis) {
    scheduler.runFor(Duration.ofMillis(millis));
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TIMEOUT)).as("condition within %s", TIMEOUT).isTrue();
  }

  /** Returns the time until {@code condition} holds, to within 5 ms. */
  Duration measureUntil(BooleanSupplier condition) {
    long startNanos = scheduler.getNowNanos();
    scheduler.pollUntilResolved(
        () -> condition.getAsBoolean() ? null : "The condition does not hold",
        Duration.ofMillis(5),
        TIMEOUT);
    return Duration.ofNanos(scheduler.getNowNanos() - startNanos);
  }

  <T> T waitForValue(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return future.join();
  }

  private String findProblem() {
    List<String> servedLogs = new ArrayList<>();
    for (SimulatedMember member : listMembers()) {
      if (!member.hasJoined() || member.isLeaving) {
        return member + " is joining or leaving";
      }
      if (member.getGroup().getMetrics().memberCount() != members.size()) {
        return member + " sees " + member.getGroup().getMetrics();
      }
      servedLogs.addAll(member.listServedLogs());
    }
    List<String> logNames = listLogNames();
    if (servedLogs.size() != logNames.size() || !servedLogs.containsAll(logNames)) {
      return "The served logs are " + servedLogs;
    }
    List<CompletableFuture<Long>> responses = new ArrayList<>();
    for (SimulatedMember member : listMembers()) {
      for (String logName : member.listServedLogs()) {
        LogAssignment assignment = router.getAssignment(logName);
        if (!assignment.owner().map(GroupMember::name).equals(Optional.of(member.name))
            || assignment.successor().isPresent()) {
          return member + " serves " + logName + " with " + assignment;
        }
        responses.add(workload.sendRequest(member, logName, false));
      }
    }
    CompletableFuture<Void> all =
        CompletableFuture.allOf(responses.toArray(CompletableFuture[]::new));
    scheduler.runUntil(all::isDone, Duration.ofSeconds(1));
    return all.isDone() && !all.isCompletedExceptionally() ? null : "An owner does not answer";
  }

  private String findLeak() {
    long writerCount = 0;
    for (SimulatedMember member : listMembers()) {
      long standbyCount =
          member.logNames.stream()
              .flatMap(logName -> router.getAssignment(logName).standby().stream())
              .filter(standby -> standby.name().equals(member.name))
              .count();
      if (member.openStateCount != member.listServedLogs().size() + standbyCount) {
        return member + " has " + member.openStateCount + " states, and standbys: " + standbyCount;
      }
      writerCount += member.client.getMetrics().activeWriterCount();
    }
    // Each member writes heartbeats, and one writes the assignments.
    int expectedCount = listLogNames().size() + members.size() + 1;
    return writerCount == expectedCount
        ? null
        : "The members have " + writerCount + " writers instead of " + expectedCount;
  }
}
