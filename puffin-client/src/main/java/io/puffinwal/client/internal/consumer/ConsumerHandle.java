package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.LoopGate;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.LogName;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A running consumer. The methods of {@link LogConsumer} are thread-safe, and the others run on its
 * event loop.
 */
final class ConsumerHandle implements LogConsumer, LoopGate.PendingCall {
  private static final Duration MAX_WAIT = Duration.ofDays(1);

  /** The buffer is as large as the read-ahead of this many replays. */
  private static final long READ_AHEAD_MULTIPLIER = 16;

  private record Poll(CompletableFuture<List<LogPage>> future, EventLoop.Timer timer) {}

  private final ClusterView cluster;
  private final LoopGate gate;
  private final ConsumerInfo info;
  private final Scope scope = new Scope(this::handleStop);
  private final CursorStore cursors;
  private final PageBuffer buffer;
  private final PrefixFollower follower;
  private final Set<Scope> operations = new LinkedHashSet<>();

  /** Taken from the buffer for a poll that the application had cancelled. */
  private List<LogPage> undeliveredPages = List.of();

  private @Nullable Poll poll;
  private @Nullable PuffinException stopCause;

  ConsumerHandle(RegisterReader reader, LoopGate gate, Registration consumer) {
    this.gate = gate;
    cluster = reader.cluster();
    info = new ConsumerInfo(consumer.name().name(), consumer.name().logPrefix());
    cursors = new CursorStore(cluster, scope, consumer);
    ClientSettings settings = cluster.getSettings();
    long bufferBytes =
        Math.min(settings.totalReadAheadBytes(), READ_AHEAD_MULTIPLIER * settings.readAheadBytes());
    buffer = new PageBuffer(bufferBytes, () -> gate.tryExecute(this::deliverPages));
    follower = new PrefixFollower(reader, gate, scope, consumer, cursors, buffer);
  }

  /** Finishes the open {@code operation}. */
  void start(Scope operation, CompletableFuture<LogConsumer> future) {
    gate.registerCall(this);
    trackOperation(operation);
    var unused =
        future.whenComplete(
            (consumer, failure) -> {
              if (!equals(consumer)) {
                close();
              }
            });
    cursors.loadCursors(
        operation,
        () -> {
          operation.end();
          follower.startListing();
          future.complete(this);
        });
  }

  @Override
  public ConsumerInfo getInfo() {
    return info;
  }

  @Override
  public CompletableFuture<List<LogPage>> pollPages(Duration maxWait) {
    if (maxWait.isNegative() || maxWait.compareTo(MAX_WAIT) > 0) {
      throw new IllegalArgumentException("maxWait must be from 0 to 1 day: value=" + maxWait);
    }
    return gate.submit(future -> startPoll(maxWait, future));
  }

  @Override
  public CompletableFuture<Void> commitPages(List<LogPage> pages) {
    Map<String, Long> sequences = new LinkedHashMap<>();

    for (LogPage page : pages) {
      if (!page.logName().startsWith(info.logPrefix())) {
        throw new IllegalArgumentException(
            "Page is outside the consumer's prefix: logName=%s logPrefix=%s"
                .formatted(page.logName(), info.logPrefix()));
      }
      sequences.merge(page.logName(), page.getEndSequence(), Math::max);
    }
    sequences.keySet().forEach(LogName::of);
    return gate.submit(future -> startCommit(sequences, future));
  }

  @Override
  public void close() {
    gate.tryExecute(
        () -> abort(new ClosedException("Consumer is closed: consumer=" + info.name())));
  }

  @Override
  public void abort(PuffinException cause) {
    scope.fail(cause);
  }

  private void startPoll(Duration maxWait, CompletableFuture<List<LogPage>> future) {
    if (stopCause != null) {
      future.completeExceptionally(stopCause);
    } else if (poll != null && !poll.future.isDone()) {
      future.completeExceptionally(
          new IllegalStateException(
              "An earlier pollPages call is pending: consumer=" + info.name()));
    } else {
      if (poll != null) {
        poll.timer.cancel();
      }
      poll =
          new Poll(
              future,
              cluster.getLoop().schedule(maxWait.toNanos(), () -> future.complete(List.of())));
      deliverPages();
    }
  }

  private void deliverPages() {
    if (poll != null && !poll.future.isDone()) {
      undeliveredPages = undeliveredPages.isEmpty() ? buffer.takePages() : undeliveredPages;
      if (!undeliveredPages.isEmpty() && poll.future.complete(undeliveredPages)) {
        undeliveredPages = List.of();
      }
    }
  }

  private void startCommit(Map<String, Long> sequences, CompletableFuture<Void> future) {
    if (stopCause != null) {
      future.completeExceptionally(stopCause);
      return;
    }
    Map<LogName, Long> sequenceByLog = new LinkedHashMap<>();
    for (Map.Entry<String, Long> cursor : sequences.entrySet()) {
      LogName log = LogName.of(cursor.getKey());
      long readEnd = follower.findReadEnd(log);
      if (readEnd >= cursor.getValue()) {
        sequenceByLog.put(log, cursor.getValue());
      } else if (readEnd >= 0) {
        future.completeExceptionally(
            new IllegalArgumentException(
                "Page was not polled from this consumer: logName=%s endSequence=%d readEndSequence=%d"
                    .formatted(log, cursor.getValue(), readEnd)));
        return;
      }
    }
    Scope operation =
        cluster
            .getOperations()
            .startOperation("commitPages", info.logPrefix() + "*", future::completeExceptionally);
    trackOperation(operation);
    cursors.commitCursors(
        sequenceByLog,
        operation,
        () -> {
          operation.end();
          future.complete(null);
        });
  }

  private void trackOperation(Scope operation) {
    operations.add(operation);
    operation.addEndListener(() -> operations.remove(operation));
  }

  private void handleStop(PuffinException cause) {
    stopCause = cause;
    List.copyOf(operations).forEach(operation -> operation.fail(cause));
    if (poll != null) {
      poll.timer.cancel();
      poll.future.completeExceptionally(cause);
    }
    gate.unregisterCall(this);
  }
}
