package io.puffinwal.client.internal.reader;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.client.internal.cluster.ApplicationCalls;
import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.DeferredSubscriber;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.AsyncSemaphore.Permit;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One subscription to a replay or a tail. A {@link PagePrefetcher} reads the records that are known
 * to be committed; after them, a {@link TailFollower} receives pushes. The methods of {@link
 * RetainedSubscription} are thread-safe, and the others run on the event loop.
 *
 * <p>Invariant: the received part of a batch is charged, or else dropped. No stream waits for
 * memory while it holds a part: it reads the batch again in a reserve slot, which covers the whole
 * batch and is held only while nodes deliver it. See journal/read-memory.md.
 */
final class RecordStream implements RetainedSubscription, CallDispatcher.PendingCall {
  /** A blocked replay keeps its permit this long, which paces the start of thousands of them. */
  private static final long BLOCKED_PERMIT_NANOS = 1_000_000;

  enum Kind {
    REPLAY,
    TAIL,
    /** A tail whose pushes the nodes may delay. */
    COALESCED_TAIL
  }

  private record ReadyPage(List<LogRecord> records, PageCharge charge) {}

  private final CallDispatcher dispatcher;
  private final ReadService service;
  private final LogName name;
  private final Kind kind;
  private final Flow.Subscriber<? super List<LogRecord>> subscriber;
  private final Scope scope = new Scope(this::signalEnd);
  private final ArrayDeque<ReadyPage> readyPages = new ArrayDeque<>();
  private final BatchAssembler assembler = new BatchAssembler();

  /** Covers the records in {@link #assembler}, unless a consumer has reserved their batch. */
  private final PageCharge batchCharge;

  private final ReadPosition position;
  private final DeliveryMode deliveryMode;
  private final PagePrefetcher prefetcher;
  private @Nullable TailFollower follower;
  private final @Nullable RetainedSubscriber retainedSubscriber;
  private final AtomicLong demand = new AtomicLong();
  private volatile boolean isCancelled;

  /**
   * True while only a push can make progress, so that demand need not wake the loop. {@link
   * #request} raises the demand and then reads this, and {@link #advance} does the reverse.
   */
  private volatile boolean isWaitingForPush;

  private boolean isSubscribed;
  private boolean isEndSignalled;

  /** The sequence after the last received record. */
  private long nextSequence;

  private long endSequence;

  /** The settled end of the writer that this stream replays for, otherwise 0. */
  private long settledEndSequence;

  private @Nullable LogView view;
  private @Nullable Scope runningQuery;

  /** The entry of the last query. Unlike a pushed one, it has the current archive loaded. */
  private MetadataEntry queriedEntry = MetadataEntry.NONE;

  /**
   * Set by a timeout or an absent page until records arrive. A page of a deleted segment whose
   * tombstone has expired never does.
   */
  private boolean isStalled;

  /** See {@link RetainedSubscriber#setAssembling}. */
  private boolean isAssembling;

  RecordStream(
      CallDispatcher dispatcher,
      ReadService service,
      LogName name,
      ReadPosition position,
      long endSequence,
      Kind kind,
      Flow.Subscriber<? super List<LogRecord>> subscriber) {
    this.dispatcher = dispatcher;
    this.service = service;
    this.name = name;
    this.kind = kind;
    boolean isTailing = kind != Kind.REPLAY;
    this.endSequence = endSequence;
    this.subscriber = subscriber;
    retainedSubscriber = subscriber instanceof RetainedSubscriber retained ? retained : null;
    this.position = position;
    nextSequence = position.getStartSequence();
    if (retainedSubscriber != null) {
      position.setPosition(retainedSubscriber.getStartPosition());
    }
    Flow.Subscriber<?> target =
        subscriber instanceof DeferredSubscriber<?> deferred ? deferred.getTarget() : subscriber;
    if (target instanceof LossCheckingSubscriber checking) {
      checking.setLossCheck(position::checkOpenedEntry);
    }
    batchCharge = new PageCharge(service);
    deliveryMode = DeliveryMode.ofSubscriber(subscriber);
    // A consumer's backlog can be hours long, and must not take precedence over takeovers' replays.
    SchedulingGroup group =
        isTailing && retainedSubscriber == null ? SchedulingGroup.TAIL : SchedulingGroup.BULK;
    prefetcher = new PagePrefetcher(service, name, this, group);
    follower = isTailing ? new TailFollower(service, name, scope, this) : null;
  }

