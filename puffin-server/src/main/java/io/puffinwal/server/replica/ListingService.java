package io.puffinwal.server.replica;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.JoinRead;
import io.puffinwal.protocol.message.ListMetadataLogs;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.ReplicaPage;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.metadata.Lineage;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.InvalidRequestException;
import io.puffinwal.server.session.Session;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Lists the replicas of a partition: all of them for a joiner, and metadata logs for a client. */
public final class ListingService {
  /** Bounds the time for which a page occupies the event loop. Each costs a join a round trip. */
  private static final int MAX_PAGE_REPLICA_COUNT = 512;

  private record Joiner(long sessionId, int partition) {}

  /** The latest read of each joiner that knows a later generation than this node. */
  private final Map<Joiner, Runnable> deferredReads = new LinkedHashMap<>();

  private final EventLoop loop;
  private final ClusterStateStore cluster;
  private final ReplicaTable table;
  private final DurabilityQueue durability;

  public ListingService(NodeContext context) {
    loop = context.loop();
    cluster = context.cluster();
    table = context.table();
    durability = context.durability();
    context.cluster().addListener(state -> resumeDeferredReads());
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        MessageType.JOIN_READ,
        JoinRead.class,
        (session, requestId, request) ->
            scheduleRead(() -> handleJoinRead(session, requestId, request)));
    dispatcher.register(
        MessageType.LIST_METADATA_LOGS, ListMetadataLogs.class, this::handleListMetadataLogs);
  }

  /**
   * R18. The node has reached the joiner's generation before any state is read, so every
   * acknowledgement or grant that counts in an earlier membership is in one of the pages.
   */
  private void handleJoinRead(Session session, long requestId, JoinRead request) {
    Partition partition = table.getPartition(request.partition());
    if (partition.getGeneration() < request.generation()
        || cluster.getState().version() < request.stateVersion()) {
      deferredReads.put(
          new Joiner(session.getId(), request.partition()),
          () -> handleJoinRead(session, requestId, request));
      return;
    }
    if (!cluster.includesWrite(new Lineage.Write(request.stateWriterId(), request.stateVersion()))
        || !partition.isJoinSource()
        || partition.getMemberId() != request.memberId()
        || partition.getZoneMember().state() != request.memberState()) {
      respondWithPage(session, requestId, Result.NOT_VOTER, partition, Collections.emptyIterator());
      return;
    }
    QuorumLogId afterId = request.after().isEmpty() ? null : request.after().getFirst();
    respondWithPage(
        session, requestId, Result.OK, partition, partition.getReplicasAfter(afterId).iterator());
  }

  private void resumeDeferredReads() {
    List<Runnable> reads = List.copyOf(deferredReads.values());
    deferredReads.clear();
    reads.forEach(this::scheduleRead);
  }

  /** One socket read holds many requests, whose pages must not delay live appends together. */
  private void scheduleRead(Runnable read) {
    loop.executeInGroup(SchedulingGroup.RECOVERY, read);
  }

  private void handleListMetadataLogs(Session session, long requestId, ListMetadataLogs request) {
    Partition partition = table.getPartition(request.partition());
    if (!partition.isVoter()) {
      respondWithPage(session, requestId, Result.NOT_VOTER, partition, Collections.emptyIterator());
      return;
    }
    QuorumLogId afterId = request.afterName().isEmpty() ? null : createMetadataLogId(request);
    Stream<Replica> metadataLogs =
        partition.getReplicasAfter(afterId).stream()
            .filter(replica -> isListed(replica.getId(), request.prefix(), session));
    respondWithPage(session, requestId, Result.OK, partition, metadataLogs.iterator());
  }

  private static QuorumLogId createMetadataLogId(ListMetadataLogs request) {
    try {
      return new QuorumLogId(LogName.of(request.afterName()), request.partition(), 0, 0);
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException("Invalid afterName: " + e.getMessage());
    }
  }

  private static boolean isListed(QuorumLogId id, String prefix, Session session) {
    return id.isMetadataLog()
        && id.name().toString().startsWith(prefix)
        && session.getRights().isAllowed(MessageType.Right.READ, id.name());
  }

  private void respondWithPage(
      Session session,
      long requestId,
      Result result,
      Partition partition,
      Iterator<Replica> replicas) {
    List<Replica> pageReplicas = Partition.takePage(replicas, MAX_PAGE_REPLICA_COUNT);
    ReplicaPage page =
        new ReplicaPage(
            result,
            partition.getMemberId(),
            partition.getGeneration(),
            table.getTombstoneGeneration(),
            pageReplicas.stream().map(Replica::createSummary).toList(),
            pageReplicas.stream().filter(Replica::hasDamagedTail).map(Replica::getId).toList(),
            replicas.hasNext());
    durability.runWhenDurable(() -> session.respond(requestId, page));
  }
}
