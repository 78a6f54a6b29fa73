package io.puffinwal.server.replica;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.JoinRead;
import io.puffinwal.protocol.message.ListMetadataLogs;
import io.puffinwal.protocol.message.ListSegmentStates;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.ReplicaPage;
import io.puffinwal.protocol.message.ReplicaSummary;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.metadata.Lineage;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.InvalidRequestException;
import io.puffinwal.server.session.Session;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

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
        (session, requestId, request) -> {
          // Only an exception during this call refuses the request; a later one stops the node.
          table.getPartition(request.partition());
          scheduleRead(() -> handleJoinRead(session, requestId, request));
        });
    dispatcher.register(
        MessageType.LIST_METADATA_LOGS, ListMetadataLogs.class, this::handleListMetadataLogs);
    dispatcher.register(
        MessageType.LIST_SEGMENT_STATES, ListSegmentStates.class, this::handleListSegmentStates);
  }

  /**
   * R18. The node has reached the joiner's generation before any state is read, so every
   * acknowledgement or grant that counts in an earlier membership is in one of the pages.
   */
  private void handleJoinRead(Session session, long requestId, JoinRead request) {
    Partition partition = table.getPartition(request.partition());
    if (partition.getMembership().generation() < request.generation()
        || cluster.getState().version() < request.stateVersion()) {
      deferredReads.put(
          new Joiner(session.getId(), request.partition()),
          () -> handleJoinRead(session, requestId, request));
      return;
    }
    BooleanSupplier isCurrent =
        () ->
            partition.getMembership().generation() == request.generation()
                && cluster.includesWrite(
                    new Lineage.Write(request.stateWriterId(), request.stateVersion()));
    var listing = new Listing(session, requestId, partition, isCurrent, "", _ -> true);
    if (partition.isJoinSource() || !isCurrent.getAsBoolean()) {
      listing.respondAfter(request.after().isEmpty() ? null : request.after().getFirst());
    } else {
      listing.sendPage(Result.OK, List.of(), false);
    }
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
    if (request.requiresAllLogs() && !session.checkReadRight(requestId, request.prefix())) {
      return;
    }
    QuorumLogId afterId = findAfterId(request);
    var listing =
        new Listing(
            session,
            requestId,
            partition,
            request.hasOnlyPositions() ? partition::isServing : partition::isVoter,
            request.prefix(),
            id -> isListed(id, session));
    if (request.hasOnlyPositions()) {
      scheduleRead(() -> listing.respondWithPositions(afterId));
    } else {
      listing.respondAfter(afterId);
    }
  }

  private void handleListSegmentStates(Session session, long requestId, ListSegmentStates request) {
    Partition partition = table.getPartition(request.partition());
    if (!session.checkReadRight(requestId, request.prefix())) {
      return;
    }
    byte[] prefix = request.prefix().getBytes(StandardCharsets.UTF_8);
    for (QuorumLogId id : request.segmentIds()) {
      if (request.segmentIds().size() > ListSegmentStates.MAX_SEGMENT_COUNT
          || id.isMetadataLog()
          || id.name().isRegister()
          || id.partition() != request.partition()
          || !id.name().startsWith(prefix)) {
        throw new InvalidRequestException(
            "Segments must be at most %d, under prefix=%s and in partition=%d: segmentCount=%d id=%s"
                .formatted(
                    ListSegmentStates.MAX_SEGMENT_COUNT,
                    request.prefix(),
                    request.partition(),
                    request.segmentIds().size(),
                    id));
      }
    }
    var listing = new Listing(session, requestId, partition, partition::isServing, "", _ -> true);
    scheduleRead(() -> listing.respondWithSegments(request.segmentIds()));
  }

  /**
   * The first page follows an id with the ordinal -1, so it includes a log named like the prefix.
   */
  private static @Nullable QuorumLogId findAfterId(ListMetadataLogs request) {
    boolean isFirstPage = request.afterName().isEmpty();
    String name = isFirstPage ? request.prefix() : request.afterName();
    try {
      return name.isEmpty()
          ? null
          : new QuorumLogId(LogName.of(name), request.partition(), 0, isFirstPage ? -1 : 0);
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException("Invalid afterName or prefix: " + e.getMessage());
    }
  }

  private static boolean isListed(QuorumLogId id, Session session) {
    return id.isMetadataLog()
        && !id.name().isRegister()
        && session.getRights().isAllowed(MessageType.Right.READ, id.name());
  }

  /** One response, from the replicas in memory and the evicted states of deleted logs. */
  private final class Listing {
    private final Session session;
    private final long requestId;
    private final Partition partition;
    private final BooleanSupplier isAdmitted;
    private final byte[] prefix;
    private final Predicate<QuorumLogId> filter;

    Listing(
        Session session,
        long requestId,
        Partition partition,
        BooleanSupplier isAdmitted,
        String prefix,
        Predicate<QuorumLogId> filter) {
      this.session = session;
      this.requestId = requestId;
      this.partition = partition;
      this.isAdmitted = isAdmitted;
      this.prefix = prefix.getBytes(StandardCharsets.UTF_8);
      this.filter = filter;
    }

    /**
     * Lists at most the range of one page of deleted logs. Memory and page are read in one task, so
     * a state that moves between them is never missed. An unreadable page fails the request.
     */
    void respondAfter(@Nullable QuorumLogId afterId) {
      DeletedLogTable deletedLogs = table.getDeletedLogs();
      DeletedLogTable.Page page = findNextPage(afterId);
      if (!isAdmitted.getAsBoolean()) {
        sendPage(Result.NOT_VOTER, List.of(), false);
      } else if (page == null || deletedLogs.isLoaded(page)) {
        respondWithRange(afterId, page);
      } else {
        deletedLogs.loadPage(
            page,
            isLoaded -> {
              if (isLoaded) {
                respondAfter(afterId);
              } else {
                boolean isLost = page.isLost() && isAdmitted.getAsBoolean();
                sendPage(isLost ? Result.NOT_STORED : Result.NOT_VOTER, List.of(), false);
              }
            });
      }
    }

    /** R26. An evicted state is a committed deletion, so no page of deleted logs is read. */
    void respondWithPositions(@Nullable QuorumLogId afterId) {
      Iterator<Replica> replicas =
          streamReplicas(afterId, null).filter(replica -> mayExist(replica.getState())).iterator();
      List<ReplicaSummary> positions =
          Partition.takePage(replicas, MAX_PAGE_REPLICA_COUNT).stream()
              .map(
                  replica ->
                      new ReplicaSummary(
                          replica.getId(),
                          ReplicaState.EMPTY.withPosition(replica.getState().position())))
              .toList();
      sendPageIfAdmitted(positions, replicas.hasNext());
    }

    void respondWithSegments(List<QuorumLogId> segmentIds) {
      sendPageIfAdmitted(
          segmentIds.stream()
              .map(table::findReplica)
              .filter(Objects::nonNull)
              .map(Replica::createSummary)
              .toList(),
          false);
    }

    private static boolean mayExist(ReplicaState metadataLog) {
      return metadataLog.entry().length > 0
          && (metadataLog.position().isAfter(metadataLog.commit())
              || !MetadataEntryCodec.isDeletionRecord(metadataLog.entry()));
    }

    private void sendPageIfAdmitted(List<ReplicaSummary> summaries, boolean hasMore) {
      if (isAdmitted.getAsBoolean()) {
        sendPage(Result.OK, summaries, hasMore);
      } else {
        sendPage(Result.NOT_VOTER, List.of(), false);
      }
    }

    private Stream<Replica> streamReplicas(
        @Nullable QuorumLogId afterId, @Nullable QuorumLogId lastId) {
      // The view's own stream would first count all its replicas, for every page.
      Iterator<Replica> laterReplicas = partition.getReplicasAfter(afterId).iterator();
      return StreamSupport.stream(
              Spliterators.spliteratorUnknownSize(laterReplicas, Spliterator.ORDERED), false)
          .takeWhile(replica -> lastId == null || replica.getId().compareTo(lastId) <= 0)
          .takeWhile(replica -> replica.getId().name().startsWith(prefix))
          .filter(replica -> filter.test(replica.getId()));
    }

    private DeletedLogTable.@Nullable Page findNextPage(@Nullable QuorumLogId afterId) {
      return afterId != null && afterId.ordinal() < 0
          ? table.getDeletedLogs().findPage(createId(afterId.name()))
          : table
              .getDeletedLogs()
              .findPageAfter(partition.getIndex(), afterId == null ? null : afterId.name());
    }

    private void respondWithRange(
        @Nullable QuorumLogId afterId, DeletedLogTable.@Nullable Page page) {
      QuorumLogId lastId = page == null ? null : createId(page.getLastName());
      Iterator<Replica> replicas = streamReplicas(afterId, lastId).iterator();
      List<Replica> residents = Partition.takePage(replicas, MAX_PAGE_REPLICA_COUNT);
      NavigableMap<QuorumLogId, ReplicaSummary> summaries = new TreeMap<>();
      table
          .getDeletedLogs()
          .copyStates(page)
          .forEach(
              (name, state) -> {
                QuorumLogId id = createId(name);
                if ((afterId == null || id.compareTo(afterId) > 0) && filter.test(id)) {
                  summaries.put(id, new ReplicaSummary(id, state));
                }
              });
      residents.forEach(replica -> summaries.put(replica.getId(), replica.createSummary()));
      if (replicas.hasNext()) {
        summaries.tailMap(residents.getLast().getId(), false).clear();
      }
      boolean hasLaterRange = lastId != null && lastId.name().startsWith(prefix);
      if (summaries.isEmpty() && hasLaterRange) {
        scheduleRead(() -> respondAfter(lastId));
        return;
      }
      Iterator<ReplicaSummary> remaining = summaries.values().iterator();
      List<ReplicaSummary> listed =
          Partition.takePage(remaining, MAX_PAGE_REPLICA_COUNT, ReplicaSummary::state);
      sendPage(Result.OK, listed, remaining.hasNext() || replicas.hasNext() || hasLaterRange);
    }

    private QuorumLogId createId(LogName name) {
      return new QuorumLogId(name, partition.getIndex(), 0, 0);
    }

    private boolean hasDamagedTail(QuorumLogId id) {
      Replica replica = partition.getMissingRecordCount() == 0 ? null : table.findReplica(id);
      return replica != null && replica.hasDamagedTail();
    }

    private void sendPage(Result result, List<ReplicaSummary> summaries, boolean hasMore) {
      ReplicaPage page =
          new ReplicaPage(
              result,
              partition.getMemberId(),
              partition.getGeneration(),
              table.getTombstoneGeneration(),
              summaries,
              summaries.stream().map(ReplicaSummary::id).filter(this::hasDamagedTail).toList(),
              hasMore);
      durability.runWhenDurable(() -> session.respond(requestId, page));
    }
  }
}
