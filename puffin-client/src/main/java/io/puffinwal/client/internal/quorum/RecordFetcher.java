package io.puffinwal.client.internal.quorum;

import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.Watcher;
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
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads a prefix of a range of a segment for a takeover, from any node that holds it, and verifies
 * the checksums. Retries until the scope ends. Not thread-safe.
 */
public final class RecordFetcher implements Watcher {
  private static final Duration URGENT_TIMEOUT = Duration.ofSeconds(2);

  /** Ticks without a response after which the nodes that have failed are asked again. */
  private static final int HEDGE_TICKS = 4;

  private final ClusterView cluster;
  private final Scope scope;
  private final Read read;
  private final Consumer<RecordBatch> onRecords;
  private final Runnable onDiscarded;
  private final Runnable onRetry;
  private final List<String> pendingNodeIds = new ArrayList<>();
  private long hedgeTick;

  private int refusalCount;
  private boolean hasAskedAllNodes;
  private boolean isFinished;

  /**
   * Prepares a read.
   *
   * @param onRecords receives at least one record, in a batch that is valid only during the call
   * @param onDiscarded called instead if the first record has been trimmed or deleted
   * @param onRetry called each time that all nodes are asked again
   */
  public RecordFetcher(
      ClusterView cluster,
      Scope scope,
      Read read,
      Consumer<RecordBatch> onRecords,
      Runnable onDiscarded,
      Runnable onRetry) {
    this.cluster = cluster;
    this.scope = scope;
    this.read = read;
    this.onRecords = onRecords;
    this.onDiscarded = onDiscarded;
    this.onRetry = onRetry;
  }

  /**
   * Asks {@code holderNodeIds} in the control traffic class, because a takeover is waiting. All
   * other nodes are asked once those have failed or are slow.
   */
  void startUrgentRead(List<String> holderNodeIds) {
    cluster.addWatcher(this);
    hedgeTick = cluster.getTick() + HEDGE_TICKS;
    holderNodeIds.forEach(this::askNode);
    widenReadIfNeeded();
  }

  private void widenReadIfNeeded() {
    if (!hasAskedAllNodes && isActive() && !hasResponsivePendingNode()) {
      startRound();
    }
  }

  @Override
  public void handleTick() {
    if (isActive() && (cluster.getTick() >= hedgeTick || !hasResponsivePendingNode())) {
      cluster.suspectStaleState();
      startRound();
      onRetry.run();
    }
  }

  private void startRound() {
    Membership membership = cluster.getState().getMembership(read.id().partition());
    hasAskedAllNodes = true;
    refusalCount = 0;
    hedgeTick = cluster.getTick() + HEDGE_TICKS;
    membership.members().forEach(member -> askNode(member.nodeId()));
    membership.formerNodeIds().forEach(this::askNode);
  }

  private boolean hasResponsivePendingNode() {
    return pendingNodeIds.stream()
        .anyMatch(nodeId -> cluster.getChannel(nodeId, TrafficClass.CONTROL).isResponsive());
  }

  private void askNode(String nodeId) {
    if (!pendingNodeIds.contains(nodeId)) {
      pendingNodeIds.add(nodeId);
      cluster
          .getChannel(nodeId, TrafficClass.CONTROL)
          .request(read, URGENT_TIMEOUT, response -> handleResponse(nodeId, response));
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
    widenReadIfNeeded();
    if (isActive() && !hasResponsivePendingNode()) {
      scope.reportBlocked();
    }
  }

  private void handleRecords(String nodeId, Records response) {
    RecordBatch records = read.selectRecords(response);
    if (response.result() == Result.TRIMMED || response.result() == Result.DELETED) {
      finish();
      onDiscarded.run();
    } else if (records.count() == 0) {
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
