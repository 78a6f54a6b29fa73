package io.puffinwal.client.internal.reader;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogDescription;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.OperationQueue;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.client.internal.quorum.EntryDecoder;
import io.puffinwal.client.internal.quorum.StatusCall;
import io.puffinwal.client.internal.quorum.SubscriptionTable;
import io.puffinwal.client.internal.reader.UnknownAppendTable.UnknownAppend;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.ListMetadataLogs;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Reservation;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.AsyncSemaphore.Requester;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the queries and page reads of one event loop, with bounded concurrency. Not thread-safe. */
public final class ReadService {
  /** One scheduling group gets half of a semaphore, so 256 queries run at once. */
  private static final int QUERY_PERMIT_COUNT = 512;

  /** Half of these slots hold a page at once. */
  private static final int RESERVE_SLOT_COUNT = 8;

  private final ClusterView cluster;
  private final Map<DeliveryMode, OperationQueue> reserveSlots = new EnumMap<>(DeliveryMode.class);
  private final UnchargedPageCache unchargedPages = new UnchargedPageCache();
  private final AsyncSemaphore queryPermits;
  private final OperationQueue callQueries;
  private final OperationQueue streamQueries;
  private final SharedReadState shared;
  private final PageScheduler scheduler;
  private final SubscriptionTable subscriptions = new SubscriptionTable();

  private final Set<RecordStream> streams = new LinkedHashSet<>();
  private volatile int streamCount;

  public ReadService(ClusterView cluster, SharedReadState shared) {
    this.shared = shared;
    this.cluster = cluster;
    queryPermits = new AsyncSemaphore(cluster.getLoop(), QUERY_PERMIT_COUNT);
    callQueries = new OperationQueue(cluster.getLoop(), queryPermits);
    streamQueries = new OperationQueue(cluster.getLoop(), queryPermits);
    scheduler = new PageScheduler(cluster);
    for (DeliveryMode mode : DeliveryMode.values()) {
      reserveSlots.put(
          mode,
          new OperationQueue(
              cluster.getLoop(), new AsyncSemaphore(cluster.getLoop(), RESERVE_SLOT_COUNT)));
    }

    cluster.addWatcher(subscriptions);
    cluster.addWatcher(
        new Watcher() {
          // The next entry reuses a lost one's position, so no subscription would receive it.
          @Override
          public void handleGivenUpDisk(BitSet partitions) {
            List.copyOf(streams).forEach(stream -> stream.restartIfInPartitions(partitions));
          }
        });
  }

  public SubscriptionTable getSubscriptions() {
    return subscriptions;
  }

  /** Thread-safe. */
  public KnownPositions getKnownPositions() {
    return shared.knownPositions();
  }

  /** Returns a reader on one of the client's reader loops. Thread-safe. */
  public ReaderHandle openReader(LogName name) {
    return shared.readerFactory().apply(name);
  }

  /** R29: makes {@link #resolveAppend} refuse the appends from {@code startSequence} on. */
  public void recordAmbiguousAppends(LogName name, long epoch, long startSequence) {
    shared.ambiguousSequenceByEpoch().put(new SharedReadState.LogEpoch(name, epoch), startSequence);
  }

  /** R29: makes {@link #resolveAppend} compare each of these appends with the log's records. */
  public void recordUnknownAppends(
      LogName name, long epoch, NavigableMap<Long, Predicate<List<LogRecord>>> matcherBySequence) {
    shared
        .unknownAppends()
        .addAppends(new SharedReadState.LogEpoch(name, epoch), matcherBySequence);
  }

  /** R13. */
  public void resolveAppend(
      LogName name, long epoch, long sequence, CompletableFuture<AppendOutcome> future) {
    Long ambiguousSequence =
        shared.ambiguousSequenceByEpoch().get(new SharedReadState.LogEpoch(name, epoch));
    if (ambiguousSequence != null && sequence >= ambiguousSequence) {
      future.completeExceptionally(createCloneException(name, epoch, sequence));
      return;
    }
    resolveAppend(startOperation("resolveAppend", name, future), name, epoch, sequence, future);
  }

