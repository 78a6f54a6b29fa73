package io.puffinwal.client.internal.reader;

import static java.util.Objects.requireNonNull;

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
import io.puffinwal.runtime.AsyncSemaphore.Permit;
import io.puffinwal.runtime.AsyncSemaphore.Requester;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies one page from any node that may hold it, the nearest first. When the page
 * arrives or its scope ends, its other requests are cancelled. Not thread-safe.
 *
 * <p>Invariant: a page keeps its permit beyond a tick only while a responsive node has its request,
 * so pages of unreachable partitions delay no others.
 */
final class PageFetcher implements Watcher {
  /** One more node is asked once the pending ones have delivered no page for this long. */
  private static final int HEDGE_TICKS = 4;

  /** A request of this age is hedged in any case, and is repeated if its node delivers nothing. */
  private static final int OVERDUE_TICKS = 100;

  private record Attempt(String nodeId, long startTick, RequestScope scope) {}

  private final ClusterView cluster;
  private final PageScheduler scheduler;
  private final Scope scope;
  private final Read read;
  private final SchedulingGroup group;
  private final long weight;
  private final Requester requester;
  private final Consumer<RecordBatch> onRecords;
  private final Runnable onDiscarded;
  private final RequestScope requests = new RequestScope();
  private final List<Attempt> attempts = new ArrayList<>(1);
  private final List<String> candidateNodeIds = new ArrayList<>();

  /** Other pages from these nodes are no progress for this one, which they have failed. */
  private final List<String> failedNodeIds = new ArrayList<>(0);

  /** Carries the timeout, from the first permit on. */
  private @Nullable Scope operation;

  private @Nullable Permit permit;
  private boolean isAwaitingPermit;
  private long lastSendTick;
  private long hedgeTick;
  private int refusalCount;
  private int notStoredCount;
  private Runnable absenceListener = () -> {};

