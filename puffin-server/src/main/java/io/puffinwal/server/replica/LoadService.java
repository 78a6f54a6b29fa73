package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.DeclareLoad;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.NodeLoad;
import io.puffinwal.runtime.EventLoop;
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
  /** See {@link NodeLoad#queueDelayMicros} and {@link NodeLoad#peakQueueDelayMicros}. */
  public record QueueDelay(long currentMicros, long peakMicros) {}

  private static final DeclareLoad NO_LOAD = new DeclareLoad(0, 0);

  private final LogStore store;
  private final FailedLinkTable failedLinks;
  private final EventLoop loop;
  private final AdmissionLimit limit = new AdmissionLimit();
  private final Map<Session, DeclareLoad> loadBySession = new HashMap<>();
  private long totalKibPerSecond;
  private long delayedKibPerSecond;

  public LoadService(NodeContext context) {
    store = context.store();
    failedLinks = new FailedLinkTable(context);
    loop = context.loop();
  }

  public void start(Dispatcher dispatcher, Supplier<QueueDelay> queueDelay) {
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
    replaceLoad(Objects.requireNonNullElse(loadBySession.put(session, request), NO_LOAD), request);
    long otherKibPerSecond = totalKibPerSecond - request.kibPerSecond();
    StoreStatistics statistics = store.getStatistics();
    int livePercent = (int) (100 * statistics.liveBytes() / statistics.capacityBytes());
    session.respond(
        requestId,
        new NodeLoad(
            otherKibPerSecond,
            livePercent,
            store.isFull(),
            limit.getMaxKibPerSecond(),
            queueDelay.currentMicros(),
            queueDelay.peakMicros()));
  }

  private void removeSession(Session session) {
    replaceLoad(Objects.requireNonNull(loadBySession.remove(session)), NO_LOAD);
  }

  private void replaceLoad(DeclareLoad previous, DeclareLoad next) {
    if (previous.kibPerSecond() == 0 && next.kibPerSecond() > 0) {
      limit.recordArrival(totalKibPerSecond, loop.getNanoTime());
    }
    totalKibPerSecond += (long) next.kibPerSecond() - previous.kibPerSecond();
    delayedKibPerSecond += getDelayedKibPerSecond(next) - getDelayedKibPerSecond(previous);
    limit.recordLoad(totalKibPerSecond, delayedKibPerSecond, loop.getNanoTime());
  }

  private static long getDelayedKibPerSecond(DeclareLoad load) {
    return load.isDelayed() ? load.kibPerSecond() : 0;
  }
}