  private void resolveAppend(
      Scope scope,
      LogName name,
      long epoch,
      long sequence,
      CompletableFuture<AppendOutcome> future) {
    queryLog(
        scope,
        name,
        LogQuery.Goal.ofEpoch(epoch),
        view -> {
          MetadataEntry entry = view.entry();
          EpochHistory.Range range = entry.findFinalRange(epoch);
          long oldestEpoch =
              Reservation.reserveIfUncreated(entry, cluster.getState().isRestored())
                  .history()
                  .oldestResolvableEpoch();
          if (epoch < oldestEpoch) {
            scope.fail(new OutcomeExpiredException(name.toString(), epoch, oldestEpoch));
          } else if (entry.epoch() == 0) {
            scope.fail(new LogNotFoundException(name.toString()));
          } else if (Reservation.mayBeTranslatedToken(epoch, entry, cluster.getState().isRestored())
              && entry.history().findRange(epoch) == null) {
            scope.fail(
                new OutcomeExpiredException(name.toString(), epoch, Reservation.MIN_SKIP_EPOCH));
          } else if (range != null) {
            completeResolve(scope, name, range, sequence, future);
          } else {
            resolveCurrentAppend(scope, name, epoch, sequence, future);
          }
        });
  }

  public void describeLog(LogName name, CompletableFuture<LogDescription> future) {
    Scope scope = startOperation("describeLog", name, future);
    queryRange(
        scope,
        name,
        archive -> archive.segmentCount() > 0,
        view -> new LogDescriber(cluster, name, view, future).start());
  }

  /**
   * Reports whether the voters of all zones lack records of the closed segment that contains {@code
   * sequence}.
   */
  public void checkSegmentLoss(
      Scope scope, LogName name, long sequence, Consumer<Boolean> onResult) {
    queryLog(
        scope,
        name,
        LogQuery.Goal.ENTRY.withArchives(archive -> archive.containsSequence(sequence)),
        view -> {
          Segment segment = view.entry().findSegment(sequence);
          if (segment == null || !segment.isClosed()) {
            onResult.accept(false);
            return;
          }
          var description = new CompletableFuture<LogDescription>();
          LogView segmentView = view.withEntry(view.entry().withSegments(List.of(segment)));
          new LogDescriber(cluster, name, segmentView, description).start();
          var unused =
              description.thenAccept(
                  log ->
                      onResult.accept(
                          log.segments().get(0).replicas().stream()
                              .allMatch(replica -> replica.lacksRecords(segment.endSequence()))));
        });
  }

  public void listLogs(String prefix, CompletableFuture<List<String>> future) {
    Scope scope = startOperation("listLogs", prefix + "*", future);
    listLogNames(
        scope,
        prefix,
        names -> {
          scope.end();
          future.complete(names.stream().map(LogName::toString).toList());
        });
  }

  /** Finds the logs under {@code prefix} whose committed entry is not a deletion. */
  public void listLogNames(Scope scope, String prefix, Consumer<SortedSet<LogName>> onNames) {
    SortedSet<LogName> names = new TreeSet<>();
    Set<LogName> unprovenNames = new LinkedHashSet<>();
    listMetadataLogs(
        scope,
        prefix,
        /* requiresAllLogs= */ false,
        (name, state) -> {
          try {
            MetadataEntry entry = EntryDecoder.decodeEntry(state.getEntryBatch(), cluster);
            if (state.position().isAfter(state.commit())) {
              unprovenNames.add(name);
            } else if (!entry.isDeleted()) {
              names.add(name);
            }
          } catch (MalformedDataException e) {
            // The entry was stored before nodes validated entries. Only the calls for that log
            // report the problem.
            names.add(name);
          }
        },
        () -> addExistingLogs(scope, unprovenNames, names, () -> onNames.accept(names)));
  }

