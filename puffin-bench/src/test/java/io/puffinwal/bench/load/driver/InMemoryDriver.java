package io.puffinwal.bench.load.driver;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A log service in memory that can break one of its promises. Thread-safe. */
public final class InMemoryDriver implements LogDriver {
  /** Each fault applies to every log. */
  public enum Fault {
    NONE,
    /** Flips one bit of each record with sequence 1. */
    ALTER_RECORD,
    /** Omits sequence 1 from reads. */
    SKIP_RECORD,
    /** Drops the last acknowledged record when a writer closes. */
    LOSE_TAIL_ON_CLOSE,
    /** Drops the last acknowledged record in a takeover. */
    LOSE_TAIL_ON_TAKEOVER,
    /** Truncates one record more than requested. */
    TRUNCATE_TOO_FAR,
    /** Refuses every tenth append. */
    REFUSE_APPENDS,
    /** Never completes an append. */
    STALL_APPENDS,
    /** Completes no append of the first epoch, and fails them when the log is opened again. */
    STALL_UNTIL_FENCED,
    /** Fails the appends of the first epoch from sequence 1. */
    FAIL_FIRST_WRITER,
    /** Like {@link #FAIL_FIRST_WRITER}, and reports sequence 0 after the first failure. */
    COMMIT_AFTER_REJECTION,
    /** Fails every range read. */
    FAIL_READS
  }

  private static final class StoredLog {
    final List<byte[]> records = new ArrayList<>();
    final Map<CompletableFuture<Void>, RecordSink> followers = new HashMap<>();
    final List<LogOwner.AppendListener> stalledAppends = new ArrayList<>();
    long epoch;
    long startSequence;

    SequenceRange getRange() {
      return new SequenceRange(startSequence, records.size());
    }

    void dropLastRecord() {
      if (records.size() > startSequence) {
        records.removeLast();
      }
    }
  }

  private final Fault fault;
  private final Map<String, StoredLog> logs = new HashMap<>();
  private long attemptCount;

  public InMemoryDriver(Fault fault) {
    this.fault = fault;
  }

  public synchronized int getLogCount() {
    return logs.size();
  }

  public synchronized long getAppendAttemptCount() {
    return attemptCount;
  }

  @Override
  public synchronized CompletableFuture<LogOwner> openWriter(String logName) {
    StoredLog log = logs.computeIfAbsent(logName, _ -> new StoredLog());
    if (fault == Fault.LOSE_TAIL_ON_TAKEOVER) {
      log.dropLastRecord();
    }
    log.stalledAppends.forEach(
        listener -> listener.onFailed(new IllegalStateException("fenced"), true));
    log.stalledAppends.clear();
    return CompletableFuture.completedFuture(new Owner(log, ++log.epoch, log.getRange()));
  }

  @Override
  public synchronized CompletableFuture<SequenceRange> getRange(String logName) {
    return CompletableFuture.completedFuture(logs.get(logName).getRange());
  }

  @Override
  public synchronized CompletableFuture<Void> readRange(
      String logName, SequenceRange range, RecordSink sink) {
    if (fault == Fault.FAIL_READS) {
      return CompletableFuture.failedFuture(new IllegalStateException("injected read failure"));
    }
    for (long sequence = range.startInclusive(); sequence < range.endExclusive(); sequence++) {
      deliverRecord(logs.get(logName), sequence, sink);
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public synchronized CompletableFuture<Void> followLog(
      String logName, long startInclusive, RecordSink sink) {
    StoredLog log = logs.get(logName);
    for (long sequence = startInclusive; sequence < log.records.size(); sequence++) {
      deliverRecord(log, sequence, sink);
    }
    var subscription = new CompletableFuture<Void>();
    log.followers.put(subscription, sink);
    return subscription;
  }

  private void deliverRecord(StoredLog log, long sequence, RecordSink sink) {
    if (fault != Fault.SKIP_RECORD || sequence != 1) {
      sink.acceptRecord(sequence, ByteBuffer.wrap(log.records.get((int) sequence)));
    }
  }

  @Override
  public synchronized CompletableFuture<Void> deleteLog(String logName) {
    logs.remove(logName);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void close() {}

  private final class Owner implements LogOwner {
    private final StoredLog log;
    private final long epoch;
    private final SequenceRange recoveredRange;
    private long nextSequence;
    private Runnable delayedCommit = () -> {};

    Owner(StoredLog log, long epoch, SequenceRange recoveredRange) {
      this.log = log;
      this.epoch = epoch;
      this.recoveredRange = recoveredRange;
      nextSequence = recoveredRange.endExclusive();
    }

    @Override
    public long getEpoch() {
      return epoch;
    }

    @Override
    public SequenceRange getRecoveredRange() {
      return recoveredRange;
    }

    @Override
    public void appendRecord(byte[] payload, int length, AppendListener listener)
        throws AppendRefusedException {
      synchronized (InMemoryDriver.this) {
        attemptCount++;
        if (fault == Fault.REFUSE_APPENDS && attemptCount % 10 == 0) {
          throw new AppendRefusedException("injected refusal");
        }
        if (fault == Fault.COMMIT_AFTER_REJECTION && epoch == 1) {
          appendWithDelayedCommit(Arrays.copyOf(payload, length), listener);
        } else if (log.epoch != epoch
            || (fault == Fault.FAIL_FIRST_WRITER && isAfterFirstRecord())) {
          listener.onFailed(new IllegalStateException("fenced"), true);
        } else if (fault == Fault.STALL_UNTIL_FENCED && epoch == 1) {
          log.stalledAppends.add(listener);
        } else if (fault != Fault.STALL_APPENDS) {
          storeRecord(Arrays.copyOf(payload, length));
          listener.onCommitted(nextSequence++);
        }
      }
    }

    private void appendWithDelayedCommit(byte[] record, AppendListener listener) {
      if (nextSequence++ == 0) {
        storeRecord(record);
        delayedCommit = () -> listener.onCommitted(0);
      } else {
        listener.onFailed(new IllegalStateException("fenced"), true);
        delayedCommit.run();
        delayedCommit = () -> {};
      }
    }

    private boolean isAfterFirstRecord() {
      return epoch == 1 && nextSequence >= 1;
    }

    private void storeRecord(byte[] record) {
      if (fault == Fault.ALTER_RECORD && nextSequence == 1) {
        record[record.length - 1] ^= 1;
      }
      log.records.add(record);
      log.followers.keySet().removeIf(CompletableFuture::isDone);
      log.followers.values().forEach(sink -> deliverRecord(log, nextSequence, sink));
    }

    @Override
    public CompletableFuture<Void> truncateBelow(long sequence) {
      synchronized (InMemoryDriver.this) {
        log.startSequence = fault == Fault.TRUNCATE_TOO_FAR ? sequence + 1 : sequence;
        return CompletableFuture.completedFuture(null);
      }
    }

    @Override
    public CompletableFuture<Void> closeWriter() {
      synchronized (InMemoryDriver.this) {
        if (fault == Fault.LOSE_TAIL_ON_CLOSE) {
          log.dropLastRecord();
        }
        return CompletableFuture.completedFuture(null);
      }
    }
  }
}
