package io.puffinwal.client.internal.consumer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.ApplicationCalls;
import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.ClientFuture;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.DeferredPolls;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.client.internal.reader.BatchAssembler;
import io.puffinwal.client.internal.reader.LogQuery;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.client.internal.reader.RecordPositions;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A running consumer. The methods of its public interfaces are thread-safe, and the others run on
 * its event loop.
 */
final class ConsumerHandle
    implements LogConsumer, EventConsumer, DeferredPolls, CallDispatcher.PendingCall, Watcher {
  private static final Duration MAX_WAIT = Duration.ofDays(1);

  /** The buffer is as large as the read-ahead of this many replays. */
  private static final long READ_AHEAD_MULTIPLIER = 16;

  private record Poll(
      CompletableFuture<List<ConsumerEvent>> future, long maxBytes, EventLoop.Timer timer) {}

  private final ClusterView cluster;
  private final CallDispatcher dispatcher;
  private final ReadService reads;
  private final Thread loopThread = Thread.currentThread();
  private final ConsumerInfo info;
  private final Scope scope = new Scope(this::handleStop);

  /** Ends first, while pending commits finish. */
  private final Scope readScope = scope.createChild();

  private final ClientFuture<Void> termination = new ClientFuture<>();
  private final RegistrationCheck registration;
  private final CursorWriter cursors;
  private final EventBuffer buffer;
  private final PrefixFollower follower;
  private final Set<Scope> operations = new LinkedHashSet<>();

  private volatile Executor pollExecutor = Runnable::run;
  private @Nullable Poll poll;
  private @Nullable PuffinException stopCause;

  ConsumerHandle(
      CursorReader reader,
      CallDispatcher dispatcher,
      ClusterClock clusterClock,
      ConsumerRegistration consumer,
      ConsumerOptions options) {
    this.dispatcher = dispatcher;
    cluster = reader.cluster();
    reads = reader.reads();
    info = new ConsumerInfo(consumer.name().name(), consumer.name().logPrefix());
    registration = new RegistrationCheck(cluster, scope, consumer);
    cursors = new CursorWriter(cluster, scope, consumer, options.hasPeriodicDelivery());
    ClientSettings settings = cluster.getSettings();
    long bufferBytes =
        Math.min(settings.totalReadAheadBytes(), READ_AHEAD_MULTIPLIER * settings.readAheadBytes());
    buffer = new EventBuffer(bufferBytes, () -> dispatcher.tryExecute(this::deliverEvents));
    ConsumerClock clock =
        options.reportsChanges()
            ? new ConsumerClock(cluster, clusterClock, readScope, info.name())
            : null;
    var context =
        new ConsumerContext(
            cluster,
            reads,
            reader,
            dispatcher,
            consumer,
            registration,
            buffer,
            clock,
            options.hasPeriodicDelivery());
    follower = new PrefixFollower(context, readScope);
    if (clock != null) {
      new ProgressTracker(context, clock, follower, readScope, options.changeInterval()).start();
    }
  }

  /** Makes this a {@link LogConsumer}, whose only events are pages. */
  void followAllSlots() {
    follower.followAllSlots();
  }

  /** Completes the open's {@code future}. */
  void start(CompletableFuture<? super ConsumerHandle> future) {
    dispatcher.registerCall(this);
    cluster.getReadWindow().addConsumer();
    readScope.addEndListener(cluster.getReadWindow()::removeConsumer);
    cluster.addWatcher(this);
    handleStateChange();
    if (!future.complete(this)) {
      startClose();
    }
  }

  @Override
  public void handleStateChange() {
    registration.confirmIfUnlisted(() -> {});
  }

  @Override
  public void setPollExecutor(Executor executor) {
    pollExecutor = executor;
  }

  @Override
  public ConsumerInfo getInfo() {
    return info;
  }

  @Override
  public void assignSlot(int slot, long token) {
    checkSlot(slot);
    dispatcher.tryExecute(() -> follower.assignSlot(slot, token));
  }

  @Override
  public void revokeSlot(int slot) {
    checkSlot(slot);
    dispatcher.tryExecute(() -> follower.revokeSlot(slot));
  }

  /** A dependent stage would lose the pages of a poll that the application cancels. */
  @Override
  @SuppressWarnings("unchecked") // See followAllSlots.
  public CompletableFuture<List<LogPage>> pollPages(Duration maxWait, long maxBytes) {
    return (CompletableFuture<List<LogPage>>) (CompletableFuture<?>) pollEvents(maxWait, maxBytes);
  }

  @Override
  public CompletableFuture<List<ConsumerEvent>> pollEvents(Duration maxWait, long maxBytes) {
    if (maxWait.isNegative() || maxWait.compareTo(MAX_WAIT) > 0) {
      throw new IllegalArgumentException("maxWait must be from 0 to 1 day: value=" + maxWait);
    }
    if (maxBytes < 1) {
      throw new IllegalArgumentException("maxBytes must be at least 1: value=" + maxBytes);
    }
    return dispatcher.submit(future -> startPoll(maxWait, maxBytes, future), this::failPoll);
  }

  @Override
  public CompletableFuture<Void> commitPages(List<LogPage> pages) {
    return commitEvents(pages);
  }

  @Override
  public CompletableFuture<Void> commitEvents(List<? extends ConsumerEvent> events) {
    List<LogPage> ownPages = new ArrayList<>(events.size());
    for (ConsumerEvent event : events) {
      if (!(event instanceof LogPage page)) {
        continue;
      }
      if (!page.logName().startsWith(info.logPrefix())) {
        throw new IllegalArgumentException(
            "Page is outside the consumer's prefix: logName=%s logPrefix=%s"
                .formatted(page.logName(), info.logPrefix()));
      }
      // R30: the next instance would otherwise start inside a batch.
      List<LogRecord> records = BatchAssembler.selectWholeBatches(page.records());
      if (!records.isEmpty()) {
        ownPages.add(new LogPage(page.logName(), records));
      }
    }

    return dispatcher.submit(future -> startCommit(ownPages, future));
  }

  @Override
  public void close() {
    dispatcher.tryExecute(this::startClose);
    if (!ApplicationCalls.isIoThread() && !Thread.currentThread().equals(loopThread)) {
      // A copy, because a ClientFuture refuses to block a callback's thread.
      var stopped = new CompletableFuture<Void>();
      var unused = termination.thenAccept(stopped::complete);
      stopped.join();
    }
  }

  @Override
  public void abort(PuffinException cause) {
    scope.end();
    handleStop(cause);
  }

  private static void checkSlot(int slot) {
    if (slot < 0 || slot >= SLOT_COUNT) {
      throw new IllegalArgumentException(
          "slot must be from 0 to %d: value=%d".formatted(SLOT_COUNT - 1, slot));
    }
  }

  private void startClose() {
    stopReading(new ClosedException("Consumer is closed: consumer=" + info.name()));
    finishCloseIfIdle();
  }

  private void finishCloseIfIdle() {
    if (stopCause != null && operations.isEmpty()) {
      abort(stopCause);
    }
  }

  private void startPoll(
      Duration maxWait, long maxBytes, CompletableFuture<List<ConsumerEvent>> future) {
    if (stopCause != null) {
      failPoll(future, stopCause);
    } else if (poll != null && !poll.future.isDone()) {
      failPoll(
          future, new IllegalStateException("An earlier poll is pending: consumer=" + info.name()));
    } else {
      if (poll != null) {
        poll.timer.cancel();
      }
      Runnable onTimeout = () -> pollExecutor.execute(() -> future.complete(List.of()));
      poll = new Poll(future, maxBytes, cluster.getLoop().schedule(maxWait.toNanos(), onTimeout));
      deliverEvents();
    }
  }

  private void deliverEvents() {
    Poll pending = poll;
    if (pending != null && !pending.future.isDone() && !buffer.isEmpty()) {
      pollExecutor.execute(
          () -> {
            if (!pending.future.isDone()) {
              buffer.deliverEvents(pending.maxBytes, pending.future::complete);
            }
          });
    }
  }

  private void failPoll(CompletableFuture<List<ConsumerEvent>> future, RuntimeException cause) {
    pollExecutor.execute(() -> future.completeExceptionally(cause));
  }

  private void startCommit(List<LogPage> pages, CompletableFuture<Void> future) {
    if (stopCause != null) {
      future.completeExceptionally(stopCause);
      return;
    }
    Scope operation =
        cluster
            .getOperations()
            .startOperation("commitPages", info.logPrefix() + "*", future::completeExceptionally);
    trackOperation(operation);
    Runnable onCommit =
        () -> {
          operation.end();
          future.complete(null);
        };
    List<CursorWriter.Advance> advances = new ArrayList<>(pages.size());
    var countdown = new Countdown(1, () -> cursors.commitCursors(advances, operation, onCommit));
    Consumer<RuntimeException> onInvalid =
        failure -> {
          operation.end();
          future.completeExceptionally(failure);
        };
    for (LogPage page : pages) {
      long sequence = page.getEndSequence();
      LogPosition readPosition = findReadPosition(page);
      CursorWriter.Advance advance = follower.findAdvance(page.logName(), sequence, readPosition);
      if (advance != null) {
        advances.add(advance);
        continue;
      }
      LogName log;
      try {
        log = LogName.of(page.logName());
      } catch (IllegalArgumentException e) {
        onInvalid.accept(e);
        return;
      }
      countdown.addStep();
      findPosition(
          log,
          sequence,
          position -> {
            advances.add(
                new CursorWriter.Advance(
                    new CursorWriter.LogCursor(log),
                    readPosition == null ? position : readPosition));
            countdown.finishStep();
          },
          onInvalid);
    }
    countdown.finishStep();
  }

  /**
   * R26: the records of an earlier instance may be lost, and must not commit their replacements.
   * Returns null for a page that the application has constructed, which stands for the log's
   * present records. So does one with an unknown history number, whose cursor no later commit might
   * replace.
   */
  private @Nullable LogPosition findReadPosition(LogPage page) {
    LogPosition position = RecordPositions.getEndPosition(page.records());
    return position.historyNumber() < 0
            || position.historyNumber() > requireNonNull(cluster.findNewestState()).historyNumber()
            || position.epoch() < 0
        ? null
        : position;
  }

  /**
   * A page may come from another instance, but a cursor beyond the log's end would skip records.
   */
  private void findPosition(
      LogName log,
      long sequence,
      Consumer<LogPosition> onPosition,
      Consumer<RuntimeException> onInvalid) {
    reads.queryLog(
        scope,
        log,
        LogQuery.Goal.ofEnd(sequence),
        view -> {
          if (sequence > view.endSequence()) {
            onInvalid.accept(
                new IllegalArgumentException(
                    "Page ends after its log: logName=%s endSequence=%d logEndSequence=%d"
                        .formatted(log, sequence, view.endSequence())));
          } else {
            onPosition.accept(view.entry().findPosition(sequence));
          }
        });
  }

  private void trackOperation(Scope operation) {
    operations.add(operation);
    operation.addEndListener(
        () -> {
          operations.remove(operation);
          if (stopCause != null) {
            // A task, so that the operation's future completes first.
            cluster.getLoop().execute(this::finishCloseIfIdle);
          }
        });
  }

  private void stopReading(PuffinException cause) {
    stopCause = stopCause == null ? cause : stopCause;
    readScope.end();
    if (poll != null) {
      poll.timer.cancel();
      failPoll(poll.future, cause);
    }
  }

  private void handleStop(PuffinException cause) {
    stopReading(cause);
    List.copyOf(operations).forEach(operation -> operation.fail(cause));
    termination.complete(null);
    cluster.removeWatcher(this);
    dispatcher.unregisterCall(this);
  }
}