  /** Moves each of {@code unprovenNames} to {@code names}, unless its query finds no log. */
  private void addExistingLogs(
      Scope scope, Set<LogName> unprovenNames, Set<LogName> names, Runnable onEnd) {
    if (unprovenNames.isEmpty()) {
      onEnd.run();
      return;
    }
    var queue = new OperationQueue(cluster.getLoop(), queryPermits);
    for (LogName name : List.copyOf(unprovenNames)) {
      submitQuery(
          queue,
          scope,
          name,
          LogQuery.Goal.ENTRY,
          view -> {
            if (!view.isDeleted()) {
              names.add(name);
            }
            unprovenNames.remove(name);
            if (unprovenNames.isEmpty()) {
              onEnd.run();
            }
          });
    }
  }

  /**
   * Passes each metadata log under {@code prefix} to {@code onState}, then runs {@code onEnd}. Each
   * listing has its own queue, so a long one delays neither a short one nor a query.
   *
   * @param requiresAllLogs whether the scope fails, instead of omitting logs, unless this client
   *     may read the whole prefix
   */
  public void listMetadataLogs(
      Scope scope,
      String prefix,
      boolean requiresAllLogs,
      BiConsumer<LogName, ReplicaState> onState,
      Runnable onEnd) {
    var queue = new OperationQueue(cluster.getLoop(), queryPermits);
    var lister =
        new LogLister(
            cluster, scope, queue, (log, state, isUnanimous) -> onState.accept(log, state), onEnd);
    cluster.runWhenReady(scope, () -> lister.listAllPartitions(prefix, requiresAllLogs));
  }

  /** Like {@link #listMetadataLogs}, for all logs of one partition. */
  public void listPartition(
      Scope scope,
      int partition,
      String prefix,
      BiConsumer<LogName, ReplicaState> onState,
      Runnable onEnd) {
    new LogLister(
            cluster,
            scope,
            streamQueries,
            (log, state, isUnanimous) -> onState.accept(log, state),
            onEnd)
        .requestPage(new ListMetadataLogs(partition, prefix, "", /* requiresAllLogs= */ true));
  }

  /**
   * Passes the greatest position among a quorum for each metadata log of one partition that may
   * exist. It is null if one of those voters has not listed the log, because it may have deleted
   * it.
   */
  public void listPositions(
      Scope scope,
      int partition,
      String prefix,
      BiConsumer<LogName, @Nullable Position> onPosition,
      Runnable onEnd) {
    new LogLister(
            cluster,
            scope,
            callQueries,
            (log, state, isUnanimous) ->
                onPosition.accept(log, isUnanimous ? state.position() : null),
            onEnd)
        .requestPage(
            new ListMetadataLogs(
                partition, prefix, "", /* requiresAllLogs= */ true, /* hasOnlyPositions= */ true));
  }

  /** Runs {@code query} with a permit, which it keeps until {@code scope} ends. */
  public void submitQuery(Scope scope, Runnable query) {
    callQueries.submit(scope, query);
  }

  /** Thread-safe. */
  public int getStreamCount() {
    return streamCount;
  }

  /** Fails all streams with {@code cause}. */
  public void close(PuffinException cause) {
    List.copyOf(streams).forEach(stream -> stream.fail(cause));
  }

  ClusterView getCluster() {
    return cluster;
  }

  void addStream(RecordStream stream) {
    streams.add(stream);
    streamCount = streams.size();
  }

  void removeStream(RecordStream stream) {
    streams.remove(stream);
    streamCount = streams.size();
  }

  void getRange(LogName name, CompletableFuture<LogRange> future) {
    queryRange(
        startOperation("getRange", name, future),
        name,
        archive -> false,
        view -> {
          getKnownPositions().addPosition(name, view.entry().findPosition(view.endSequence()));
          future.complete(view.getRange());
        });
  }

  /** Reads a page of the records that the log has now, whatever this client has seen before. */
  public void readRecords(
      LogName name, long start, long end, int maxBytes, CompletableFuture<List<LogRecord>> future) {
    readRecords(
        name,
        ReadPosition.ofPosition(this, name, RecordPosition.ofSequence(start)),
        end,
        maxBytes,
        future);
  }