  @Override
  public void request(long count) {
    if (count < 1) {
      dispatcher.executeStreamTask(
          () ->
              endWithError(
                  new IllegalArgumentException("Demand must be at least 1: count=" + count)));
    } else if (demand.getAndUpdate(old -> old + count < 0 ? Long.MAX_VALUE : old + count) == 0
        && !isWaitingForPush) {
      dispatcher.executeStreamTask(this::advance);
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
    dispatcher.executeStreamTask(
        () -> {
          scope.end();
          dispatcher.unregisterCall(this);
        });
  }

  @Override
  public void resumeDelivery(@Nullable Segment segment, long committedEndSequence) {
    dispatcher.executeStreamTask(
        () -> {
          // The view's segment may have been closed, and then has uncommitted records at the
          // sequences of its successor.
          if (view != null && segment != null && segment.equals(view.entry().findOpenSegment())) {
            view = view.withEnd(committedEndSequence, false);
          }
          advance();
        });
  }

  @Override
  public void abort(PuffinException cause) {
    signalSubscription();
    signalEnd(cause);
  }

  /**
   * {@code knownView} replaces the first query, unless it is null or of a fenced epoch. The stream
   * fails if the log ends below {@code settledEnd}.
   */
  void start(@Nullable LogView knownView, long settledEnd) {
    settledEndSequence = settledEnd;
    service.addStream(this);
    scope.addEndListener(this::releaseResources);
    service.getCluster().runWhenReady(scope, position::observeClusterState);
    signalSubscription();
    if (follower != null) {
      refreshView();
    } else if (scope.isEnded()) {
      return;
    } else if (knownView != null) {
      confirmView(knownView);
    } else {
      RequestScope admission = new RequestScope();
      scope.addEndListener(admission::close);
      service
          .getScheduler()
          .getArrivalRequester()
          .acquirePermit(
              SchedulingGroup.BULK, PageScheduler.QUERY_WEIGHT, admission, this::startFirstQuery);
    }
  }

  private void confirmView(LogView knownView) {
    Scope query = startQueryOperation();
    Consumer<Boolean> onResult =
        isCurrent -> {
          query.end();
          if (isCurrent) {
            handleQueryResult(knownView);
          } else {
            refreshView();
          }
        };
    if (nextSequence == endSequence) {
      // No truncation affects an empty range.
      service.getCluster().runWhenReady(query, () -> onResult.accept(true));
    } else {
      service.checkLatestEpoch(query, name, knownView.entry().epoch(), onResult);
    }
  }

  /**
   * A blocked query releases {@code permit}, so that it delays no other replay. All blocked queries
   * of a partition then finish together, so their first pages count as new arrivals.
   */
  private void startFirstQuery(Permit permit) {
    Scope query = startQueryOperation();
    Scope admitted = query.createChild();
    admitted.addEndListener(permit::release);
    query.addEndListener(admitted::end);
    query.setBlockListener(
        () -> service.getCluster().getLoop().schedule(BLOCKED_PERMIT_NANOS, admitted::end));
    service.queryAdmittedLog(
        query,
        name,
        createGoal(),
        result -> {
          if (!admitted.isEnded()) {
            prefetcher.markAdmitted();
          }
          query.end();
          handleQueryResult(result);
        });
  }

  void fail(PuffinException cause) {
    scope.fail(cause);
  }

  long getNextSequence() {
    return nextSequence;
  }

  boolean isCoalesced() {
    return kind == Kind.COALESCED_TAIL;
  }

  MetadataEntry getLatestEntry() {
    return position.getLatestEntry();
  }

  boolean needsPushes() {
    return retainedSubscriber == null
        || getUnreadSequence() < retainedSubscriber.getPushEndSequence();
  }

  /** Returns the latest view. Valid once the first query has returned. */
  LogView getView() {
    return requireNonNull(view);
  }

  /**
   * A tail outlasts timeouts; any other failure ends the stream. A consumer's demand reserves space
   * that its other streams need, so a timeout ends that stream too, as it does before the stream
   * has found its log.
   */
  void handleFailure(PuffinException cause) {
    boolean isRestartedByConsumer =
        retainedSubscriber != null && (view == null || demand.get() > 0);
    if (follower != null && !isRestartedByConsumer && cause instanceof UnavailableException) {
      isStalled = true;
      prefetcher.reset();
      refreshView();
    } else {
      fail(cause);
    }
  }

  /**
   * R26: discards the view if its metadata log is in {@code partitions}, because they may have lost
   * the view's entry. A consumer starts another stream, and any other stream queries the log again.
   */
  void restartIfInPartitions(BitSet partitions) {
    boolean awaitsAdmission = follower == null && view == null && runningQuery == null;
    if (awaitsAdmission
        || scope.isEnded()
        || !partitions.get(service.getCluster().getState().getMetadataLogId(name).partition())) {
      return;
    }
    if (retainedSubscriber != null) {
      endWithError(new CancellationException("An operator has given up a disk: logName=" + name));
      return;
    }
    stopRequests();
    position.publishPosition();
    follower = follower == null ? null : new TailFollower(service, name, scope, this);
    view = null;
    refreshView();
  }

  /** Finds out why records that the view lists are gone. */
  void handleDiscardedRecords() {
    if (retainedSubscriber == null) {
      refreshView();
    } else {
      // The truncation point does not say where the held records start, so the consumer finds that.
      fail(new TruncatedException(name.toString(), getUnreadSequence(), nextSequence + 1));
    }
  }

  /** Ends the stream if its next record was discarded after its view. The read continues. */
  void handleAbsentPage() {
    isStalled = true;
    refreshView();
  }

  /** Queries the log again, unless a query is running. */
  void refreshView() {
    queryLog(createGoal());
  }

  /** R15: confirms the tombstone generation, for which the metadata log's quorum suffices. */
  void renewView() {
    queryLog(LogQuery.Goal.ofEnd(0).withArchives(this::containsNextSequence));
  }

  private void queryLog(LogQuery.Goal goal) {
    if (runningQuery != null || scope.isEnded()) {
      return;
    }
    releaseIdleSlot();
    Scope query = startQueryOperation();
    service.queryLogForStream(
        query,
        name,
        goal,
        result -> {
          query.end();
          handleQueryResult(result);
        });
  }

  private Scope startQueryOperation() {
    Scope query =
        service
            .getCluster()
            .getOperations()
            .startOperation(
                follower == null ? "replayRecords" : "tailRecords", name, this::handleFailure);
    runningQuery = query;
    query.addEndListener(() -> runningQuery = null);
    return query;
  }

  private LogQuery.Goal createGoal() {
    if (retainedSubscriber != null) {
      return LogQuery.Goal.END.withArchives(this::containsNextSequence);
    }
    return follower == null
        ? LogQuery.Goal.ofRead(nextSequence, endSequence)
        : LogQuery.Goal.ofTail(nextSequence);
  }

  /** Adopts a newer view that a pushed metadata entry gave. */
  void setView(LogView newView) {
    if (failIfRecordIsLost(newView)) {
      return;
    }
    view = newView;
    if (newView.isDeleted()) {
      refreshView();
    }
    advance();
  }

  /** Returns true if delivered pages wait for a thread of the application. */
  boolean isDeferred() {
    return deliveryMode != DeliveryMode.DIRECT;
  }

  DeliveryMode getDeliveryMode() {
    return deliveryMode;
  }

  /** Returns true if a reserve slot covers the records up to {@link #getBatchEnd}. */
  boolean hasBatchSlot() {
    return batchCharge.hasSlot();
  }

  long getBatchEnd() {
    return assembler.getBatchEnd();
  }

  /** See {@link DeferredSubscriber#requestTurn}. Runs {@code onTurn} on the event loop. */
  void requestTurn(CompletableFuture<?> turnEnd, Runnable onTurn) {
    if (subscriber instanceof DeferredSubscriber<?> deferred) {
      deferred.requestTurn(turnEnd, () -> dispatcher.executeStreamTask(onTurn));
    } else {
      onTurn.run();
    }
  }

  /** Returns null if the follower must drop a push of {@code sizeBytes} and stop further ones. */
  @Nullable PageCharge tryAdmitPush(int sizeBytes) {
    // The demand of a push that completed no batch is still unused, and that batch has its space.
    if (retainedSubscriber != null && (assembler.getHeldCount() == 0 || demand.get() == 0)) {
      if (!retainedSubscriber.hasSpace()) {
        return null;
      }
      demand.incrementAndGet();
    }
    PageCharge charge = new PageCharge(service);
    boolean isDeliveredAtOnce = !isDeferred() && demand.get() > readyPages.size();
    return isDeliveredAtOnce || charge.tryCharge(sizeBytes) ? charge : null;
  }

  /** Appends the records at {@link #getNextSequence}. The caller then calls {@link #advance}. */
  void addRecords(List<LogRecord> records, PageCharge charge) {
    isStalled = false;
    nextSequence += records.size();
    position.addRecords(records);
    boolean isAtBatchStart = assembler.getHeldCount() == 0;
    List<LogRecord> page = assembler.addRecords(records);
    // R30: a batch is committed as a unit, so the rest of it exists even beyond the requested
    // range.
    endSequence = Math.max(endSequence, assembler.getBatchEnd());
    if (page.isEmpty()) {
      if (charge.hasSlot()) {
        batchCharge.mergeCharge(charge);
      }
    } else {
      charge.mergeCharge(batchCharge);
      boolean isTailPage = follower != null && retainedSubscriber == null && view != null;
      readyPages.add(
          new ReadyPage(isTailPage ? new TailPage(page, getView().entry()) : page, charge));
    }
    reportAssembly();
    boolean isDropped = !tryChargeHeldRecords(charge);
    if (page.isEmpty()) {
      charge.release();
    }
    if (page.isEmpty() ? isDropped : isAtBatchStart) {
      prefetcher.setNeedsSlot(page.isEmpty());
    }
  }

  /** Returns false if it has dropped them. {@code source} is the charge of their page. */
  private boolean tryChargeHeldRecords(PageCharge source) {
    if (assembler.getHeldCount() == 0
        || (retainedSubscriber != null && isAssembling)
        || batchCharge.tryRaiseCharge(assembler.computeHeldBytes(), source)) {
      return true;
    }
    dropHeldRecords();
    prefetcher.reset();
    if (follower != null) {
      follower.cancelSegmentSubscription();
    }
    return false;
  }

  /** Makes the stream read them again, as pages. The caller discards the later pages. */
  void dropHeldRecords() {
    extendViewToBatchEnd();
    nextSequence = getUnreadSequence();
    assembler.dropHeldRecords();
    batchCharge.release();
  }

  /** R30: one committed record proves that its whole batch is committed. */
  private void extendViewToBatchEnd() {
    if (view != null && view.endSequence() < assembler.getBatchEnd()) {
      view = view.withEnd(assembler.getBatchEnd(), false);
    }
  }

  /** A stream that waits for anything but a page would keep its slot from other streams. */
  private void releaseIdleSlot() {
    if (hasBatchSlot() && !prefetcher.isFetching()) {
      dropHeldRecords();
    }
  }

  private void reportAssembly() {
    boolean wasAssembling = isAssembling;
    isAssembling = assembler.getHeldCount() > 0 && follower != null && follower.receivesPushes();
    if (retainedSubscriber != null && isAssembling != wasAssembling) {
      retainedSubscriber.setAssembling(isAssembling);
    }
  }

  /** Returns the first sequence that is in no page yet. */
  private long getUnreadSequence() {
    return nextSequence - assembler.getHeldCount();
  }

  /** Delivers what the subscriber has asked for, then fetches further records. */
  void advance() {
    isWaitingForPush = false;
    if (view == null) {
      return;
    }
    // The pushes may have ended inside a batch.
    boolean wasAssembling = isAssembling;
    reportAssembly();
    if (wasAssembling && !isAssembling) {
      tryChargeHeldRecords(new PageCharge(service));
    }
    deliverPages();
    if (scope.isEnded() || !readyPages.isEmpty()) {
      return;
    }
    if (hasBatchSlot()) {
      extendViewToBatchEnd();
    }
    long committedEnd = Math.min(endSequence, view.endSequence());
    if (follower != null && follower.receivesPushes()) {
      follower.continuePushes();
      isWaitingForPush = follower.receivesPushes();
    } else if (nextSequence < committedEnd && retainedSubscriber != null && demand.get() == 0) {
      retainedSubscriber.handleBacklog();
    } else if (nextSequence < committedEnd) {
      fetchPages(view.entry(), committedEnd);
    } else if (follower != null) {
      follower.subscribe();
    } else if (nextSequence < endSequence) {
      refreshView();
    } else {
      scope.end();
      signalEnd(null);
    }
  }

  private boolean containsNextSequence(Archive archive) {
    return archive.containsSequence(nextSequence);
  }

  private void fetchPages(MetadataEntry entry, long committedEnd) {
    long queriedEnd = Math.min(committedEnd, queriedEntry.getKnownEndSequence());
    if (entry.findArchive(this::containsNextSequence) == null) {
      prefetcher.fetchPages(entry, nextSequence, committedEnd, demand.get() > 0);
    } else if (nextSequence < queriedEnd
        && queriedEntry.findArchive(this::containsNextSequence) == null) {
      prefetcher.fetchPages(queriedEntry, nextSequence, queriedEnd, demand.get() > 0);
    } else {
      refreshView();
    }
  }

  private void deliverPages() {
    while (!scope.isEnded() && !isCancelled && demand.get() > 0) {
      ReadyPage page = readyPages.pollFirst();
      if (page != null) {
        demand.decrementAndGet();
        callSubscriber(() -> deliverPage(page.records, page.charge));
      } else if (!prefetcher.tryMovePage()) {
        return;
      }
    }
  }

  private void deliverPage(List<LogRecord> records, PageCharge charge) {
    if (subscriber instanceof DeferredSubscriber<? super List<LogRecord>> deferred) {
      deferred.queuePage(records, () -> dispatcher.executeStreamTask(charge::release));
      if (charge.hasSlot()) {
        deferred.holdThread(() -> dispatcher.executeStreamTask(charge::releaseSlot));
      }
    } else {
      charge.release();
      subscriber.onNext(records);
    }
  }

  /** R26: the stream would otherwise skip the records that replace the lost ones. */
  private boolean failIfRecordIsLost(LogView newView) {
    if (retainedSubscriber == null) {
      PuffinException failure = newView.isDeleted() ? null : findLossFailure(newView);
      if (failure != null) {
        fail(failure);
      }
      return failure != null;
    }
    if (position.tryAdoptView(newView, /* isFirst= */ view == null)) {
      retainedSubscriber.handleEntry(position.getLatestEntry());
      return false;
    }
    // A consumer decides itself whether it fails, when it starts the next stream.
    endWithError(new CancellationException("The log has lost records: logName=" + name));
    return true;
  }

  private @Nullable PuffinException findLossFailure(LogView newView) {
    long exactEnd = newView.isEndExact() ? newView.endSequence() : Long.MAX_VALUE;
    if (exactEnd < settledEndSequence) {
      return new ClosedException(
          "Replay stopped, because its log has lost records below the writer's settled end: logName=%s settledEndSequence=%d endSequence=%d. Open and replay the log to rebuild the state."
              .formatted(name, settledEndSequence, exactEnd));
    }
    boolean isFirst = view == null;
    return (isFirst && exactEnd < position.getReadEndSequence())
            || !position.tryAdoptView(newView, isFirst)
        ? position.reportLoss()
        : null;
  }

  private void handleQueryResult(LogView result) {
    if (failIfRecordIsLost(result)) {
      return;
    }
    long sequence = nextSequence < endSequence ? getUnreadSequence() : Long.MAX_VALUE;
    PuffinException failure =
        result.findReadFailure(
            name,
            sequence,
            retainedSubscriber == null
                ? result.startSequence()
                : result.entry().retainedSequence());
    // Pushes or pages that are on their way may still deliver records that are truncated by now.
    // No query loads the archive of a truncated record.
    boolean isReceiving =
        prefetcher.isFetching()
            && !result.isDeleted()
            && !isStalled
            && result.entry().findArchive(this::containsNextSequence) == null;
    if (failure != null
        && !isReceiving
        && (follower == null || !follower.mayStillReceive(result))) {
      fail(failure);
      return;
    }
    queriedEntry = result.entry();
    if (follower != null) {
      view = follower.mergeQueryResult(view, result);
    } else {
      view = result;
      endSequence = result.isEndExact() ? Math.min(endSequence, result.endSequence()) : endSequence;
    }
    advance();
  }

  private void releaseResources() {
    service.removeStream(this);
    if (retainedSubscriber == null) {
      position.publishPosition();
    }
    readyPages.forEach(page -> page.charge.release());
    readyPages.clear();
    assembler.dropHeldRecords();
    batchCharge.release();
    stopRequests();
  }

  private void stopRequests() {
    prefetcher.reset();
    if (runningQuery != null) {
      runningQuery.end();
    }
    if (follower != null) {
      follower.close();
    }
  }

  private void endWithError(Throwable cause) {
    scope.end();
    signalEnd(cause);
  }

  private void signalSubscription() {
    if (!isSubscribed) {
      callSubscriber(
          () -> {
            isSubscribed = true;
            subscriber.onSubscribe(this);
          });
    }
  }

  /** Calls {@code onComplete} or {@code onError}, at most once and not after a cancellation. */
  private void signalEnd(@Nullable Throwable failure) {
    if (!isEndSignalled && !isCancelled) {
      isEndSignalled = true;
      try {
        if (failure == null) {
          subscriber.onComplete();
        } else {
          subscriber.onError(failure);
        }
      } catch (Throwable thrown) {
        logSubscriberFailure(thrown);
      }
      ApplicationCalls.clearInterrupt();
    }
    dispatcher.unregisterCall(this);
  }

  /** A subscriber that throws receives its own exception in {@code onError}. */
  private void callSubscriber(Runnable call) {
    try {
      call.run();
    } catch (Throwable thrown) {
      logSubscriberFailure(thrown);
      endWithError(thrown);
    }
    ApplicationCalls.clearInterrupt();
  }

  private void logSubscriberFailure(Throwable thrown) {
    ApplicationCalls.logThrowable("Subscriber threw an exception: log={}", name, thrown);
  }
}
