package io.puffinwal.server.read;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.GrantCredit;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.ProgressListener;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaTable;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.RequestKind;
import io.puffinwal.server.session.Session;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Pushes committed records to tails and consumers. A subscription that has kept up gets them from
 * the frame that commits, and any other reads them from the store; see journal/frame-pushes.md.
 */
public final class SubscriptionService implements ReplicaTable.Observer {
  /** A subscription that is further behind is replaying, and must not delay the tailing ones. */
  private static final int MAX_TAILING_LAG_RECORDS = 4096;

  /**
   * A read's end is fixed when it is submitted. Further subscriptions of a connection therefore
   * wait unsubmitted, and each later pushes all that has committed meanwhile.
   */
  private static final int MAX_SESSION_READ_COUNT = 64;

  /** The subscriptions of one connection. */
  private static final class SessionSubscriptions {
    final Map<Long, Subscription> byRequestId = new LinkedHashMap<>();
    final SequencedSet<Subscription> waiting = new LinkedHashSet<>();
    final PushCoalescer.SessionQueue coalescedPushes;
    int readCount;

    SessionSubscriptions(PushCoalescer.SessionQueue coalescedPushes) {
      this.coalescedPushes = coalescedPushes;
    }
  }

  /**
   * The subscriptions of one log form a list. Its replica refers to the first, because each further
   * object would cost every push a cache miss.
   */
  private final class Subscription implements ProgressListener {
    final SessionSubscriptions siblings;
    final Session session;
    final long requestId;
    final QuorumLogId id;
    final RequestScope scope;

    /** Null unless the subscription is coalesced. Its records count as sent. */
    final PushCoalescer.@Nullable PushBuffer buffer;

    long nextIndex;
    long confirmedTombstoneGeneration;
    long creditBytes;
    boolean isReading;
    boolean hasReadSlot;
    boolean isRemoved;
    @Nullable Subscription previous;

    /** Stays after the removal, because a push may end its subscription. */
    @Nullable Subscription next;

    Subscription(
        SessionSubscriptions siblings,
        Session session,
        long requestId,
        Subscribe request,
        RequestScope scope) {
      this.siblings = siblings;
      this.scope = scope;
      this.session = session;
      this.requestId = requestId;
      id = request.id();
      nextIndex = request.startIndexInclusive();
      confirmedTombstoneGeneration = request.confirmedTombstoneGeneration();
      creditBytes = request.creditBytes();
      buffer = request.isCoalesced() ? siblings.coalescedPushes.createBuffer(requestId) : null;
    }

    void recordPush(RecordBatch records) {
      nextIndex = records.getEndIndex();
      creditBytes -= records.getSizeBytes();
    }

    void sendResponse(Records response) {
      if (buffer != null) {
        buffer.flushRecords();
      }
      session.respond(requestId, response);
    }

    @Override
    public void handleProgress(Replica replica, @Nullable RecordBatch records) {
      for (Subscription member = this; member != null; member = member.next) {
        if (records == null || !tryPushRecords(member, replica, records)) {
          pushRecords(member, replica);
        }
      }
    }
  }

  private final EventLoop loop;
  private final ReplicaTable table;
  private final ReplicaReader reads;
  private final NodeMetrics metrics;
  private final IsolationMonitor isolation;
  private final LogWatchService watches;
  private final PushCoalescer coalescer;

  private final Map<QuorumLogId, Subscription> firstSubscriptionsByLog = new HashMap<>();

  private final Map<Session, SessionSubscriptions> subscriptionsBySession = new LinkedHashMap<>();

  private boolean isScanRunning;
  private boolean isScanRequested;

  /** Coalesced pushes reserve their bytes from {@code bufferMemory}. */
  public SubscriptionService(
      NodeContext context, ReplicaReader reads, AsyncSemaphore bufferMemory) {
    this.reads = reads;
    loop = context.loop();
    table = context.table();
    metrics = context.metrics();
    isolation = new IsolationMonitor(context, this::requestAdmissionScan);
    watches = new LogWatchService(context, isolation);
    coalescer = new PushCoalescer(loop, bufferMemory);
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(MessageType.SUBSCRIBE, Subscribe.class, this::handleSubscribe);
    dispatcher.register(MessageType.GRANT_CREDIT, GrantCredit.class, this::handleGrantCredit);
    watches.registerHandlers(dispatcher);
  }

  @Override
  public @Nullable ProgressListener findProgressListener(QuorumLogId id) {
    return firstSubscriptionsByLog.get(id);
  }