  /** Implements {@link io.puffinwal.client.LogReader#readRecords} for valid arguments. */
  void readRecords(
      LogName name,
      ReadPosition start,
      long end,
      int maxBytes,
      CompletableFuture<List<LogRecord>> future) {
    Scope scope = startOperation("readRecords", name, future);
    cluster.runWhenReady(scope, start::observeClusterState);
    readPage(
        scope,
        name,
        start.getStartSequence(),
        end,
        maxBytes,
        new BatchAssembler(),
        start,
        page -> {
          start.publishPosition();
          scope.end();
          future.complete(page);
        });
  }

  /**
   * Reads the committed record at {@code sequence} without the rest of its batch. Passes null if
   * the log does not have it. Leaves {@code scope} running.
   */
  public void findRecord(
      Scope scope, LogName name, long sequence, Consumer<@Nullable LogRecord> onRecord) {
    Scope read = createRetainedReadScope(scope, () -> onRecord.accept(null), scope::fail);
    readRange(
        read,
        name,
        sequence,
        sequence + 1,
        1,
        /* position= */ null,
        createDiscardBackoff(),
        records -> {
          read.end();
          onRecord.accept(records.isEmpty() ? null : records.get(0));
        });
  }

  /** Returns a child of {@code scope} for a read of a record that may have been discarded. */
  private static Scope createRetainedReadScope(
      Scope scope, Runnable onDiscarded, Consumer<PuffinException> onFailure) {
    Scope read =
        scope.createChild(
            failure -> {
              if (failure instanceof TruncatedException
                  || failure instanceof LogNotFoundException) {
                onDiscarded.run();
              } else {
                onFailure.accept(failure);
              }
            });
    scope.addEndListener(read::end);
    return read;
  }

  /** Finds the log's segments and tail. The query holds a permit only until it has a result. */
  public void queryLog(Scope scope, LogName name, LogQuery.Goal goal, Consumer<LogView> onView) {
    submitQuery(callQueries, scope, name, goal, onView);
  }

  /** Like {@link #queryLog}, for a replay or a tail. */
  void queryLogForStream(Scope scope, LogName name, LogQuery.Goal goal, Consumer<LogView> onView) {
    submitQuery(streamQueries, scope, name, goal, onView);
  }

  /**
   * Reports whether {@code epoch} is the greatest promise in a quorum of the metadata log. No later
   * owner has then truncated the log before this call.
   */
  void checkLatestEpoch(Scope scope, LogName name, long epoch, Consumer<Boolean> onResult) {
    Runnable query =
        () -> {
          ClusterState state = cluster.getState();
          new StatusCall(
                  cluster,
                  scope,
                  new GetStatus(state.getMetadataLogId(name), state.tombstoneGeneration()),
                  votes -> onResult.accept(StatusCall.getMaxPromise(votes) == epoch))
              .start();
        };
    cluster.runWhenReady(scope, () -> streamQueries.submit(scope, query));
  }

  private void submitQuery(
      OperationQueue queue,
      Scope scope,
      LogName name,
      LogQuery.Goal goal,
      Consumer<LogView> onView) {
    Scope query = scope.createChild();
    Consumer<LogView> onResult =
        view -> {
          query.end();
          onView.accept(view);
        };
    cluster.runWhenReady(
        scope,
        () -> queue.submit(query, new LogQuery(cluster, query, name, goal, onResult)::start));
  }

  /** Like {@link #queryLog}, for a replay that holds a permit from the {@link PageScheduler}. */
  void queryAdmittedLog(Scope scope, LogName name, LogQuery.Goal goal, Consumer<LogView> onView) {
    cluster.runWhenReady(scope, new LogQuery(cluster, scope, name, goal, onView)::start);
  }

  PageScheduler getScheduler() {
    return scheduler;
  }

  /**
   * Admits pages for the callback executor while the read-ahead budget is exhausted, which stalled
   * subscribers can make permanent.
   */
  OperationQueue getReserveSlots(DeliveryMode mode) {
    return Objects.requireNonNull(reserveSlots.get(mode));
  }

  UnchargedPageCache getUnchargedPages() {
    return unchargedPages;
  }

  Semaphore getReadAheadBytes() {
    return shared.readAheadBytes();
  }

