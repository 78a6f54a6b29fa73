package io.puffinwal.simulation.statement;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.runtime.Violation;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import io.puffinwal.simulation.statement.RunContext.Application;
import io.puffinwal.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run of up to three outages that {@code trust-disks} ends. Most statements are false: the
 * trusted disk was rolled back, so acknowledged records and metadata entries are lost. That breaks
 * the premise of the oracle, so the run checks only {@link Invariant#NO_SKIPPED_RECORD} and the
 * three invariants after it.
 */
public final class FalseStatementRun {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final RunContext context;
  private final RandomSource random;
  private final List<String> logNames;
  private final List<ChainedFollower> tails = new ArrayList<>();
  private final List<ChainedConsumer> consumers = new ArrayList<>();
  private final double rollbackChance;

  public FalseStatementRun(Scheduler scheduler) {
    this.scheduler = scheduler;
    RandomSource shape = scheduler.getRandom();
    cluster =
        new SimulatedCluster(
            scheduler,
            ClusterSettings.createDefault(shape.pickInt(1, 2, 2))
                .withZoneCount(shape.pickInt(3, 3, 3, 5))
                .withPartitionCount(shape.pickInt(1, 2, 4)),
            new NodeOverrides(AccessPolicy.ALLOW_ALL, NodeMetrics.NONE, false, this::restartNode));
    context = new RunContext(cluster);
    random = context.random;
    logNames = IntStream.range(0, random.nextInt(1, 5)).mapToObj(index -> "log" + index).toList();
    rollbackChance = random.drawChance(0.2) ? 0 : 0.9;
  }

  /** Returns the number of calls and streams that have failed with a lost record as the cause. */
  public int getReportedLossCount() {
    return context.reportedLossCount;
  }

  /** Throws a {@link Violation} at the first invalid result. */
  public void runOutages() {
    scheduler.runUntil(cluster::hasAllVoters, RECOVERY_TIMEOUT);
    for (int count = random.nextInt(2, 5); count > 0; count--) {
      context.startApplication();
    }
    for (int index = random.nextInt(1, 4); index > 0; index--) {
      consumers.add(startConsumer("consumer" + index, /* checksPredecessors= */ true));
    }
    scheduler.runUntil(
        () -> consumers.stream().allMatch(ChainedConsumer::isRegistered), RECOVERY_TIMEOUT);
    startOperation(random.pickInt(200, 1000, 4000));
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      runForRandomTime(100, 4000);
      runOutage();
    }
    runForRandomTime(100, 10_000);
    context.isQuiescent = true;
    checkProgress();
  }

  private void restartNode(String nodeId, Throwable cause) {
    scheduler.schedule(random.drawNanos(1, 500), cluster.getNode(nodeId)::start);
  }

  private ChainedConsumer startConsumer(String name, boolean checksPredecessors) {
    var consumer = new ChainedConsumer(context, pickApplication(), name, checksPredecessors);
    consumer.startInstance();
    return consumer;
  }

  private Application pickApplication() {
    return random.pickElement(context.applications);
  }

  /** Starts random operations until the run is quiescent. */
  private void startOperation(double maxDelayMillis) {
    if (context.isQuiescent) {
      return;
    }
    Application application = pickApplication();
    String logName = random.pickElement(logNames);
    int choice = random.nextInt(10);
    if (choice < 5) {
      int appendDelayMillis = random.pickInt(100, 500, 5000);
      ChainedWriter.openLog(
          context, application, logName, writer -> writer.appendContinuously(appendDelayMillis));
    } else if (choice < 9) {
      startFollower(application, logName, /* isTail= */ choice < 7);
    } else if (application.process().isRunning()) {
      SimulatedProcess process = application.process();
      process.pause();
      scheduler.schedule(random.drawNanos(10, 15_000), process::resume);
    }
    scheduler.schedule(random.drawNanos(10, maxDelayMillis), () -> startOperation(maxDelayMillis));
  }

  private void startFollower(Application application, String logName, boolean isTail) {
    var follower = new ChainedFollower(context, application, logName);
    context.handleResult(
        application.client().openReader(logName).getRange(),
        range -> {
          if (random.drawChance(0.3)) {
            continueLastRecord(application, logName, range.endSequenceExclusive(), isTail);
            return;
          }
          long startSequence =
              random.drawChance(0.3)
                  ? range.endSequenceExclusive()
                  : range.startSequenceInclusive();
          if (isTail) {
            tails.add(follower);
            follower.startTail(startSequence);
          } else {
            follower.startStandby(startSequence);
          }
        },
        _ -> {});
  }

  /** Reads the last record, and follows the log from there after a delay that may span a loss. */
  private void continueLastRecord(
      Application reader, String logName, long endSequence, boolean isTail) {
    boolean isOfOtherClient = random.drawChance(0.5);
    Application application = isOfOtherClient ? pickApplication() : reader;
    var follower = new ChainedFollower(context, application, logName);
    context.handleResult(
        reader
            .client()
            .openReader(logName)
            .readRecords(Math.max(0, endSequence - 1), endSequence, 1),
        page -> {
          if (!page.isEmpty()) {
            context.scheduleTask(
                application, 15_000, () -> follower.continuePage(page, isTail, isOfOtherClient));
          }
        },
        failure -> context.checkReadFailure(reader, logName, failure));
  }

  /**
   * Of one partition's members, a minority stops early, one may be rolled back, and the others are
   * given up. The metadata store is down meanwhile, so no disk mark reveals the rollback.
   */
  private void runOutage() {
    List<String> nodeIds =
        new ArrayList<>(
            random.pickElement(cluster.getState().partitions()).members().stream()
                .map(Member::nodeId)
                .toList());
    Collections.shuffle(nodeIds, random);
    List<SimulatedNode> nodes = nodeIds.stream().map(cluster::getNode).toList();
    Runnable endMetadataOutage = cluster.getMetadata().addOutage(_ -> true);
    runForRandomTime(100, 200);
    createUncommittedTail(nodes.get(0));
    int middleIndex = nodes.size() / 2;
    SimulatedNode middleNode = nodes.get(middleIndex);
    List<Runnable> restoreTasks =
        nodes.subList(0, middleIndex).stream().map(this::stopNode).toList();
    runForRandomTime(1, 500);
    MemoryDisk.Snapshot snapshot = middleNode.getDisk().createSnapshot();
    runForRandomTime(500, 5000);
    nodes.subList(middleIndex, nodes.size()).forEach(SimulatedNode::crash);
    if (random.drawChance(rollbackChance)) {
      scheduler.writeTrace(middleNode, "has its disk rolled back");
      context.rollbackCount++;
      middleNode.getDisk().restoreSnapshot(snapshot);
    }
    endMetadataOutage.run();
    restoreTasks.forEach(Runnable::run);
    middleNode.start();
    runForRandomTime(1500, 3000);
    var backup = cluster.getMetadata().copyValues();
    trustDisks(
        new TrustDisks(
            nodeIds.subList(0, middleIndex + 1),
            nodeIds.subList(middleIndex + 1, nodes.size()),
            List.of(),
            false));
    runForRandomTime(500, 5000);
    if (random.drawChance(0.2)) {
      scheduler.writeTrace("the metadata store is restored to before the statement");
      cluster.restoreMetadata(backup);
    }
    nodes.subList(middleIndex + 1, nodes.size()).forEach(SimulatedNode::start);
    scheduler.runUntil(cluster::hasAllVoters, RECOVERY_TIMEOUT);
  }

  /**
   * Sometimes lets only {@code node} receive the last appends of one application. A lost open may
   * settle them as absent, and the open after the statement as committed.
   */
  private void createUncommittedTail(SimulatedNode node) {
    if (random.drawChance(0.5)) {
      SimulatedProcess process = pickApplication().process();
      Runnable endPartition =
          cluster
              .getNetwork()
              .addPartition(
                  (source, destination) ->
                      (source.equals(process.getHost()) || source.equals(node.getHost()))
                          && destination.isStorageNode()
                          && !destination.equals(node.getHost()));
      runForRandomTime(100, 600);
      scheduler.schedule(random.drawNanos(3000, 6000), endPartition);
    }
  }

  /**
   * Returns the task that restores {@code node}. An isolated one keeps its vote and connections.
   */
  private Runnable stopNode(SimulatedNode node) {
    if (random.drawChance(0.6)) {
      node.crash();
      return node::start;
    }
    return cluster
        .getNetwork()
        .addPartition(
            (source, destination) ->
                source.equals(node.getHost()) != destination.equals(node.getHost()));
  }

  private void trustDisks(TrustDisks request) {
    scheduler.writeTrace("operator sends", request);
    AdminClient admin = cluster.getOperator().createAdminClient();
    List<Object> results = new ArrayList<>();
    admin.trustDisks(request, results::add, results::add);
    scheduler.runUntil(() -> !results.isEmpty(), RECOVERY_TIMEOUT);
    admin.close();
  }

  /**
   * A loss can leave a log that cannot be opened, or whose records cannot all be read. Wherever a
   * new consumer reaches a final record, the earlier consumers and the running tails must too.
   */
  private void checkProgress() {
    scheduler.runFor(Duration.ofSeconds(16));
    Map<String, Long> finalIds = new TreeMap<>();
    Application application = context.startApplication();
    for (String logName : logNames) {
      ChainedWriter.openLog(
          context,
          application,
          logName,
          writer ->
              context.handleResult(
                  writer.appendRecord(), id -> finalIds.put(logName, id), _ -> {}));
    }
    scheduler.runUntil(() -> finalIds.size() == logNames.size(), Duration.ofSeconds(10));
    ChainedConsumer newConsumer = startConsumer("new", /* checksPredecessors= */ false);
    scheduler.runUntil(
        () -> finalIds.values().stream().allMatch(newConsumer::hasReceived), RECOVERY_TIMEOUT);
    finalIds.values().removeIf(id -> !newConsumer.hasReceived(id));
    if (context.rollbackCount == 0 && finalIds.size() < logNames.size()) {
      throw new Violation(
          Invariant.HARMLESS_TRUE_STATEMENT,
          "A log cannot be written or read after true statements: logNames=%s usableLogNames=%s"
              .formatted(logNames, finalIds.keySet()),
          null);
    }
    scheduler.writeTrace("readable final records:", finalIds, "of", logNames);
    scheduler.runUntil(
        () -> findLaggingReader(finalIds, newConsumer) == null, Duration.ofSeconds(90));
    String laggingReader = findLaggingReader(finalIds, newConsumer);
    if (laggingReader != null) {
      throw new Violation(
          Invariant.NO_SILENT_STALL,
          "A reader has neither failed nor received the final record: " + laggingReader,
          null);
    }
  }

  private @Nullable String findLaggingReader(
      Map<String, Long> finalIds, ChainedConsumer newConsumer) {
    for (Map.Entry<String, Long> last : finalIds.entrySet()) {
      for (ChainedConsumer consumer : consumers) {
        if (!consumer.hasReceived(last.getValue()) && !consumer.needsSkip(last.getKey())) {
          return consumer + " log=" + last.getKey();
        }
      }
      for (ChainedFollower tail : tails) {
        if (tail.getLogName().equals(last.getKey())
            && tail.isBehind(last.getValue())
            && !isAtReleasedRecord(tail, last.getValue(), newConsumer)) {
          return tail.toString();
        }
      }
    }
    return null;
  }

  /** A lost truncation makes the log list released records again, for which a tail waits. */
  private boolean isAtReleasedRecord(
      ChainedFollower tail, long finalId, ChainedConsumer newConsumer) {
    long nextId = context.findSuccessorId(tail.getLastId(), finalId);
    return context.rollbackCount > 0
        && nextId != ChainedRecord.NO_ID
        && !newConsumer.hasReceived(nextId);
  }

  private void runForRandomTime(long minMillis, long maxMillis) {
    scheduler.runFor(Duration.ofMillis(random.nextLong(minMillis, maxMillis)));
  }
}
