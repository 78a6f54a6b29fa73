package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.RecordIterator;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.StorageFullException;
import io.puffinwal.client.WriterMetrics;
import io.puffinwal.client.internal.append.AppendBody;
import io.puffinwal.client.internal.append.AppendQueue;
import io.puffinwal.client.internal.append.OutcomeCharge;
import io.puffinwal.client.internal.cluster.AppendFuture;
import io.puffinwal.client.internal.cluster.ApplicationCalls;
import io.puffinwal.client.internal.cluster.ClientFuture;
import io.puffinwal.client.internal.cluster.OutcomeBacklog;
import io.puffinwal.client.internal.cluster.SharedFuture;
import io.puffinwal.client.internal.reader.LogView;
import io.puffinwal.client.internal.reader.RecordPositions;
import io.puffinwal.client.internal.reader.ReplayIterator;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The thread-safe side of a writer: it passes appends to its {@link AppendQueue}, and everything
 * else to its {@link OwnedLog} on the event loop.
 */
public final class WriterHandle implements LogWriter {
  private final WriterContext context;
  private final OwnedLog log;
  private final AppendQueue queue;
  private final String name;
  private final long epoch;
  private final long settledEndSequence;
  private final MetadataEntry openedEntry;
  private final BlockingAppender blockingAppender;

  /** R30: whether a batch has passed the check of the feature level, which is never lowered. */
  private volatile boolean hasEnabledBatches;

  private final CompletableFuture<PuffinException> termination;

