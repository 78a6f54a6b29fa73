package io.puffinwal.client.internal.consumer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.LoopGate;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.EntryDecoder;
import io.puffinwal.client.internal.reader.RetainedSubscriber;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one tail running for each log of a consumer. It lists the prefix periodically, and starts a
 * tail for each log that is new or whose tail has ended. Runs on the consumer's event loop, except
 * for the subscribers.
 */
final class PrefixFollower {
  /**
   * The delay between listings grows with their size, which bounds their share of a node's time.
   */
  private static final long LISTING_DELAY_NANOS = 1_000_000_000;

  private static final long LISTING_DELAY_NANOS_PER_LOG = 250_000;

  private final ClusterView cluster;
  private final LoopGate gate;
  private final RegisterReader reader;
  private final Scope scope;
  private final Registration consumer;
  private final CursorStore cursors;
  private final PageBuffer buffer;
  private final Map<LogName, Tail> tails = new LinkedHashMap<>();

  PrefixFollower(
      RegisterReader reader,
      LoopGate gate,
      Scope scope,
      Registration consumer,
      CursorStore cursors,
      PageBuffer buffer) {
    this.reader = reader;
    this.gate = gate;
    this.scope = scope;
    this.consumer = consumer;
    this.cursors = cursors;
    this.buffer = buffer;
    cluster = reader.cluster();
    scope.addEndListener(() -> tails.values().forEach(Tail::cancel));
  }

  void startListing() {
    if (!scope.isEnded()) {
      new Listing().start();
    }
  }

  /**
   * Returns the sequence after the records read from {@code log}, or -1 if that is deleted or
   * unknown.
   */
  long findReadEnd(LogName log) {
    Tail tail = tails.get(log);
    return tail == null ? -1 : tail.nextSequence;
  }

  /** The next listing recovers from the other failures. */
  private void stopIfPermanent(Throwable cause) {
    if (!(cause instanceof UnavailableException
        || cause instanceof TruncatedException
        || cause instanceof LogNotFoundException)) {
      scope.fail(
          cause instanceof PuffinException failure
              ? failure
              : new ClosedException("Consumer stopped after an internal error: " + cause));
    }
  }

  /** A listing that times out still starts the tails of the partitions that have answered. */
  private final class Listing {
    private final Scope operation = startOperation();
    private final Map<LogName, Long> retainedSequences = new LinkedHashMap<>();
    private long logCount;

    void start() {
      operation.addEndListener(() -> gate.tryExecute(this::confirmRegistration));
      reader
          .reads()
          .listMetadataLogs(
              operation, consumer.name().logPrefix(), this::handleLog, operation::end);
    }

    private Scope startOperation() {
      return cluster
          .getOperations()
          .startOperation(
              "Following logs",
              consumer.name().logPrefix() + "*",
              PrefixFollower.this::stopIfPermanent);
    }

    private void handleLog(LogName log, ReplicaState state) {
      logCount++;
      cluster.getOperations().restartTimeout(operation);
      Tail tail = tails.get(log);
      MetadataEntry entry =
          tail == null || tail.isEnded
              ? EntryDecoder.decodeOrFail(state.getEntryBatch(), cluster, operation)
              : null;
      if (entry != null && !entry.isDeleted()) {
        retainedSequences.put(log, entry.retainedSequence());
      } else if (entry != null && state.commit().equals(state.position())) {
        // The log may have been created again since its partition was listed.
        if (tail != null && tail.nextSequence <= entry.retainedSequence()) {
          tails.remove(log);
        }
        cursors.removeCursor(log, entry.retainedSequence());
      }
    }

    /** R26: a dropped consumer must fail, and not skip to a sequence that its drop has released. */
    private void confirmRegistration() {
      Scope confirmation = startOperation();
      confirmation.addEndListener(
          () ->
              cluster
                  .getLoop()
                  .schedule(
                      LISTING_DELAY_NANOS + LISTING_DELAY_NANOS_PER_LOG * logCount,
                      PrefixFollower.this::startListing));
      reader.readValue(
          confirmation,
          consumer.name().getRegistrationName(),
          value -> {
            confirmation.end();
            if (value.consumerId() != consumer.consumerId()) {
              scope.fail(new ConsumerNotFoundException(consumer.name().name()));
            } else if (!scope.isEnded()) {
              retainedSequences.forEach(this::startTail);
            }
          });
    }

    private void startTail(LogName log, long retainedSequence) {
      Tail previous = tails.get(log);
      long sequence =
          Math.max(
              retainedSequence, previous == null ? cursors.getCursor(log) : previous.nextSequence);
      Tail tail = new Tail(log.toString(), sequence);
      tails.put(log, tail);
      // One task per tail lets the earlier ones start, so that the client adds reader threads.
      gate.tryExecute(() -> reader.reads().openReader(log).tailRecords(sequence).subscribe(tail));
    }
  }

  private final class Tail implements RetainedSubscriber {
    private final String logName;
    private volatile Flow.@Nullable Subscription subscription;
    private volatile boolean isCancelled;

    /** Written only by the stream's event loop. */
    volatile long nextSequence;

    boolean isEnded;

    Tail(String logName, long startSequence) {
      this.logName = logName;
      nextSequence = startSequence;
    }

    void cancel() {
      isCancelled = true;
      Flow.Subscription current = subscription;
      if (current != null) {
        current.cancel();
      }
    }

    @Override
    public void onSubscribe(Flow.Subscription newSubscription) {
      subscription = newSubscription;
      if (isCancelled) {
        newSubscription.cancel();
      }
    }

    @Override
    public boolean hasSpace() {
      return buffer.hasSpace();
    }

    @Override
    public void handleBacklog() {
      buffer.addBacklog(requireNonNull(subscription));
    }

    @Override
    public void onNext(List<LogRecord> records) {
      LogPage page = new LogPage(logName, records);
      nextSequence = page.getEndSequence();
      buffer.addPage(requireNonNull(subscription), page);
    }

    @Override
    public void onError(Throwable cause) {
      buffer.removeStream(requireNonNull(subscription));
      gate.tryExecute(
          () -> {
            isEnded = true;
            stopIfPermanent(cause);
          });
    }

    @Override
    public void onComplete() {
      onError(new IllegalStateException("A tail completed: log=" + logName));
    }
  }
}
