package io.puffinwal.client.internal.reader;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogDescription;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.TaskLimiter;
import io.puffinwal.client.internal.quorum.ReadWindow;
import io.puffinwal.client.internal.quorum.RecordFetcher;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs the queries and page reads of one event loop, with bounded concurrency. Not thread-safe. */
public final class ReadService {
  private static final int MAX_RUNNING_QUERIES = 256;
  private static final int MAX_RUNNING_PAGE_READS = 32;
  private static final int MAX_QUERY_HOLD_TICKS = 4;
  private static final int MAX_PAGE_HOLD_TICKS = 20;

  private final ClusterView cluster;
  private final TaskLimiter queryLimiter;
  private final TaskLimiter pageLimiter;
  private final ReplayAdmission admission;
  private final Map<String, ReadWindow> windowByNodeId = new HashMap<>();
  private final Set<RecordStream> streams = new LinkedHashSet<>();
  private volatile int streamCount;

  public ReadService(ClusterView cluster) {
    this.cluster = cluster;
    queryLimiter = new TaskLimiter(cluster.getLoop(), MAX_RUNNING_QUERIES, MAX_QUERY_HOLD_TICKS);
    pageLimiter = new TaskLimiter(cluster.getLoop(), MAX_RUNNING_PAGE_READS, MAX_PAGE_HOLD_TICKS);
    admission = new ReplayAdmission(pageLimiter);
    cluster.addWatcher(queryLimiter);
    cluster.addWatcher(pageLimiter);
  }

  /** Slows replays while operations wait in {@code limiter}. */
  public void yieldReplaysTo(TaskLimiter limiter) {
    pageLimiter.yieldTo(limiter);
  }