  WriterHandle(WriterContext context, OwnedLog log, LogName name, MetadataEntry entry) {
    this.context = context;
    this.log = log;
    queue = log.getQueue();
    termination = SharedFuture.followSource(log.getTermination());
    blockingAppender = new BlockingAppender(this, context, queue, this::waitForBodyCapacity);
    this.name = name.toString();
    openedEntry = entry;
    epoch = entry.epoch();
    settledEndSequence = entry.epochStartSequence();
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public long getEpoch() {
    return epoch;
  }

  @Override
  public long getStartSequence() {
    return log.getStartSequence();
  }

  @Override
  public long getSettledEndSequence() {
    return settledEndSequence;
  }

  @Override
  public Flow.Publisher<List<LogRecord>> replayRecords(long startSequenceInclusive) {
    return context
        .reads()
        .openReader(LogName.of(name))
        .replayKnownRecords(startSequenceInclusive, settledEndSequence, this::findSettledView);
  }

  @Override
  public RecordIterator iterateRecords(long startSequenceInclusive) {
    return ReplayIterator.startReplay(name, replayRecords(startSequenceInclusive));
  }

  /**
   * Returns null during a truncation and once the writer has stopped, when it may not know the
   * start.
   */
  private @Nullable LogView findSettledView() {
    return queue.isStopped() || log.hasPendingTruncation()
        ? null
        : new LogView(
            openedEntry,
            Position.ZERO,
            false,
            log.getStartSequence(),
            settledEndSequence,
            false,
            0);
  }

  @Override
  public RecordPosition getPosition(long endSequence) {
    long committedEnd = queue.getCommittedEnd();
    if (endSequence < 0 || endSequence > committedEnd) {
      throw new IllegalArgumentException(
          "endSequence must be from 0 to the committed end: log=%s endSequence=%d committedEndSequence=%d"
              .formatted(name, endSequence, committedEnd));
    }
    return RecordPositions.findPosition(openedEntry, endSequence);
  }

  @Override
  public boolean containsPosition(RecordPosition position) {
    return position.endSequence() <= queue.getCommittedEnd()
        && RecordPositions.matchesEntry(
            position, openedEntry, context.cluster().getState().isRestored());
  }

  @Override
  public int countClosedSegments(long startSequenceInclusive) {
    MetadataEntry entry = log.getCommittedEntry();
    int count = 0;
    for (Segment segment : entry.segments()) {
      count += segment.isClosed() && !segment.isObsolete(startSequenceInclusive) ? 1 : 0;
    }
    for (Archive archive : entry.history().archives()) {
      count += archive.hasSegmentsFrom(startSequenceInclusive) ? archive.segmentCount() : 0;
    }
    return count;
  }

  @Override
  public long getCommittedEndSequence() {
    return queue.getCommittedEnd();
  }

  @Override
  public long getLastTimestampMillis() {
    return queue.getLastTimestampMillis();
  }

  @Override
  public void raiseTimestamp(long minTimestampMillis) {
    queue.raiseTimestamp(minTimestampMillis);
  }

  @Override
  public CompletableFuture<Long> appendRecord(byte[] payload) {
    return AppendFuture.appendRecord(this, payload);
  }

  @Override
  public long appendRecord(byte[] buffer, int offset, int length, AppendCallback callback) {
    Objects.checkFromIndexSize(offset, length, buffer.length);
    checkPayloadBytes(length);
    try {
      return queue.appendRecord(buffer, offset, length, requireNonNull(callback));
    } catch (BackpressureException e) {
      context.scheduler().getBudget().countRefusal();
      throw e;
    }
  }

  @Override
  public CompletableFuture<Long> appendBatch(List<byte[]> payloads) {
    return AppendFuture.appendBatch(this, payloads);
  }

  @Override
  public long appendBatch(List<byte[]> payloads, AppendCallback callback) {
    requireNonNull(callback);
    try {
      return queue.appendBody(prepareBatch(payloads), callback);
    } catch (BackpressureException e) {
      context.scheduler().getBudget().countRefusal();
      throw e;
    }
  }

  @Override
  public long appendBatchBlocking(List<byte[]> payloads, Duration timeout) {
    ApplicationCalls.checkNotIoThread("appendBatchBlocking", "appendBatch");
    return blockingAppender.appendBody(prepareBatch(payloads), timeout);
  }

  /** Validates and encodes a batch. The first one also makes the log's entry announce batches. */
  private AppendBody prepareBatch(List<byte[]> payloads) {
    AppendBody body = AppendBody.encodeBatch(name, payloads);
    if (!hasEnabledBatches) {
      checkFeatureLevel();
      if (body.recordCount() > 1) {
        context.dispatcher().tryExecute(log::enableBatches);
        hasEnabledBatches = true;
      }
    }
    return body;
  }

  private void checkFeatureLevel() {
    int featureLevel = context.cluster().getState().featureLevel();
    if (featureLevel < Release.RELEASE_040_FEATURE_LEVEL) {
      context.dispatcher().tryExecute(context.cluster()::suspectStaleState);
      throw new RequestRefusedException(
          "Batches need a higher feature level: log=%s featureLevel=%d requiredLevel=%d. Upgrade all nodes and clients, then run 'puffin cluster raise-level'."
              .formatted(name, featureLevel, Release.RELEASE_040_FEATURE_LEVEL));
    }
  }

  @Override
  public CompletableFuture<Long> importRecord(byte[] payload, long timestampMillis) {
    checkPayloadBytes(payload.length);
    return importBody(AppendBody.ofRecord(payload), timestampMillis);
  }

  @Override
  public CompletableFuture<Long> importBatch(List<byte[]> payloads, long timestampMillis) {
    return importBody(prepareBatch(payloads), timestampMillis);
  }

  private CompletableFuture<Long> importBody(AppendBody body, long timestampMillis) {
    AppendFuture future = new AppendFuture();
    try {
      queue.importBody(body, timestampMillis, future);
    } catch (AppendRejectedException e) {
      future.completeExceptionally(e);
    } catch (BackpressureException e) {
      context.scheduler().getBudget().countRefusal();
      throw e;
    }
    return future;
  }

  @Override
  public long appendRecordBlocking(byte[] payload, Duration timeout) {
    checkPayloadBytes(payload.length);
    ApplicationCalls.checkNotIoThread("appendRecordBlocking", "appendRecord");
    return blockingAppender.appendBody(AppendBody.ofRecord(payload), timeout);
  }

  @Override
  public CompletableFuture<Void> verifyOwnership() {
    return context.dispatcher().submit(log::verifyOwnership);
  }

  @Override
  public CompletableFuture<Void> waitForCapacity(int payloadBytes) {
    checkPayloadBytes(payloadBytes);
    return waitForBodyCapacity(payloadBytes);
  }

  @Override
  public CompletableFuture<Void> waitForBatchCapacity(List<byte[]> payloads) {
    return waitForBodyCapacity(AppendBody.computeBodyBytes(name, payloads));
  }

  private CompletableFuture<Void> waitForBodyCapacity(int bodyBytes) {
    if (queue.hasCapacity(bodyBytes)) {
      CompletableFuture<Void> completed = new ClientFuture<>();
      completed.complete(null);
      return completed;
    }
    return submitWait(
        future -> queue.waitForCapacity(bodyBytes, future),
        (future, cause) -> future.complete(null));
  }

  /** Returns a backlog that this writer's metrics include from now on. */
  public OutcomeBacklog createOutcomeBacklog() {
    OutcomeBacklog backlog =
        new OutcomeBacklog(
            context.cluster().getLoop()::getNanoTime,
            new OutcomeCharge(context.scheduler().getBudget(), context.dispatcher()));
    queue.setOutcomeBacklog(backlog);
    return backlog;
  }

  @Override
  public WriterMetrics getMetrics() {
    return queue.getMetrics();
  }

  @Override
  public boolean isStorageFull() {
    return queue.isStorageFull();
  }

  @Override
  public Optional<StorageFullException> getStorageFullCause() {
    return queue.getStorageFullCause();
  }

  @Override
  public CompletableFuture<Void> waitForCommit() {
    long endSequence = queue.getAcceptedEnd();
    Function<CompletableFuture<Void>, Runnable> wait =
        future ->
            queue.waitForCommit(
                endSequence,
                failure -> {
                  if (failure == null) {
                    future.complete(null);
                  } else {
                    future.completeExceptionally(failure);
                  }
                });
    // After termination, the queue no longer changes and any thread may read it.
    return submitWait(
        wait,
        (future, cause) -> {
          var unused = log.getTermination().thenApply(termination -> wait.apply(future));
        });
  }

  /**
   * Starts a wait without a timeout on the event loop. The task that {@code startWait} returns
   * frees it, because the application may complete or cancel the future long before.
   */
  private CompletableFuture<Void> submitWait(
      Function<CompletableFuture<Void>, Runnable> startWait,
      BiConsumer<CompletableFuture<Void>, PuffinException> onAbort) {
    return context
        .dispatcher()
        .submit(
            future -> {
              Runnable cancelWait = startWait.apply(future);
              var unused =
                  future.handle((value, failure) -> context.dispatcher().tryExecute(cancelWait));
            },
            onAbort);
  }

  @Override
  public CompletableFuture<Void> truncateLog(long startSequenceInclusive) {
    long committedEnd = queue.getCommittedEnd();
    if (startSequenceInclusive < 0 || startSequenceInclusive > committedEnd) {
      throw new IllegalArgumentException(
          "Truncation point must be from 0 to the committed end: log=%s startSequenceInclusive=%d committedEndSequence=%d"
              .formatted(name, startSequenceInclusive, committedEnd));
    }
    return context
        .dispatcher()
        .submit(
            future ->
                log.truncateLog(
                    startSequenceInclusive,
                    /* isBoundary= */ startSequenceInclusive == committedEnd
                        || startSequenceInclusive == settledEndSequence,
                    future));
  }

  @Override
  public CompletableFuture<Void> deleteLog() {
    ClosedException cause =
        new ClosedException(
            "Writer has stopped because deleteLog was called, whose result tells whether the log is deleted: log=%s epoch=%d."
                .formatted(name, epoch));
    PuffinException earlierCause = queue.stopAccepting(cause);
    if (earlierCause != null) {
      CompletableFuture<Void> failed = new ClientFuture<>();
      failed.completeExceptionally(earlierCause);
      return failed;
    }
    return context
        .dispatcher()
        .submit(future -> log.deleteLog(queue.getAcceptedEnd(), cause, future));
  }

  @Override
  public CompletableFuture<PuffinException> waitForTermination() {
    return termination;
  }

  @Override
  public void close() {
    ClosedException cause =
        new ClosedException("Writer is closed: log=" + name + " epoch=" + epoch + ".");
    queue.stopAccepting(cause);
    context.dispatcher().tryExecute(() -> log.terminate(cause));
  }

  /** R11, for tests: moves the log to {@code partition}, unless it is moving or has stopped. */
  public void rollSegment(int partition) {
    context.dispatcher().tryExecute(() -> log.rollSegment(partition));
  }

  /** R29, for tests: after the termination, returns true if the writer has detected a clone. */
  public boolean hasClone() {
    return log.hasClone();
  }

  private void checkPayloadBytes(int length) {
    if (length < 0 || length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "Payload size is out of range: log=%s payloadBytes=%d limit=%d. Split the record."
              .formatted(name, length, MAX_PAYLOAD_BYTES));
    }
  }
}
