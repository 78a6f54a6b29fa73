package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.result.Counter;
import io.puffinwal.bench.load.result.Latency;
import io.puffinwal.bench.load.result.MeasurementBuffer;
import io.puffinwal.client.LogNotFoundException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Follows one log, verifies its records and measures their delivery latency. Thread-safe. If
 * delivery fails, the reader stays behind and {@link #catchUpWithLog} reports the log as
 * unverified.
 */
final class TailingReader {
  private static final Executor POLL_EXECUTOR =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

  private final RunContext context;
  private final int logIndex;
  private final RecordVerifier verifier;
  private final CompletableFuture<Void> subscription = new CompletableFuture<>();

  TailingReader(RunContext context, int logIndex, long startSequence) {
    this.context = context;
    this.logIndex = logIndex;
    verifier = new RecordVerifier(context, logIndex, startSequence);
    followLog();
  }

  /** An owner on another machine may create the log at any time before the measured interval. */
  private void followLog() {
    boolean isWarmingUp = context.clock().getNanos() < 0;
    CompletableFuture<Void> attempt =
        context
            .driver()
            .followLog(
                context.getLogName(logIndex),
                verifier.getNextSequence(),
                verifier.createSink((_, record) -> recordDelivery(context, record)));
    var _ = subscription.whenComplete((_, _) -> attempt.cancel(false));
    var _ =
        attempt.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                subscription.complete(null);
              } else if (failure instanceof LogNotFoundException
                  && isWarmingUp
                  && verifier.getNextSequence() == 0) {
                POLL_EXECUTOR.execute(this::followLog);
              } else {
                subscription.completeExceptionally(failure);
              }
            });
  }

  private static void recordDelivery(RunContext context, ByteBuffer record) {
    long nowNanos = context.clock().getNanos();
    MeasurementBuffer buffer = context.results().getThreadBuffer();
    buffer.recordLatency(Latency.DELIVERY, PayloadCodec.getScheduledNanos(record), nowNanos);
    buffer.addCount(Counter.DELIVERED_RECORDS, nowNanos, 1);
  }

  int getLogIndex() {
    return logIndex;
  }

  /** Completes when the records that are committed now have been delivered. */
  CompletableFuture<Void> catchUpWithLog() {
    return context
        .driver()
        .getRange(context.getLogName(logIndex))
        .thenCompose(range -> awaitSequence(range.endExclusive()));
  }

  private CompletableFuture<Void> awaitSequence(long endSequence) {
    if (verifier.getNextSequence() >= endSequence) {
      return CompletableFuture.completedFuture(null);
    }
    if (subscription.isDone()) {
      return subscription;
    }
    return CompletableFuture.runAsync(() -> {}, POLL_EXECUTOR)
        .thenCompose(_ -> awaitSequence(endSequence));
  }

  void stopReading() {
    subscription.cancel(false);
  }
}
