package io.puffinwal.bench.load.driver;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Acknowledges each append during the call and passes it to the log's tailing reader, but stores
 * nothing. For one process.
 */
public final class DiscardingDriver implements LogDriver {
  private final Map<String, Log> logs = new ConcurrentHashMap<>();

  /** Appends wait for all readers, because a reader cannot catch up. */
  private final CompletableFuture<Void> readersAttached = new CompletableFuture<>();

  private long missingReaderCount;

  public DiscardingDriver(long readerCount) {
    missingReaderCount = readerCount;
    if (readerCount == 0) {
      readersAttached.complete(null);
    }
  }

  @Override
  public CompletableFuture<LogOwner> openWriter(String logName) {
    Log log = logs.computeIfAbsent(logName, _ -> new Log());
    log.epoch++;
    return CompletableFuture.completedFuture(log);
  }

  @Override
  public CompletableFuture<SequenceRange> getRange(String logName) {
    return CompletableFuture.completedFuture(logs.get(logName).getRecoveredRange());
  }

  @Override
  public CompletableFuture<Void> readRange(String logName, SequenceRange range, RecordSink sink) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException("No record is stored"));
  }

  @Override
  public CompletableFuture<Void> followLog(String logName, long startInclusive, RecordSink sink) {
    logs.get(logName).reader = sink;
    if (--missingReaderCount == 0) {
      readersAttached.complete(null);
    }
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Void> deleteLog(String logName) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void close() {}

  private final class Log implements LogOwner {
    private RecordSink reader;
    private long epoch;
    private long endSequence;

    @Override
    public long getEpoch() {
      return epoch;
    }

    @Override
    public SequenceRange getRecoveredRange() {
      return new SequenceRange(endSequence, endSequence);
    }

    @Override
    public void appendRecord(byte[] payload, int length, AppendListener listener) {
      readersAttached.join();
      if (reader != null) {
        reader.acceptRecord(endSequence, ByteBuffer.wrap(payload, 0, length));
      }
      listener.onCommitted(endSequence++);
    }

    @Override
    public CompletableFuture<Void> truncateBelow(long sequence) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> closeWriter() {
      return CompletableFuture.completedFuture(null);
    }
  }
}