  /**
   * Prepares a page read that ends {@code scope}. Its timeout starts with its first permit, and
   * restarts while the nodes that it waits for deliver other pages.
   *
   * @param onDiscarded called instead of {@code onRecords} if the first record has been truncated
   */
  PageFetcher createFetcher(
      Scope scope,
      PageRequest request,
      Requester requester,
      Consumer<RecordBatch> onRecords,
      Runnable onDiscarded) {
    return new PageFetcher(cluster, scheduler, scope, request, requester, onRecords, onDiscarded);
  }

  /** {@code entry} must not precede the epoch of {@code segment}. */
  public List<LogRecord> convertRecords(
      LogName name, MetadataEntry entry, Segment segment, RecordBatch batch) {
    List<LogRecord> records = new ArrayList<>(batch.count());
    batch.copyRecords(
        segment.getId(name).getTimestampBytes(),
        new RecordCollector(segment, entry.findHistoryNumber(segment.startSequence()), records));
    cluster.getCounters().add(Counters.Name.READ_RECORDS, records.size());
    return Collections.unmodifiableList(records);
  }

  /** A capturing lambda is a native call per push with the JVM options of conf/jvm. */
  private record RecordCollector(Segment segment, long historyNumber, List<LogRecord> records)
      implements RecordBatch.RecordConsumer {
    @Override
    public void acceptRecord(
        long index, byte[] payload, long timestampMillis, int batchIndex, int batchSize) {
      long sequence = segment.startSequence() + index;
      records.add(
          new LogRecord(
              sequence,
              segment.epoch(),
              payload,
              timestampMillis,
              batchIndex,
              batchSize,
              historyNumber));
    }
  }

  /** R30: reads a range, and then the rest of its first batch if that does not end in it. */
  private void readPage(
      Scope scope,
      LogName name,
      long start,
      long end,
      int maxBytes,
      BatchAssembler assembler,
      @Nullable ReadPosition position,
      Consumer<List<LogRecord>> onPage) {
    readRange(
        scope,
        name,
        start,
        end,
        maxBytes,
        position,
        createDiscardBackoff(),
        records -> {
          if (position != null) {
            position.addRecords(records);
          }
          List<LogRecord> page = assembler.addRecords(records);
          if (page.isEmpty() && !records.isEmpty()) {
            readPage(
                scope,
                name,
                start + records.size(),
                assembler.getBatchEnd(),
                Limits.MAX_READ_BYTES,
                assembler,
                position,
                onPage);
          } else {
            onPage.accept(page);
          }
        });
  }

  /**
   * Reads a prefix of the committed records from {@code start} to {@code end}, which may end inside
   * a batch. Fails if the log has lost a record before {@code position}.
   */
  private void readRange(
      Scope scope,
      LogName name,
      long start,
      long end,
      int maxBytes,
      @Nullable ReadPosition position,
      Backoff backoff,
      Consumer<List<LogRecord>> onRecords) {
    queryLog(
        scope,
        name,
        LogQuery.Goal.ofRead(start, Math.min(start, end - 1) + 1),
        view -> {
          PuffinException failure =
              view.findReadFailure(name, start < end ? start : Long.MAX_VALUE);
          long limit = Math.min(end, view.endSequence());
          if (failure != null) {
            scope.fail(failure);
          } else if (position != null && !position.tryAdoptView(view, /* isFirst= */ true)) {
            scope.fail(position.reportLoss());
          } else if (start >= limit) {
            onRecords.accept(List.of());
          } else {
            Runnable retry =
                () ->
                    backoff.scheduleRetry(
                        cluster.getLoop(),
                        () ->
                            readRange(
                                scope, name, start, end, maxBytes, position, backoff, onRecords));
            Segment segment = view.entry().findSegment(start);
            if (segment == null) {
              retry.run();
            } else {
              Scope page = scope.createChild();
              scope.addEndListener(page::end);
              PageRequest request =
                  new PageRequest(name, segment, start, limit, maxBytes, 0, SchedulingGroup.BULK);
              createFetcher(
                      page,
                      request,
                      scheduler.getInFlightBytes().createRequester(),
                      batch -> onRecords.accept(convertRecords(name, view.entry(), segment, batch)),
                      retry)
                  .startRead();
            }
          }
        });
  }

