package io.puffinwal.server.hold;

import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetReleaseLimits;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.ReleaseLimits;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StoreCursorBatch;
import io.puffinwal.protocol.message.StoreCursorBatchResponse;
import io.puffinwal.protocol.message.StoreCursors;
import io.puffinwal.protocol.message.StoreCursorsResponse;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.metadata.Lineage;
import io.puffinwal.server.replica.MetadataEntries;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaTable;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.InvalidRequestException;
import io.puffinwal.server.session.Session;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R26: stores cursors in this node's metadata logs, and tells the nodes of their segments how far
 * those allow a release. Not thread-safe.
 */
public final class CursorService {
  private static final Logger LOGGER = LoggerFactory.getLogger(CursorService.class);
  private static final ReleaseLimits.Limit UNKNOWN_LIMIT = new ReleaseLimits.Limit(0);

  private final NodeContext context;
  private final ReplicaTable table;
  private final ArchiveLimits archives;
  private final CursorCollector collector;

  public CursorService(NodeContext context) {
    this.context = context;
    table = context.table();
    archives = new ArchiveLimits(context);
    collector = new CursorCollector(context);
  }

  /** Handles requests, and removes the cursors of dropped consumers. */
  public void start(Dispatcher dispatcher) {
    collector.start();
    dispatcher.register(MessageType.STORE_CURSORS, StoreCursors.class, this::handleStoreCursors);
    dispatcher.register(MessageType.STORE_CURSOR_BATCH, StoreCursorBatch.class, this::handleBatch);
    dispatcher.register(
        MessageType.GET_RELEASE_LIMITS,
        GetReleaseLimits.class,
        (session, requestId, request) -> session.respond(requestId, computeLimits(request)));
  }

  Message computeLimits(GetReleaseLimits request) {
    Lineage.Write write = context.cluster().getLastWrite();
    if (!write.equals(new Lineage.Write(request.writerId(), request.stateVersion()))) {
      return Failure.ofUnavailable("the node holds another state: version=" + write.version());
    }
    Map<LogName, @Nullable MetadataEntry> entries = new HashMap<>();
    return new ReleaseLimits(
        request.segmentIds().stream().map(id -> computeLimit(id, entries)).toList());
  }

  /**
   * A segment's start is the same in every entry that lists it, committed or not. An entry that is
   * older than a cursor only lowers the limit.
   */
  private ReleaseLimits.Limit computeLimit(
      QuorumLogId segmentId, Map<LogName, @Nullable MetadataEntry> entries) {
    ClusterState state = context.cluster().getState();
    Replica metadataLog = table.findReplica(state.getMetadataLogId(segmentId.name()));
    if (metadataLog == null || !metadataLog.getPartition().isServing()) {
      return UNKNOWN_LIMIT;
    }
    MetadataEntry entry =
        entries.computeIfAbsent(
            segmentId.name(), _ -> MetadataEntries.decodeEntry(metadataLog.getState()));
    if (entry == null) {
      return UNKNOWN_LIMIT;
    }
    Cursors cursors = metadataLog.getState().cursors();
    long minSequence = Long.MAX_VALUE;
    for (ConsumerRegistration consumer : state.consumers().listByLog(segmentId.name())) {
      minSequence = Math.min(minSequence, entry.findCommonEnd(cursors.getPosition(consumer.ids())));
    }
    for (Segment segment : entry.segments()) {
      if (segment.epoch() == segmentId.epoch() && segment.ordinal() == segmentId.ordinal()) {
        return new ReleaseLimits.Limit(Math.max(0, minSequence - segment.startSequence()));
      }
    }
    Archive archive = entry.findArchive(listed -> listed.containsEpoch(segmentId.epoch()));
    long index =
        archive == null
            ? -1
            : archives.computeLimit(metadataLog, entry, archive, segmentId, minSequence);
    return index < 0 ? UNKNOWN_LIMIT : new ReleaseLimits.Limit(index);
  }

  private void handleStoreCursors(Session session, long requestId, StoreCursors request) {
    Message answer = findImmediateAnswer(session, request);
    if (answer != null) {
      session.respond(requestId, answer);
      return;
    }
    RequestScope scope = session.openRequest(requestId);
    if (scope != null) {
      new CursorWrite(
              request,
              isMigration(session),
              scope,
              response -> session.respond(requestId, response))
          .scheduleWrite();
    }
  }

  private void handleBatch(Session session, long requestId, StoreCursorBatch batch) {
    List<StoreCursors> requests = batch.requests();
    int cursorCount =
        requests.stream().mapToInt(request -> Math.max(1, request.cursors().size())).sum();
    if (cursorCount == 0 || cursorCount > StoreCursorBatch.MAX_CURSOR_COUNT) {
      throw new InvalidRequestException(
          "A batch must have 1 to %d cursors: cursorCount=%d"
              .formatted(StoreCursorBatch.MAX_CURSOR_COUNT, cursorCount));
    }
    List<@Nullable Message> immediateAnswers = new ArrayList<>();
    requests.forEach(request -> immediateAnswers.add(findImmediateAnswer(session, request)));
    RequestScope scope = session.openRequest(requestId);
    if (scope == null) {
      return;
    }
    SortedMap<Integer, StoreCursorBatchResponse.Answer> answerByIndex = new TreeMap<>();
    for (int index = 0; index < requests.size(); index++) {
      int answerIndex = index;
      Consumer<Message> onAnswer =
          answer -> {
            answerByIndex.put(answerIndex, StoreCursorBatchResponse.Answer.of(answer));
            if (answerByIndex.size() == requests.size()) {
              scope.close();
              session.respond(
                  requestId, new StoreCursorBatchResponse(List.copyOf(answerByIndex.values())));
            }
          };
      Message answer = immediateAnswers.get(index);
      if (answer != null) {
        onAnswer.accept(answer);
      } else {
        new CursorWrite(requests.get(index), isMigration(session), new RequestScope(), onAnswer)
            .scheduleWrite();
      }
    }
  }

