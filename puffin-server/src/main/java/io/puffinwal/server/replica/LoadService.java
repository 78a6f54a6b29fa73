package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.DeclareLoad;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.NodeLoad;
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

  private final LogStore store;
  private final FailedLinkTable failedLinks;
  private final CapacityEstimator capacityEstimator;
  private final Map<Session, DeclareLoad> loadBySession = new HashMap<>();
  private long totalKibPerSecond;

  public LoadService(NodeContext context) {
    store = context.store();
    failedLinks = new FailedLinkTable(context);
    capacityEstimator = new CapacityEstimator(context.loop(), () -> totalKibPerSecond);
  }

  public void start(Dispatcher dispatcher, Supplier<QueueDelay> queueDelay) {
    capacityEstimator.start();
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
    DeclareLoad previous = loadBySession.put(session, request);
    if (previous == null) {
      session.addCloseListener(() -> removeSession(session));
    }
    long otherKibPerSecond = totalKibPerSecond - (previous == null ? 0 : previous.kibPerSecond());
    totalKibPerSecond = otherKibPerSecond + request.kibPerSecond();
    StoreStatistics statistics = store.getStatistics();
    int livePercent = (int) (100 * statistics.liveBytes() / statistics.capacityBytes());
    session.respond(
        requestId,
        new NodeLoad(
            otherKibPerSecond,
            livePercent,
            store.isFull(),
            capacityEstimator.getMaxKibPerSecond(),
            queueDelay.currentMicros(),
            queueDelay.peakMicros()));
  }

  private void removeSession(Session session) {
    totalKibPerSecond -= Objects.requireNonNull(loadBySession.remove(session)).kibPerSecond();
  }
}
