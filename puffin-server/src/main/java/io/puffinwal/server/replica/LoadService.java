package io.puffinwal.server.replica;

import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.DeclareLoad;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.NodeLoad;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.Session;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Sums the append loads that writers declare, so that each can choose lightly loaded nodes. Unlike
 * a measured rate, the sum shows a writer's move at once, so writers do not all pick the same node.
 */
public final class LoadService {
  /** See the queue delays of {@link NodeLoad}. */
  public record QueueDelay(
      long currentMicros, long peakMicros, long meanMicros, long peakMeanMicros) {}

  private static final DeclareLoad NO_LOAD = new DeclareLoad(0, 0);

  private final LogStore store;
  private final FailedLinkTable failedLinks;
  private final EventLoop loop;
  private final ClusterStateStore cluster;
  private final AdmissionLimit limit = new AdmissionLimit();
  private final LoopLimit loopLimit;
  private final DepartureHistory departures = new DepartureHistory();
  private final Map<Session, DeclareLoad> loadBySession = new HashMap<>();

  /** The start times of the loads that {@link #loopLimit} may not have measured yet. */
  private final Map<Session, Long> arrivalNanosBySession = new HashMap<>();

  private long totalKibPerSecond;
  private long delayedKibPerSecond;

  public LoadService(NodeContext context) {
    store = context.store();
    failedLinks = new FailedLinkTable(context);
    loop = context.loop();
    cluster = context.cluster();
    loopLimit = new LoopLimit(loop);
  }

  public void start(Dispatcher dispatcher, Supplier<QueueDelay> queueDelay) {
    loopLimit.start();
    dispatcher.register(
        MessageType.DECLARE_LOAD,
        DeclareLoad.class,
        (session, requestId, request) ->
            handleDeclareLoad(session, requestId, request, queueDelay.get()));
  }

  /** Returns the partitions for which writers have declared a load. */
  public Set<Integer> listLoadedPartitions() {
    return loadBySession.values().stream()
        .filter(load -> load.kibPerSecond() > 0)
        .map(DeclareLoad::partition)
        .collect(Collectors.toSet());
  }

  /** Returns the nodes that writers have recently declared unreachable. */
  public List<NodeCheck.FailedLink> listFailedLinks() {
    return failedLinks.listLinks();
  }

  private void handleDeclareLoad(
      Session session, long requestId, DeclareLoad request, QueueDelay queueDelay) {
    request.unreachableNodeIds().forEach(nodeId -> failedLinks.recordLink(session, nodeId));
    if (!loadBySession.containsKey(session)) {
      session.addCloseListener(() -> removeSession(session));
    }
    replaceLoad(
        session, Objects.requireNonNullElse(loadBySession.put(session, request), NO_LOAD), request);
    long otherKibPerSecond = totalKibPerSecond - request.kibPerSecond();
    StoreStatistics statistics = store.getStatistics();
    int livePercent = (int) (100 * statistics.liveBytes() / statistics.capacityBytes());
    boolean hasFieldsOfLevel7 =
        cluster.getState().featureLevel() >= Release.RELEASE_041_FEATURE_LEVEL;
    session.respond(
        requestId,
        new NodeLoad(
            otherKibPerSecond,
            livePercent,
            store.isFull(),
            limit.getMaxKibPerSecond(),
            queueDelay.currentMicros(),
            queueDelay.peakMicros(),
            hasFieldsOfLevel7 ? queueDelay.meanMicros() : 0,
            hasFieldsOfLevel7 ? queueDelay.peakMeanMicros() : 0,
            hasFieldsOfLevel7 ? loopLimit.computeKibPerSecond(computeMeasuredKibPerSecond()) : 0,
            hasFieldsOfLevel7 && departures.hasLostWriters(loop.getNanoTime()),
            hasFieldsOfLevel7 && departures.hasRecentDeparture(loop.getNanoTime())));
  }

  private long computeMeasuredKibPerSecond() {
    long nowNanos = loop.getNanoTime();
    arrivalNanosBySession
        .values()
        .removeIf(nanos -> nowNanos - nanos >= LoopLimit.MEASUREMENT_NANOS);
    return totalKibPerSecond
        - arrivalNanosBySession.keySet().stream()
            .mapToLong(session -> loadBySession.getOrDefault(session, NO_LOAD).kibPerSecond())
            .sum();
  }

  private void removeSession(Session session) {
    arrivalNanosBySession.remove(session);
    replaceLoad(session, Objects.requireNonNull(loadBySession.remove(session)), NO_LOAD);
  }

  private void replaceLoad(Session session, DeclareLoad previous, DeclareLoad next) {
    if (previous.kibPerSecond() == 0 && next.kibPerSecond() > 0) {
      limit.recordArrival(totalKibPerSecond, loop.getNanoTime());
      arrivalNanosBySession.put(session, loop.getNanoTime());
    } else if (previous.kibPerSecond() > 0 && next.kibPerSecond() == 0 && next.isDelayed()) {
      departures.recordDeparture(
          previous.kibPerSecond(), totalKibPerSecond - previous.kibPerSecond(), loop.getNanoTime());
    }
    totalKibPerSecond += (long) next.kibPerSecond() - previous.kibPerSecond();
    delayedKibPerSecond += getDelayedKibPerSecond(next) - getDelayedKibPerSecond(previous);
    limit.recordLoad(totalKibPerSecond, delayedKibPerSecond, loop.getNanoTime());
  }

  private static long getDelayedKibPerSecond(DeclareLoad load) {
    return load.isDelayed() ? load.kibPerSecond() : 0;
  }
}
