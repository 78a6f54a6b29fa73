package io.puffinwal.client.internal.handover;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.client.internal.cluster.ClientFuture;
import io.puffinwal.client.internal.writer.PendingRelease;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tails a log until its own open returns, then replays what the tail has not delivered. The replay
 * starts only after the tail's last handler call has returned. Thread-safe.
 */
public final class Standby implements LogStandby {
  /** A wait for it fails after the last handler call. */
  private static final long UNREACHABLE_SEQUENCE = Long.MAX_VALUE;

  private final PuffinClient client;
  private final String name;
  private final long startSequence;
  private final Consumer<List<LogRecord>> pageHandler;
  private final PageSubscriber tail = new PageSubscriber(this::deliverPage);
  private final PageSubscriber replay = new PageSubscriber(this::deliverPage);
  private final CompletableFuture<Void> tailEnd;

  /** Completes when the tail has ended, or at once if the standby is closed. */
  private final CompletableFuture<Boolean> abort = new CompletableFuture<>();

  private final CompletableFuture<Long> abortSequence =
      abort.thenApply(aborted -> UNREACHABLE_SEQUENCE);
  private final AtomicBoolean isTakingOver = new AtomicBoolean();
  private volatile long nextSequence;

  /** Completes and is replaced after each page. Fails for good when the standby has ended. */
  private volatile CompletableFuture<Void> nextDelivery = new ClientFuture<>();

  public Standby(
      PuffinClient client, String name, long startSequence, Consumer<List<LogRecord>> pageHandler) {
    this(
        client,
        name,
        startSequence,
        pageHandler,
        client.openReader(name).tailRecords(startSequence));
  }

  public Standby(
      PuffinClient client,
      String name,
      RecordPosition start,
      Consumer<List<LogRecord>> pageHandler) {
    this(
        client,
        name,
        start.endSequence(),
        pageHandler,
        client.openReader(name).tailRecordsAfter(start));
  }

  private Standby(
      PuffinClient client,
      String name,
      long startSequence,
      Consumer<List<LogRecord>> pageHandler,
      Flow.Publisher<List<LogRecord>> records) {
    this.client = client;
    this.name = name;
    this.startSequence = startSequence;
    this.pageHandler = requireNonNull(pageHandler);
    nextSequence = startSequence;
    tailEnd =
        tail.getEnd()
            .whenComplete(
                (result, failure) -> {
                  abort.complete(true);
                  if (failure != null || !isTakingOver.get()) {
                    replay.stopDelivery(failure);
                  }
                  var unused =
                      replay
                          .getEnd()
                          .whenComplete(
                              (ended, replayFailure) ->
                                  failWaits(failure == null ? replayFailure : failure));
                });
    records.subscribe(tail);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public long getNextSequence() {
    return nextSequence;
  }

  @Override
  public CompletableFuture<Void> waitForCatchUp() {
    if (tail.isStopped()) {
      return waitForSequence(UNREACHABLE_SEQUENCE);
    }
    return client
        .openReader(name)
        .getRange()
        .thenApply(LogRange::endSequenceExclusive)
        .applyToEither(abortSequence, endSequence -> endSequence)
        .thenCompose(this::waitForSequence);
  }

  @Override
  public CompletableFuture<LogWriter> takeOverLog(CompletionStage<?> release) {
    requireNonNull(release);
    if (isTakingOver.getAndSet(true)) {
      throw new IllegalStateException("A standby takes over only once: log=" + name);
    }
    PendingRelease pendingRelease = PendingRelease.wrapStage(release);
    var unused = abort.thenRun(pendingRelease::abortOpen);
    CompletableFuture<LogWriter> open =
        tail.isStopped()
            ? CompletableFuture.failedFuture(createClosedException())
            : client.openWriterAfter(name, pendingRelease);
    // The tail's failure takes precedence over that of the open.
    CompletableFuture<LogWriter> takeover =
        open.whenComplete((writer, failure) -> tail.stopDelivery(null))
            .handle((writer, failure) -> true)
            .thenCompose(stopped -> tailEnd)
            .thenCompose(ended -> open)
            .thenCompose(writer -> replayRemainder(writer, pendingRelease.getOpenedEntry()));
    return WriterFutures.forwardWriter(
        takeover.whenComplete(
            (writer, failure) -> {
              replay.stopDelivery(null);
              WriterFutures.closeOnFailure(open, failure);
            }));
  }

  @Override
  public void close() {
    tail.stopDelivery(createClosedException());
    replay.stopDelivery(createClosedException());
    abort.complete(true);
  }

  private CompletableFuture<LogWriter> replayRemainder(LogWriter writer, MetadataEntry entry) {
    // R26: the open may have stopped the tail before that has noticed the loss.
    tail.checkLoss(entry);
    long settledEnd = writer.getSettledEndSequence();
    if (nextSequence == settledEnd) {
      return CompletableFuture.completedFuture(writer);
    }
    if (nextSequence > settledEnd && startSequence <= settledEnd) {
      // Only a later owner can have committed the records beyond the settled end.
      throw new FencedException(name, writer.getEpoch(), writer.getEpoch() + 1);
    }
    writer.replayRecords(nextSequence).subscribe(replay);
    return replay.getEnd().thenApply(ended -> writer);
  }

  private CompletableFuture<Void> waitForSequence(long endSequence) {
    CompletableFuture<Void> delivery = nextDelivery;
    return !delivery.isDone() && nextSequence >= endSequence
        ? CompletableFuture.<@Nullable Void>completedFuture(null)
        : delivery.thenCompose(delivered -> waitForSequence(endSequence));
  }

  /** Must follow the end of both the tail and the replay. */
  private void failWaits(@Nullable Throwable failure) {
    nextDelivery.completeExceptionally(failure == null ? createClosedException() : failure);
  }

  private void deliverPage(List<LogRecord> page) {
    pageHandler.accept(page);
    nextSequence = page.get(page.size() - 1).sequence() + 1;
    CompletableFuture<Void> delivery = nextDelivery;
    nextDelivery = new ClientFuture<>();
    delivery.complete(null);
  }

  private ClosedException createClosedException() {
    return new ClosedException("Standby is closed or has taken over: log=" + name + ".");
  }
}
