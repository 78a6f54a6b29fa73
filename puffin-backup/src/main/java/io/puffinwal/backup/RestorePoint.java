package io.puffinwal.backup;

import io.puffinwal.backup.read.LogScanner;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogRecord;
import io.puffinwal.restore.RestoreSource;
import io.puffinwal.restore.SourceConsumer;
import io.puffinwal.restore.SourceLog;
import io.puffinwal.restore.SourceRecord;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** The logs and consumers of a backup at one time. Thread-safe. */
public final class RestorePoint implements RestoreSource {
  /** A log's read-ahead takes up to a third of this. */
  private static final long HEAP_BYTES_PER_LOG = 32 << 20;

  private static final int MAX_CONCURRENT_LOG_COUNT = 128;

  private final List<ShardReader> shards;
  private final Instant time;
  private final List<SourceLog> logs;
  private final List<SourceConsumer> consumers;
  private final List<String> logsWithFutureChanges;
  private final List<String> logsWithUnusableSnapshots;
  private final LongAdder readRecordCount = new LongAdder();

  RestorePoint(
      List<ShardReader> shards,
      Instant time,
      List<SourceLog> logs,
      List<SourceConsumer> consumers,
      List<String> logsWithFutureChanges,
      List<String> logsWithUnusableSnapshots) {
    this.shards = shards;
    this.time = time;
    this.logs = logs;
    this.consumers = consumers;
    this.logsWithFutureChanges = logsWithFutureChanges;
    this.logsWithUnusableSnapshots = logsWithUnusableSnapshots;
  }

  /** Returns the time through which every log is complete. */
  public Instant getTime() {
    return time;
  }

  /**
   * Returns the names of the logs with a change that the backup stored by this time, but dated far
   * after it, as release 0.4.0 did after a clock jump. Each may lack truncations, a deletion, a new
   * creation and cursors.
   */
  public List<String> listLogsWithFutureChanges() {
    return logsWithFutureChanges;
  }

  /**
   * Returns the names of the logs whose range does not contain the restored snapshot of their owner
   * group, because the log or its snapshots have future timestamps.
   */
  public List<String> listLogsWithUnusableSnapshots() {
    return logsWithUnusableSnapshots;
  }

  /** Returns the number of records that a restore has compared or appended so far. */
  public long getReadRecordCount() {
    return readRecordCount.sum();
  }

  /** The logs of a shard are adjacent, so a restore reads each manifest once in each pass. */
  @Override
  public List<SourceLog> listLogs() {
    return logs;
  }

  @Override
  public List<SourceConsumer> listConsumers() {
    return consumers;
  }

  @Override
  public int getMaxConcurrentLogCount() {
    return Math.clamp(
        Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_LOG, 1, MAX_CONCURRENT_LOG_COUNT);
  }

  @Override
  public RecordReader openRecords(SourceLog log, long startSequence) {
    ShardReader shard = shards.get(EventConsumer.computeSlot(log.name()));
    var scanner = new LogScanner(shard, log.name(), startSequence, log.endSequence());
    return () -> {
      LogRecord record = scanner.readRecord();
      readRecordCount.increment();
      return new SourceRecord(record.payload(), record.timestampMillis(), record.endsBatch());
    };
  }
}