  /** R13. */
  public void resolveAppend(
      LogName name, long epoch, long sequence, CompletableFuture<AppendOutcome> future) {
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
        LogQuery.Goal.ENTRY,
        view -> {
          MetadataEntry entry = view.entry();
          EpochHistory.Range range = entry.findFinalRange(epoch);
          long oldestEpoch = entry.history().oldestResolvableEpoch();
          if (entry.epoch() == 0) {
            scope.fail(new LogNotFoundException(name.toString()));
          } else if (epoch < oldestEpoch) {
            scope.fail(new OutcomeExpiredException(name.toString(), epoch, oldestEpoch));
          } else if (range != null) {
            completeResolve(scope, range, sequence, future);
          } else {
            resolveCurrentAppend(scope, name, epoch, sequence, future);
          }
        });
  }

  public void describeLog(LogName name, CompletableFuture<LogDescription> future) {
    Scope scope = startOperation("describeLog", name, future);
    queryRange(scope, name, view -> new LogDescriber(cluster, name, view, future).start());
  }

  public void listLogs(String prefix, CompletableFuture<List<String>> future) {
    Scope scope = startOperation("listLogs", prefix + "*", future);
    cluster.runWhenReady(
        scope, () -> new LogLister(cluster, scope, queryLimiter, prefix, future).start());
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
        startOperation("getRange", name, future), name, view -> future.complete(view.getRange()));
  }

  void readRecords(
      LogName name, long start, long end, int maxBytes, CompletableFuture<List<LogRecord>> future) {
    readRecords(startOperation("readRecords", name, future), name, start, end, maxBytes, future);
  }

  /** Finds the log's segments and tail. The query holds a permit only until it has a result. */
  public void queryLog(Scope scope, LogName name, LogQuery.Goal goal, Consumer<LogView> onView) {
    submitQuery(TaskLimiter.Source.CALL, scope, name, goal, onView);
  }

  /** Like {@link #queryLog}, for a replay or a tail. */
  void queryLogForStream(Scope scope, LogName name, LogQuery.Goal goal, Consumer<LogView> onView) {
    submitQuery(TaskLimiter.Source.STREAM, scope, name, goal, onView);
  }

  private void submitQuery(
      TaskLimiter.Source source,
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
        () ->
            queryLimiter.submit(
                source, query, new LogQuery(cluster, query, name, goal, onResult)::start));
  }

  /** Like {@link #queryLog}, for a replay that holds a permit from {@link ReplayAdmission}. */
  void queryAdmittedLog(Scope scope, LogName name, LogQuery.Goal goal, Consumer<LogView> onView) {
    cluster.runWhenReady(scope, new LogQuery(cluster, scope, name, goal, onView)::start);
  }

  ReplayAdmission getAdmission() {
    return admission;
  }

  /**
   * Reads a non-empty prefix of the committed range [start, end) of {@code segment}, then ends
   * {@code scope}. The timeout starts when it is the page's turn, and restarts while the nodes that
   * it waits for deliver other pages.
   *
   * @param onDiscarded called instead of {@code onRecords} if the first record has been truncated
   */
  void fetchPage(
      Scope scope,
      LogName name,
      Segment segment,
      long start,
      long end,
      int maxBytes,
      TaskLimiter.Source source,
      Consumer<List<LogRecord>> onRecords,
      Runnable onDiscarded) {
    long base = segment.startSequence();
    long limit = segment.isClosed() ? Math.min(end, segment.endSequence()) : end;
    Read read = new Read(segment.getId(name), start - base, limit - base, maxBytes);
    Consumer<RecordBatch> onBatch =
        batch -> {
          scope.end();
          onRecords.accept(convertRecords(segment, batch));
        };
    Runnable onTruncated =
        () -> {
          scope.end();
          onDiscarded.run();
        };
    Runnable fetch =
        () -> {
          Scope operation =
              cluster.getOperations().startOperation("Reading records", name, scope::fail);
          scope.addEndListener(operation::end);
          operation.forwardProblemsTo(scope);
          new RecordFetcher(cluster, operation, read, onBatch, onTruncated)
              .startBulkRead(this::getWindow);
        };
    pageLimiter.submit(source, scope, fetch);
  }

  List<LogRecord> convertRecords(Segment segment, RecordBatch batch) {
    List<LogRecord> records = new ArrayList<>(batch.count());
    long sequence = segment.startSequence() + batch.firstIndex();
    for (byte[] payload : batch.copyPayloads()) {
      records.add(new LogRecord(sequence++, segment.epoch(), payload));
    }
    cluster.getCounters().add(Counters.Name.READ_RECORDS, records.size());
    return Collections.unmodifiableList(records);
  }

  private void readRecords(
      Scope scope,
      LogName name,
      long start,
      long end,
      int maxBytes,
      CompletableFuture<List<LogRecord>> future) {
    Consumer<List<LogRecord>> onRecords =
        records -> {
          scope.end();
          future.complete(records);
        };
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
          } else if (start >= limit) {
            onRecords.accept(List.of());
          } else {
            Runnable retry = () -> readRecords(scope, name, start, end, maxBytes, future);
            Segment segment = view.entry().findSegment(start);
            if (segment == null) {
              retryLater(retry);
            } else {
              fetchPage(
                  scope.createChild(),
                  name,
                  segment,
                  start,
                  limit,
                  maxBytes,
                  TaskLimiter.Source.CALL,
                  onRecords,
                  () -> retryLater(retry));
            }
          }
        });
  }

  /** The metadata log shows the truncation that discarded a record, but it may be unprovable. */
  void retryLater(Runnable retry) {
    cluster.getLoop().schedule(Duration.ofMillis(5).toNanos(), retry);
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
        new LogQuery.Goal(true, 0, sufficientEnd, 0),
        view -> {
          MetadataEntry entry = view.entry();
          EpochHistory.Range range =
              new EpochHistory.Range(epoch, entry.epochStartSequence(), view.endSequence());
          if (entry.epoch() == epoch && range.contains(sequence)) {
            completeResolve(scope, range, sequence, future);
          } else if (entry.findFinalRange(epoch) != null) {
            resolveAppend(scope, name, epoch, sequence, future);
          } else {
            scope.fail(new OutcomeUnknownException(name.toString(), epoch, sequence, null));
          }
        });
  }

  private static void completeResolve(
      Scope scope,
      EpochHistory.Range range,
      long sequence,
      CompletableFuture<AppendOutcome> future) {
    scope.end();
    future.complete(range.contains(sequence) ? AppendOutcome.COMMITTED : AppendOutcome.ABSENT);
  }

  private void queryRange(Scope scope, LogName name, Consumer<LogView> onView) {
    queryLog(
        scope,
        name,
        LogQuery.Goal.RANGE,
        view -> {
          if (view.isDeleted()) {
            scope.fail(new LogNotFoundException(name.toString()));
          } else {
            scope.end();
            onView.accept(view);
          }
        });
  }

  private ReadWindow getWindow(String nodeId) {
    return windowByNodeId.computeIfAbsent(nodeId, key -> new ReadWindow(cluster, nodeId));
  }

  private Scope startOperation(String action, Object subject, CompletableFuture<?> future) {
    return cluster.getOperations().startOperation(action, subject, future::completeExceptionally);
  }
}