  /** Returns null if {@code request} is valid and allowed, and needs a write. */
  private @Nullable Message findImmediateAnswer(Session session, StoreCursors request) {
    Partition partition = table.getPartition(request.partition());
    ConsumerRegistration consumer =
        context.cluster().getState().consumers().findById(request.consumerId());
    if (consumer == null) {
      Result result =
          request.consumerId() == 0 && request.cursors().isEmpty() ? Result.OK : Result.DELETED;
      return createResponse(partition, result);
    }
    Failure refusal = isMigration(session) ? null : ConsumerAccess.checkUse(session, consumer);
    if (refusal == null) {
      validateCursors(request, consumer);
    }
    return refusal;
  }

  private static boolean isMigration(Session session) {
    return session.isPeer() && session.getRights().isAllowed(MessageType.Right.PEER, null);
  }

  /** Executes a request of this node's migration of consumers. */
  public void storeMigratedCursors(StoreCursors request, Consumer<Message> onResponse) {
    new CursorWrite(request, /* isMigration= */ true, new RequestScope(), onResponse)
        .scheduleWrite();
  }

  private void validateCursors(StoreCursors request, ConsumerRegistration consumer) {
    ClusterState state = context.cluster().getState();
    for (StoreCursors.Cursor cursor : request.cursors()) {
      if (request.cursors().size() > StoreCursors.MAX_CURSOR_COUNT
          || cursor.log().isRegister()
          || !consumer.name().followsLog(cursor.log())
          || state.getMetadataLogId(cursor.log()).partition() != request.partition()) {
        throw new InvalidRequestException(
            "Cursors must be at most %d, under logPrefix=%s and in partition=%d: cursorCount=%d log=%s"
                .formatted(
                    StoreCursors.MAX_CURSOR_COUNT,
                    consumer.name().logPrefix(),
                    request.partition(),
                    request.cursors().size(),
                    cursor.log()));
      }
    }
  }

  private StoreCursorsResponse createResponse(Partition partition, Result result) {
    return new StoreCursorsResponse(
        partition.isServing() ? result : Result.NOT_VOTER,
        partition.getMemberId(),
        partition.getGeneration(),
        context.cluster().getState().version());
  }

  /** One request, which may wait for pages of deleted logs (R24). */
  private final class CursorWrite {
    private final StoreCursors request;
    private final boolean isMigration;
    private final Consumer<Message> onResponse;
    private final RequestScope scope;
    private final Partition partition;
    private final long memberId;
    private final Set<Long> droppedIds;
    private Result result = Result.OK;
    private @Nullable String refusal;
    private int pendingCount;

    CursorWrite(
        StoreCursors request,
        boolean isMigration,
        RequestScope scope,
        Consumer<Message> onResponse) {
      this.isMigration = isMigration;
      this.onResponse = onResponse;
      this.request = request;
      this.scope = scope;
      partition = table.getPartition(request.partition());
      memberId = partition.getMemberId();
      droppedIds = new HashSet<>(context.cluster().getState().consumers().droppedIds());
    }

    /** A flush of thousands of cursors would delay the pushes behind it in their group. */
    void scheduleWrite() {
      context.loop().executeInGroup(SchedulingGroup.BULK, this::start);
    }

    private void start() {
      pendingCount = request.cursors().size() + 1;
      for (StoreCursors.Cursor cursor : request.cursors()) {
        var id = new QuorumLogId(cursor.log(), request.partition(), 0, 0);
        table.loadState(
            id,
            () -> {
              storeCursor(id, cursor);
              finishStep();
            });
      }
      finishStep();
    }

    /** A client's cursor creates no replica. A migrated one must not wait for its log's repair. */
    private void storeCursor(QuorumLogId id, StoreCursors.Cursor cursor) {
      boolean isTagged = !context.cluster().getState().hasHistoryNumbers();
      LogPosition position = cursor.getPosition();
      if (!partition.isServing()
          || (isTagged && position.historyNumber() > 0)
          || partition.getMemberId() != memberId
          || !table.isStateLoaded(id)
          || (!isMigration && table.getState(id).entry().length == 0)) {
        result = Result.NOT_STORED;
        return;
      }
      Cursors previous = table.getState(id).cursors();
      Cursors cursors =
          previous
              .mergeWith(
                  isTagged
                      ? Cursors.ofTagged(request.consumerId(), position)
                      : Cursors.of(request.consumerId(), position))
              .removeIf(droppedIds::contains, context.cluster().getState().version());
      String limitRefusal =
          cursors.getSizeBytes() > previous.getSizeBytes()
              ? table.getAdmissionPolicy().findCursorRefusal()
              : null;
      if (limitRefusal != null) {
        refusal = limitRefusal;
        return;
      }
      table.restoreIfEvicted(id);
      table.update(id, state -> state.withCursors(cursors));
    }

    private void finishStep() {
      if (--pendingCount == 0) {
        if (refusal != null) {
          LOGGER.warn(refusal);
          collector.requestPass();
        }
        Message response =
            refusal == null ? createResponse(partition, result) : Failure.ofUnavailable(refusal);
        scope.close();
        context.durability().runWhenDurable(() -> onResponse.accept(response));
      }
    }
  }
}
