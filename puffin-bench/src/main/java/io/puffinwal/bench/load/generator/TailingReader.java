package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.result.Counter;
import io.puffinwal.bench.load.result.Latency;
import io.puffinwal.bench.load.result.MeasurementBuffer;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Follows one log, verifies its records and measures their delivery latency. Thread-safe. If
 * delivery fails, the reader stays behind and {@link #catchUpWithLog} reports the log as
 * unverified.
 */
final class TailingReader {
  private static final long POLL_INTERVAL_MILLIS = 20;

  private final RunContext context;
  private final int logIndex;
  private final RecordVerifier verifier;
  private final CompletableFuture<Void> subscription;

  TailingReader(RunContext context, int logIndex, long startSequence) {
    this.context = context;
    this.logIndex = logIndex;
    verifier = new RecordVerifier(context, logIndex, startSequence);
    subscription =
        context
            .driver()
            .followLog(
                context.getLogName(logIndex),
                startSequence,
                verifier.createSink((_, record) -> recordDelivery(context, record)));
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
    return CompletableFuture.runAsync(
            () -> {},
            CompletableFuture.delayedExecutor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS))
        .thenCompose(_ -> awaitSequence(endSequence));
  }

  void stopReading() {
    subscription.cancel(false);
  }
}