  /** The metadata log shows the truncation that discarded a record, so the retry soon ends. */
  static Backoff createDiscardBackoff() {
    return new Backoff(Duration.ofMillis(5), NodeChannel.TICK);
  }

  /** Without a later epoch, only a committed append has a final outcome. */
  private void resolveCurrentAppend(
      Scope scope,
      LogName name,
      long epoch,
      long sequence,
      CompletableFuture<AppendOutcome> future) {
    long sufficientEnd = Math.max(sequence, sequence + 1);
    queryLog(
        scope,
        name,
        new LogQuery.Goal(
            true,
            Long.MAX_VALUE,
            sufficientEnd,
            sufficientEnd,
            archive -> archive.containsEpoch(epoch)),
        view -> {
          MetadataEntry entry = view.entry();
          EpochHistory.Range range =
              new EpochHistory.Range(epoch, entry.epochStartSequence(), view.endSequence());
          if (entry.epoch() == epoch && range.contains(sequence)) {
            completeResolve(scope, name, range, sequence, future);
          } else if (entry.findFinalRange(epoch) != null) {
            resolveAppend(scope, name, epoch, sequence, future);
          } else {
            scope.fail(new OutcomeUnknownException(name.toString(), epoch, sequence, null));
          }
        });
  }

  private void completeResolve(
      Scope scope,
      LogName name,
      EpochHistory.Range range,
      long sequence,
      CompletableFuture<AppendOutcome> future) {
    Runnable complete =
        () -> {
          scope.end();
          future.complete(
              range.contains(sequence) ? AppendOutcome.COMMITTED : AppendOutcome.ABSENT);
        };
    UnknownAppend append =
        shared
            .unknownAppends()
            .findAppend(new SharedReadState.LogEpoch(name, range.epoch()), sequence);
    if (append == null || !range.contains(sequence)) {
      complete.run();
    } else {
      compareAppend(
          scope,
          name,
          append,
          complete,
          () -> scope.fail(createCloneException(name, range.epoch(), sequence)));
    }
  }

  /**
   * R29: runs {@code onClone} if the log has another record at the sequence of {@code append}. A
   * record that is truncated, or that this client may not read, proves no clone.
   */
  private void compareAppend(
      Scope scope, LogName name, UnknownAppend append, Runnable onNoClone, Runnable onClone) {
    Scope read =
        createRetainedReadScope(
            scope,
            onNoClone,
            failure -> {
              if (failure instanceof RequestRefusedException) {
                onNoClone.run();
              } else {
                scope.fail(failure);
              }
            });
    readPage(
        read,
        name,
        append.sequence(),
        append.sequence() + 1,
        1,
        new BatchAssembler(),
        /* position= */ null,
        batch -> (batch.isEmpty() || append.isOwnBatch().test(batch) ? onNoClone : onClone).run());
  }

  private static RequestRefusedException createCloneException(
      LogName name, long epoch, long sequence) {
    return new RequestRefusedException(
        ("A clone of this process has appended in the same epoch, so the sequence does not"
                + " identify the append: log=%s epoch=%d sequence=%d. Replay the log to find"
                + " the record.")
            .formatted(name, epoch, sequence));
  }

  private void queryRange(
      Scope scope, LogName name, Predicate<Archive> isArchiveRequired, Consumer<LogView> onView) {
    queryLog(
        scope,
        name,
        LogQuery.Goal.RANGE.withArchives(isArchiveRequired),
        view -> {
          if (view.isDeleted()) {
            boolean isCreated = view.entry().epoch() != MetadataEntry.NONE.epoch();
            scope.fail(
                new LogNotFoundException(
                    name.toString(), isCreated ? view.entry().truncationPoint() : null));
          } else {
            scope.end();
            onView.accept(view);
          }
        });
  }

  private Scope startOperation(String action, Object subject, CompletableFuture<?> future) {
    return cluster.getOperations().startOperation(action, subject, future::completeExceptionally);
  }
}