  private void handleSubscribe(Session session, long requestId, Subscribe request) {
    table.getPartition(request.id().partition());
    Subscription replaced = findSubscription(session, requestId);
    if (replaced != null) {
      replaced.scope.close();
    }
    RequestScope scope = session.openRequest(requestId, RequestKind.SUBSCRIPTION);
    if (scope == null) {
      return;
    }
    SessionSubscriptions siblings =
        subscriptionsBySession.computeIfAbsent(session, this::registerSession);
    Subscription subscription = new Subscription(siblings, session, requestId, request, scope);
    siblings.byRequestId.put(requestId, subscription);
    subscription.next = firstSubscriptionsByLog.put(request.id(), subscription);
    if (subscription.next != null) {
      subscription.next.previous = subscription;
    }
    scope.openChild(() -> remove(subscription));
    updateObserved(request.id());
    pushRecords(subscription, table.findReplica(request.id()));
  }

  private SessionSubscriptions registerSession(Session session) {
    // The scopes of its subscriptions have closed by then.
    session.addCloseListener(() -> subscriptionsBySession.remove(session));
    return new SessionSubscriptions(coalescer.createQueue(session));
  }

  private void handleGrantCredit(Session session, long requestId, GrantCredit grant) {
    Subscription subscription = findSubscription(session, requestId);
    if (subscription == null) {
      session.respond(requestId, new Records(Result.NOT_VOTER, RecordBatch.createEmpty(0)));
      return;
    }
    subscription.creditBytes += grant.creditBytes();
    subscription.confirmedTombstoneGeneration =
        Math.max(subscription.confirmedTombstoneGeneration, grant.confirmedTombstoneGeneration());
    pushRecords(subscription, table.findReplica(subscription.id));
  }

  /** Returns false if the subscription needs a read, or may have to end. */
  private boolean tryPushRecords(Subscription subscription, Replica replica, RecordBatch records) {
    if (subscription.nextIndex != records.firstIndex()) {
      return subscription.nextIndex >= records.getEndIndex();
    }
    Partition partition = replica.getPartition();
    if (subscription.isReading
        || subscription.isRemoved
        || subscription.creditBytes <= 0
        || !subscription.session.isWritable()
        || isolation.isIsolated(partition.getIndex())
        || table.checkSegmentAdmission(partition, subscription.confirmedTombstoneGeneration)
            != Result.OK) {
      return false;
    }
    metrics.recordRead(records.getSizeBytes());
    subscription.recordPush(records);
    // The reader returns credit only for the records that it has received.
    if (subscription.buffer == null
        || subscription.creditBytes <= 0
        || !subscription.buffer.tryAddRecords(records)) {
      subscription.session.setResponseGroup(SchedulingGroup.TAIL);
      subscription.sendResponse(new Records(Result.OK, records));
    }
    return true;
  }

  private void pushRecords(Subscription subscription, @Nullable Replica replica) {
    if (subscription.isReading
        || subscription.scope.isClosed()
        || endIfInadmissible(subscription, Long.MAX_VALUE)) {
      return;
    }
    ReplicaState state = ReplicaTable.getStateOrEmpty(replica);
    long commitEnd = state.commit().end();
    if (state.isDeleted()) {
      end(subscription, new Records(Result.DELETED, RecordBatch.createEmpty(0)));
    } else if (commitEnd <= subscription.nextIndex) {
      return;
    } else if (!subscription.id.isMetadataLog()) {
      readCommittedRecords(subscription, commitEnd);
    } else if (state.commit().equals(state.position())) {
      pushEntry(subscription, state);
    }
  }

  private void pushEntry(Subscription subscription, ReplicaState state) {
    // Entries use no credit, so a reader that has stopped reading loses its subscription instead.
    if (!subscription.session.isWritable()) {
      end(subscription, new Records(Result.NOT_STORED, RecordBatch.createEmpty(0)));
      return;
    }
    subscription.nextIndex = state.commit().end();
    subscription.sendResponse(new Records(Result.OK, state.getEntryBatch()));
  }

