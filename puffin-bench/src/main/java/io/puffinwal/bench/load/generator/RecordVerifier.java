package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.driver.LogDriver;
import io.puffinwal.bench.load.driver.LogDriver.SequenceRange;
import io.puffinwal.bench.load.result.Counter;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Checks that the records of one read are consecutive, intact and in epoch order. */
final class RecordVerifier {
  /** Further checks on an intact record. */
  interface RecordObserver {
    void observeRecord(long sequence, ByteBuffer record);
  }

  private final RunContext context;
  private final int logIndex;
  private final long startSequence;
  private volatile long nextSequence;
  private long lastEpoch;
  private long byteCount;

  RecordVerifier(RunContext context, int logIndex, long startSequence) {
    this.context = context;
    this.logIndex = logIndex;
    this.startSequence = startSequence;
    nextSequence = startSequence;
  }

  /** Verifies the range that {@code read} delivers, and adds its size to the two counters. */
  static CompletableFuture<Void> verifyRange(
      RunContext context,
      int logIndex,
      SequenceRange range,
      Function<LogDriver.RecordSink, CompletableFuture<Void>> read,
      Counter recordCounter,
      Counter byteCounter,
      RecordObserver observer) {
    if (range.startInclusive() >= range.endExclusive()) {
      return CompletableFuture.completedFuture(null);
    }
    var verifier = new RecordVerifier(context, logIndex, range.startInclusive());
    return read.apply(verifier.createSink(observer))
        .thenRun(() -> verifier.finishRange(range.endExclusive(), recordCounter, byteCounter));
  }

  /** Checks that the read has ended at {@code endSequence}, and adds its size to the counters. */
  void finishRange(long endSequence, Counter recordCounter, Counter byteCounter) {
    if (nextSequence != endSequence) {
      context.reportViolation(
          logIndex, "read ended at sequence %d, expected %d".formatted(nextSequence, endSequence));
    }
    context.addCount(recordCounter, nextSequence - startSequence);
    context.addCount(byteCounter, byteCount);
  }

  /** Thread-safe. */
  long getNextSequence() {
    return nextSequence;
  }

  LogDriver.RecordSink createSink(RecordObserver observer) {
    return (sequence, record) -> {
      if (verifyRecord(sequence, record)) {
        observer.observeRecord(sequence, record);
      }
      nextSequence = sequence + 1;
    };
  }

  private boolean verifyRecord(long sequence, ByteBuffer record) {
    if (sequence != nextSequence) {
      context.reportViolation(
          logIndex, "read sequence %d, expected %d".formatted(sequence, nextSequence));
    }
    byteCount += record.remaining();
    if (!context.codec().isIntact(record, logIndex, sequence)) {
      context.reportViolation(
          logIndex,
          "the %d bytes read at sequence %d were never appended there"
              .formatted(record.remaining(), sequence));
      return false;
    }
    long epoch = PayloadCodec.getEpoch(record);
    if (epoch < lastEpoch) {
      context.reportViolation(
          logIndex,
          "sequence %d has epoch %d after a record of epoch %d"
              .formatted(sequence, epoch, lastEpoch));
    }
    lastEpoch = epoch;
    return true;
  }
}