  /**
   * Prepares a read, which ends {@code scope} before it calls back.
   *
   * @param onRecords receives at least one record, in a batch that is valid only during the call
   * @param onDiscarded called instead if the first record has been trimmed or deleted
   */
  PageFetcher(
      ClusterView cluster,
      PageScheduler scheduler,
      Scope scope,
      PageRequest request,
      Requester requester,
      Consumer<RecordBatch> onRecords,
      Runnable onDiscarded) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.scope = scope;
    this.requester = requester;
    this.onRecords = onRecords;
    this.onDiscarded = onDiscarded;
    read = request.createRead();
    group = request.group();
    long recordCount = read.endIndexExclusive() - read.startIndexInclusive();
    weight = scheduler.estimateWeight(recordCount, request.recordBytes(), read.maxBytes());
    scope.addEndListener(this::releaseResources);
  }

  /**
   * Runs {@code listener} once as many nodes as a quorum have answered that they lack the page,
   * which all do after its segment's tombstone has expired. The read continues.
   */
  void setAbsenceListener(Runnable listener) {
    absenceListener = listener;
  }

  /** Starts the read if a permit is free and no other page waits for one. */
  boolean tryStartRead() {
    Permit acquired = scheduler.getInFlightBytes().tryAcquirePermit(group, weight);
    if (acquired != null) {
      handlePermit(acquired);
    }
    return acquired != null;
  }

  /** Starts or resumes the read in its turn. */
  void startRead() {
    if (!tryStartRead()) {
      isAwaitingPermit = true;
      requester.acquirePermit(group, weight, requests, this::handlePermit);
    }
  }

  @Override
  public void handleTick() {
    if (scope.isEnded() || isAwaitingPermit) {
      return;
    }
    long tick = cluster.getTick();
    if (attempts.stream().anyMatch(this::isProgressing)) {
      // The read is only queued there, and a hedge would make a second disk read it too.
      cluster.getOperations().restartTimeout(requireNonNull(operation));
      hedgeTick = Math.min(tick + HEDGE_TICKS, lastSendTick + OVERDUE_TICKS);
    }
    if (attempts.stream().anyMatch(this::isReceiving)) {
      cluster.getOperations().restartTimeout(requireNonNull(operation));
    }
    if (tick < hedgeTick && hasResponsiveAttempt()) {
      return;
    }
    if (candidateNodeIds.isEmpty()) {
      cluster.suspectStaleState();
      attempts.stream().filter(this::isLost).toList().forEach(attempt -> attempt.scope.close());
      listCandidates();
    }
    askNextCandidate();
  }

  private void handlePermit(Permit acquired) {
    permit = acquired;
    isAwaitingPermit = false;
    if (operation == null) {
      operation =
          cluster.getOperations().startOperation("Reading records", read.id().name(), scope::fail);
      operation.forwardProblemsTo(scope);
      cluster.addWatcher(this);
      listCandidates();
    }
    askNextCandidate();
  }

  private void listCandidates() {
    Membership membership = cluster.getState().getMembership(read.id().partition());
    membership.members().forEach(member -> candidateNodeIds.add(member.nodeId()));
    Collections.rotate(candidateNodeIds, -cluster.getPreferredZoneIndex(read.id()));
    candidateNodeIds.addAll(membership.formerNodeIds());
    attempts.forEach(attempt -> candidateNodeIds.remove(attempt.nodeId));
    refusalCount = 0;
  }

  private void askNextCandidate() {
    while (!candidateNodeIds.isEmpty() && !scope.isEnded() && !isAwaitingPermit) {
      NodeChannel unresponsive = findUnresponsiveChannel(candidateNodeIds.get(0));
      if (unresponsive != null) {
        String nodeId = candidateNodeIds.remove(0);
        Failure failure = unresponsive.getLastFailure();
        recordFailure(failure != null ? failure : createFailure(nodeId, "is unresponsive"));
      } else if (permit == null) {
        startRead();
        return;
      } else {
        sendRead(candidateNodeIds.remove(0));
        return;
      }
    }
    if (!hasResponsiveAttempt()) {
      releasePermit();
      if (!isAwaitingPermit && !scope.isEnded()) {
        scope.reportBlocked();
      }
    }
  }

  private void sendRead(String nodeId) {
    lastSendTick = cluster.getTick();
    hedgeTick = lastSendTick + HEDGE_TICKS;
    RequestScope request =
        requests.openChild(() -> attempts.removeIf(attempt -> attempt.scope.isClosed()));
    attempts.add(new Attempt(nodeId, lastSendTick, request));
    cluster
        .getChannel(nodeId, TrafficClass.BULK)
        .request(read, Read.TIMEOUT, request, response -> handleResponse(nodeId, response));
  }

  private void handleResponse(String nodeId, Message response) {
    if (response instanceof Records records) {
      handleRecords(nodeId, records);
    } else if (response instanceof Failure failure) {
      recordFailure(failure);
    }
    if (!scope.isEnded()) {
      if (!failedNodeIds.contains(nodeId)) {
        failedNodeIds.add(nodeId);
      }
      askNextCandidate();
    }
  }

  private void handleRecords(String nodeId, Records response) {
    RecordBatch records = read.selectRecords(response);
    if (response.result() == Result.TRIMMED || response.result() == Result.DELETED) {
      scope.end();
      onDiscarded.run();
    } else if (records.count() == 0) {
      recordFailure(createFailure(nodeId, "answered " + response.result()));
      if (response.result() == Result.NOT_STORED
          && ++notStoredCount == cluster.getControlRoute(read.id().partition()).getQuorumSize()) {
        absenceListener.run();
      }
    } else if (records.isIntact(read.id())) {
      scheduler.recordDelivery(nodeId, records);
      scope.end();
      onRecords.accept(records);
    } else {
      cluster.getCounters().add(Counters.Name.CHECKSUM_FAILURES, 1);
      recordFailure(createFailure(nodeId, "sent a record with a wrong checksum"));
    }
  }

  private void recordFailure(Failure failure) {
    requireNonNull(operation).recordProblem(failure.description());
    if (ClusterView.isPermanent(failure) && ++refusalCount >= cluster.getState().zones().size()) {
      scope.fail(new RequestRefusedException(failure.description()));
    }
  }

  private Failure createFailure(String nodeId, String problem) {
    return Failure.ofUnavailable(
        nodeId + " " + problem + ": segment=" + read.id() + " index=" + read.startIndexInclusive());
  }

  private boolean isProgressing(Attempt attempt) {
    return !failedNodeIds.contains(attempt.nodeId)
        && scheduler.hasDeliveredWithin(attempt.nodeId, 1);
  }

  private boolean isReceiving(Attempt attempt) {
    return !failedNodeIds.contains(attempt.nodeId)
        && cluster.getChannel(attempt.nodeId, TrafficClass.BULK).isReceivingMessage();
  }

  private boolean isLost(Attempt attempt) {
    return cluster.getTick() - attempt.startTick >= OVERDUE_TICKS
        && !isReceiving(attempt)
        && !scheduler.hasDeliveredWithin(attempt.nodeId, OVERDUE_TICKS);
  }

  private boolean hasResponsiveAttempt() {
    return attempts.stream().anyMatch(attempt -> findUnresponsiveChannel(attempt.nodeId) == null);
  }

  /** Queries use the control channel to every zone, so it often detects a silent node first. */
  private @Nullable NodeChannel findUnresponsiveChannel(String nodeId) {
    NodeChannel control = cluster.getChannel(nodeId, TrafficClass.CONTROL);
    NodeChannel channel =
        control.isResponsive() ? cluster.getChannel(nodeId, TrafficClass.BULK) : control;
    return channel.isResponsive() ? null : channel;
  }

  private void releasePermit() {
    if (permit != null) {
      permit.release();
      permit = null;
    }
  }

  private void releaseResources() {
    requests.close();
    releasePermit();
    if (operation != null) {
      operation.end();
      cluster.removeWatcher(this);
    }
  }
}