  private void readCommittedRecords(Subscription subscription, long commitEnd) {
    // R15: only a push can be wrong, so an idle subscription outlives its tombstone generation.
    if (subscription.creditBytes <= 0
        || endIfInadmissible(subscription, subscription.confirmedTombstoneGeneration)) {
      return;
    }
    subscription.isReading = true;
    boolean isTailing = commitEnd - subscription.nextIndex <= MAX_TAILING_LAG_RECORDS;
    if (isTailing && subscription.siblings.readCount == MAX_SESSION_READ_COUNT) {
      subscription.siblings.waiting.add(subscription);
      return;
    }
    subscription.hasReadSlot = isTailing;
    subscription.siblings.readCount += isTailing ? 1 : 0;
    int maxBytes = (int) Math.min(subscription.creditBytes, Integer.MAX_VALUE);
    reads.submitRead(
        subscription.session,
        new Read(subscription.id, subscription.nextIndex, commitEnd, maxBytes),
        isTailing ? SchedulingGroup.TAIL : SchedulingGroup.BULK,
        subscription.scope,
        response -> handleRecords(subscription, response));
  }

  private void handleRecords(Subscription subscription, Records response) {
    subscription.isReading = false;
    releaseReadSlot(subscription);
    if (response.result() != Result.OK) {
      end(subscription, response);
      return;
    }
    subscription.recordPush(response.records());
    subscription.sendResponse(response);
    pushRecords(subscription, table.findReplica(subscription.id));
  }

  /** Every push checks admission itself, so the scan may lag: it only ends idle subscriptions. */
  private void requestAdmissionScan() {
    isScanRequested = true;
    if (!isScanRunning) {
      isScanRunning = true;
      loop.executeInGroup(SchedulingGroup.MAINTENANCE, this::startAdmissionScan);
    }
  }

  private void startAdmissionScan() {
    isScanRequested = false;
    watches.endInadmissibleWatches();
    List<Subscription> subscriptions = new ArrayList<>();
    subscriptionsBySession
        .values()
        .forEach(siblings -> subscriptions.addAll(siblings.byRequestId.values()));
    continueAdmissionScan(subscriptions.iterator());
  }

  private void continueAdmissionScan(Iterator<Subscription> subscriptions) {
    while (subscriptions.hasNext()) {
      Subscription subscription = subscriptions.next();
      if (!subscription.scope.isClosed()) {
        endIfInadmissible(subscription, Long.MAX_VALUE);
      }
      if (loop.shouldYield()) {
        loop.executeInGroup(
            SchedulingGroup.MAINTENANCE, () -> continueAdmissionScan(subscriptions));
        return;
      }
    }
    isScanRunning = false;
    if (isScanRequested) {
      requestAdmissionScan();
    }
  }

  private boolean endIfInadmissible(Subscription subscription, long confirmedTombstoneGeneration) {
    Result admission =
        isolation.isIsolated(subscription.id.partition())
            ? Result.NOT_VOTER
            : table.checkAdmission(subscription.id, confirmedTombstoneGeneration);
    if (admission != Result.OK) {
      end(subscription, new Records(admission, RecordBatch.createEmpty(0)));
    }
    return admission != Result.OK;
  }

  private void end(Subscription subscription, Records response) {
    subscription.sendResponse(response);
    subscription.scope.close();
  }

  private @Nullable Subscription findSubscription(Session session, long requestId) {
    SessionSubscriptions subscriptions = subscriptionsBySession.get(session);
    return subscriptions == null ? null : subscriptions.byRequestId.get(requestId);
  }

  private void releaseReadSlot(Subscription subscription) {
    if (!subscription.hasReadSlot) {
      return;
    }
    subscription.hasReadSlot = false;
    SessionSubscriptions siblings = subscription.siblings;
    siblings.readCount--;
    while (siblings.readCount < MAX_SESSION_READ_COUNT
        && !siblings.waiting.isEmpty()
        && !subscription.session.isClosed()) {
      Subscription next = siblings.waiting.removeFirst();
      next.isReading = false;
      pushRecords(next, table.findReplica(next.id));
    }
  }

  private void remove(Subscription subscription) {
    subscription.isRemoved = true;
    if (subscription.buffer != null) {
      subscription.buffer.discardRecords();
    }
    if (subscription.next != null) {
      subscription.next.previous = subscription.previous;
    }
    if (subscription.previous != null) {
      subscription.previous.next = subscription.next;
    } else {
      firstSubscriptionsByLog.compute(subscription.id, (_, _) -> subscription.next);
      updateObserved(subscription.id);
    }
    subscription.siblings.byRequestId.remove(subscription.requestId);
    subscription.siblings.waiting.remove(subscription);
    releaseReadSlot(subscription);
  }

  private void updateObserved(QuorumLogId id) {
    Replica replica = table.findReplica(id);
    if (replica != null) {
      replica.setProgressListener(findProgressListener(id));
    }
  }
}
