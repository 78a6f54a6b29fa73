package io.puffinwal.server.replica;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.JoinRead;
import io.puffinwal.protocol.message.ListMetadataLogs;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.ReplicaPage;
import io.puffinwal.protocol.message.ReplicaSummary;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.InvalidRequestException;
import io.puffinwal.server.session.Session;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Lists the replicas of a partition: all of them for a joiner, and metadata logs for a client. */
public final class ListingService {
  /** Bounds the time for which a page occupies the event loop. Each costs a join a round trip. */
  private static final int MAX_PAGE_REPLICA_COUNT = 512;

  private final ReplicaTable table;
  private final DurabilityQueue durability;

  public ListingService(NodeContext context) {
    table = context.table();
    durability = context.durability();
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(MessageType.JOIN_READ, JoinRead.class, this::handleJoinRead);
    dispatcher.register(
        MessageType.LIST_METADATA_LOGS, ListMetadataLogs.class, this::handleListMetadataLogs);
  }

  /**
   * R18. The generation is raised before any state is read, so every acknowledgement or grant that
   * counts in an earlier membership is in one of the pages.
   */
  private void handleJoinRead(Session session, long requestId, JoinRead request) {
    Partition partition = table.getPartition(request.partition());
    if (!partition.isJoinSource() || partition.getMemberId() != request.memberId()) {
      respondWithPage(session, requestId, Result.NOT_VOTER, partition, Collections.emptyIterator());
      return;
    }
    partition.raiseGeneration(request.generation());
    QuorumLogId afterId = request.after().isEmpty() ? null : request.after().getFirst();
    respondWithPage(
        session, requestId, Result.OK, partition, partition.getReplicasAfter(afterId).iterator());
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
    List<ReplicaSummary> summaries =
        Partition.takePage(replicas, MAX_PAGE_REPLICA_COUNT).stream()
            .map(Replica::createSummary)
            .toList();
    ReplicaPage page =
        new ReplicaPage(
            result,
            partition.getMemberId(),
            partition.getGeneration(),
            summaries,
            replicas.hasNext());
    durability.runWhenDurable(() -> session.respond(requestId, page));
  }
}
