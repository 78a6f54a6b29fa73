package io.puffinwal.client.quorum;

import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.cluster.ClusterView;
import io.puffinwal.client.cluster.Counters;
import io.puffinwal.client.cluster.Scope;
import io.puffinwal.client.cluster.Watcher;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.rpc.NodeChannel;
import io.puffinwal.protocol.runtime.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads a prefix of a range of a segment from any node that may hold it, and verifies the
 * checksums. Retries until the scope ends. Not thread-safe.
 */
public final class RecordFetcher implements Watcher {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** Ticks without a response after which one more node is asked. */
  private static final int HEDGE_TICKS = 4;

  private final ClusterView cluster;
  private final Scope scope;
  private final Read read;
  private final TrafficClass trafficClass;
  private final Consumer<RecordBatch> onRecords;
  private final Runnable onDiscarded;
  private final List<NodeChannel> pendingChannels = new ArrayList<>();
  private Iterator<String> candidates = Collections.emptyIterator();
  private long hedgeTick;
  private int refusalCount;
  private boolean isFinished;

  private RecordFetcher(
      ClusterView cluster,
      Scope scope,
      Read read,
      TrafficClass trafficClass,
      Consumer<RecordBatch> onRecords,
      Runnable onDiscarded) {
    this.cluster = cluster;
    this.scope = scope;
    this.read = read;
    this.trafficClass = trafficClass;
    this.onRecords = onRecords;
    this.onDiscarded = onDiscarded;
  }

  /**
   * Asks one node at a time, the nearest first, in the bulk traffic class.
   *
   * @param onRecords receives at least one record, in a batch that is valid only during the call
   * @param onDiscarded called instead if the first record has been trimmed or deleted
   */
  public static void fetchFromNearest(
      ClusterView cluster,
      Scope scope,
      Read read,
      Consumer<RecordBatch> onRecords,
      Runnable onDiscarded) {
    new RecordFetcher(cluster, scope, read, TrafficClass.BULK, onRecords, onDiscarded).start();
  }

  /** Like {@link #fetchFromNearest}, but asks all nodes at once, because a takeover is waiting. */
  static void fetchFromAll(
      ClusterView cluster,
      Scope scope,
      Read read,
      Consumer<RecordBatch> onRecords,
      Runnable onDiscarded) {
    new RecordFetcher(cluster, scope, read, TrafficClass.CONTROL, onRecords, onDiscarded).start();
  }

  /** Returns the index of the client's own zone, or else of one that depends on {@code id}. */
  static int getPreferredZoneIndex(ClusterView cluster, QuorumLogId id) {
    List<String> zones = cluster.getState().zones();
    int zoneIndex = zones.indexOf(cluster.getSettings().zone());
    return zoneIndex >= 0 ? zoneIndex : Math.floorMod(id.getStableHash(), zones.size());
  }

  @Override
  public void handleTick() {
    if (!isActive()) {
      return;
    }
    if (cluster.getTick() >= hedgeTick
        || pendingChannels.stream().noneMatch(NodeChannel::isResponsive)) {
      if (candidates.hasNext()) {
        askCandidates();
      } else {
        cluster.suspectStaleState();
        startRound();
      }
    }
  }

  private void start() {
    cluster.addWatcher(this);
    startRound();
  }

  private void startRound() {
    Membership membership = cluster.getState().getMembership(read.id().partition());
    List<String> nodeIds = new ArrayList<>();
    membership.members().forEach(member -> nodeIds.add(member.nodeId()));
    Collections.rotate(nodeIds, -getPreferredZoneIndex(cluster, read.id()));
    nodeIds.addAll(membership.formerNodeIds());
    nodeIds.sort(Comparator.comparing(nodeId -> !isResponsive(nodeId)));
    candidates = nodeIds.iterator();
    refusalCount = 0;
    askCandidates();
  }

  /** The control channel is in constant use, so it usually detects a silent node first. */
  private boolean isResponsive(String nodeId) {
    return cluster.getChannel(nodeId, trafficClass).isResponsive()
        && cluster.getChannel(nodeId, TrafficClass.CONTROL).isResponsive();
  }

  private void askCandidates() {
    hedgeTick = cluster.getTick() + HEDGE_TICKS;
    while (candidates.hasNext()) {
      NodeChannel channel = cluster.getChannel(candidates.next(), trafficClass);
      if (!pendingChannels.contains(channel)) {
        pendingChannels.add(channel);
        channel.request(read, REQUEST_TIMEOUT, response -> handleResponse(channel, response));
        if (trafficClass == TrafficClass.BULK) {
          return;
        }
      }
    }
  }

  private void handleResponse(NodeChannel channel, Message response) {
    pendingChannels.remove(channel);
    if (!isActive()) {
      return;
    }
    if (response instanceof Records records) {
      handleRecords(channel, records);
    } else if (response instanceof Failure failure) {
      scope.recordProblem(failure.description());
      if (ClusterView.isPermanent(failure) && ++refusalCount >= cluster.getState().zones().size()) {
        scope.fail(new RequestRefusedException(failure.description()));
      }
    }
    if (isActive()) {
      askCandidates();
    }
  }

  private void handleRecords(NodeChannel channel, Records response) {
    RecordBatch records = response.records().slice(0, read.endIndexExclusive());
    if (response.result() == Result.TRIMMED || response.result() == Result.DELETED) {
      finish();
      onDiscarded.run();
    } else if (response.result() != Result.OK
        || records.count() == 0
        || records.firstIndex() != read.startIndexInclusive()) {
      recordProblem(channel, "answered " + response.result());
    } else if (!records.isIntact(read.id())) {
      cluster.getCounters().add(Counters.Name.CHECKSUM_FAILURES, 1);
      recordProblem(channel, "sent a record with a wrong checksum");
    } else {
      finish();
      onRecords.accept(records);
    }
  }

  private void recordProblem(NodeChannel channel, String problem) {
    scope.recordProblem(
        "%s %s: segment=%s index=%d"
            .formatted(channel.getNodeId(), problem, read.id(), read.startIndexInclusive()));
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
