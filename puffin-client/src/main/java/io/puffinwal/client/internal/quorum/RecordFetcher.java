package io.puffinwal.client.internal.quorum;

import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a prefix of a range of a segment from any node that may hold it, and verifies the
 * checksums. Retries until the scope ends. Not thread-safe.
 */
public final class RecordFetcher implements Watcher {
  private static final Duration URGENT_TIMEOUT = Duration.ofSeconds(2);

  /** Ticks without a response after which one more node is asked. */
  private static final int HEDGE_TICKS = 4;

  private final ClusterView cluster;
  private final Scope scope;
  private final Read read;
  private final Consumer<RecordBatch> onRecords;
  private final Runnable onDiscarded;
  private final List<String> pendingNodeIds = new ArrayList<>();
  private final List<String> candidateNodeIds = new ArrayList<>();

  /** Null for an urgent read. */
  private @Nullable Function<String, ReadWindow> windowByNodeId;

  /** Waiting for one of these says nothing about progress, because it has failed this read. */
  private final List<String> failedNodeIds = new ArrayList<>(0);

  private long hedgeTick;

  private int refusalCount;
  private boolean isFinished;

  /**
   * Prepares a read.
   *
   * @param onRecords receives at least one record, in a batch that is valid only during the call
   * @param onDiscarded called instead if the first record has been trimmed or deleted
   */
  public RecordFetcher(
      ClusterView cluster,
      Scope scope,
      Read read,
      Consumer<RecordBatch> onRecords,
      Runnable onDiscarded) {
    this.cluster = cluster;
    this.scope = scope;
    this.read = read;
    this.onRecords = onRecords;
    this.onDiscarded = onDiscarded;
  }

  /** Returns the index of the client's own zone, or else of one that depends on {@code id}. */
  static int getPreferredZoneIndex(ClusterView cluster, QuorumLogId id) {
    List<String> zones = cluster.getState().zones();
    int zoneIndex = zones.indexOf(cluster.getSettings().zone());
    return zoneIndex >= 0 ? zoneIndex : Math.floorMod(id.getStableHash(), zones.size());
  }

  /** Asks one node at a time, the nearest first, in the bulk traffic class. */
  public void startBulkRead(Function<String, ReadWindow> windows) {
    windowByNodeId = windows;
    start();
  }

  /** Asks all nodes at once in the control traffic class, because a takeover is waiting. */
  void startUrgentRead() {
    start();
  }

  @Override
  public void handleTick() {
    if (!isActive()) {
      return;
    }
    Function<String, ReadWindow> windows = windowByNodeId;
    if (windows != null
        && pendingNodeIds.stream()
            .filter(nodeId -> !failedNodeIds.contains(nodeId))
            .map(windows)
            .anyMatch(ReadWindow::isProgressing)) {
      cluster.getOperations().restartTimeout(scope);
      // The read is only queued there, and a hedge would make a second disk read it too.
      hedgeTick = cluster.getTick() + HEDGE_TICKS;
    }
    if (cluster.getTick() < hedgeTick && hasResponsivePendingNode()) {
      return;
    }
    if (!candidateNodeIds.isEmpty()) {
      askCandidates();
    } else {
      cluster.suspectStaleState();
      startRound();
    }
  }

  private void start() {
    cluster.addWatcher(this);
    startRound();
  }

  private void startRound() {
    Membership membership = cluster.getState().getMembership(read.id().partition());
    membership.members().forEach(member -> candidateNodeIds.add(member.nodeId()));
    Collections.rotate(candidateNodeIds, -getPreferredZoneIndex(cluster, read.id()));
    candidateNodeIds.addAll(membership.formerNodeIds());
    candidateNodeIds.removeAll(pendingNodeIds);
    candidateNodeIds.sort(Comparator.comparing(nodeId -> !isResponsive(nodeId)));

    refusalCount = 0;
    askCandidates();
  }

  /** The control channel is in constant use, so it detects a silent node first. */
  private boolean isResponsive(String nodeId) {
    return cluster.getChannel(nodeId, TrafficClass.CONTROL).isResponsive()
        && (windowByNodeId == null || cluster.getChannel(nodeId, TrafficClass.BULK).isResponsive());
  }

  private boolean hasResponsivePendingNode() {
    return pendingNodeIds.stream().anyMatch(this::isResponsive);
  }

  /** A hedged read never queues, so hedging stops when the other nodes are busy too. */
  private void askCandidates() {
    hedgeTick = cluster.getTick() + HEDGE_TICKS;
    boolean isHedge = hasResponsivePendingNode();
    for (String nodeId : List.copyOf(candidateNodeIds)) {
      ReadWindow window = windowByNodeId == null ? null : windowByNodeId.apply(nodeId);
      if (window != null && isHedge && !window.hasCapacity()) {
        continue;
      }
      candidateNodeIds.remove(nodeId);
      pendingNodeIds.add(nodeId);
      Consumer<Message> callback = response -> handleResponse(nodeId, response);
      if (window != null) {
        window.submit(read, this::isActive, callback);
        return;
      }
      cluster.getChannel(nodeId, TrafficClass.CONTROL).request(read, URGENT_TIMEOUT, callback);
    }
  }

  private void handleResponse(String nodeId, Message response) {
    pendingNodeIds.remove(nodeId);
    if (!isActive()) {
      return;
    }
    if (response instanceof Records records) {
      handleRecords(nodeId, records);
    } else if (response instanceof Failure failure) {
      scope.recordProblem(failure.description());
      if (ClusterView.isPermanent(failure) && ++refusalCount >= cluster.getState().zones().size()) {
        scope.fail(new RequestRefusedException(failure.description()));
      }
    }
    if (isActive()) {
      if (!failedNodeIds.contains(nodeId)) {
        failedNodeIds.add(nodeId);
      }
      askCandidates();
    }
  }

  private void handleRecords(String nodeId, Records response) {
    RecordBatch records = response.records().slice(0, read.endIndexExclusive());
    if (response.result() == Result.TRIMMED || response.result() == Result.DELETED) {
      finish();
      onDiscarded.run();
    } else if (response.result() != Result.OK
        || records.count() == 0
        || records.firstIndex() != read.startIndexInclusive()) {
      recordProblem(nodeId, "answered " + response.result());
    } else if (!records.isIntact(read.id())) {
      cluster.getCounters().add(Counters.Name.CHECKSUM_FAILURES, 1);
      recordProblem(nodeId, "sent a record with a wrong checksum");
    } else {
      finish();
      onRecords.accept(records);
    }
  }

  private void recordProblem(String nodeId, String problem) {
    scope.recordProblem(
        "%s %s: segment=%s index=%d"
            .formatted(nodeId, problem, read.id(), read.startIndexInclusive()));
  }

  private boolean isActive() {
    if (!isFinished && scope.isEnded()) {
      finish();
    }
    return !isFinished;
  }

  private void finish() {
    isFinished = true;
    cluster.removeWatcher(this);
  }
}
