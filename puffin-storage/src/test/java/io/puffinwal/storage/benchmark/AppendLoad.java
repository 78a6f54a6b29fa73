package io.puffinwal.storage.benchmark;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoredLog;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.HdrHistogram.Histogram;

/**
 * Open-loop appends of equal records, with one commit update per write, to Zipf-distributed logs.
 * Latency runs from the scheduled time to durability. Used only on the event loop.
 */
final class AppendLoad extends FailFastListener {
  static final int PAYLOAD_BYTES = Integer.getInteger("payloadBytes", 1000);
  private static final int GROUP_SIZE = 32;
  private static final int RECORDS_PER_WRITE = Integer.getInteger("recordsPerWrite", 1);
  private static final int WRITE_COUNT = GROUP_SIZE / RECORDS_PER_WRITE;
  private static final long TICK_NANOS = 100_000;
  private static final long MAX_PENDING_BYTES = 64 << 20;

  final StoredLog[] logs;
  final Histogram latencyMicros = new Histogram(3);
  long recordCount;
  long refusedCount;

  /** Time spent generating records, which is not the store's. */
  long generatorNanos;

  private final EventLoop loop;
  private final LogStore store;
  private final SplittableRandom random = new SplittableRandom(1);
  private final int[] skewedLogNumbers = new int[1 << 20];
  private final long[] endIndexes;
  private final byte[] payload = new byte[PAYLOAD_BYTES];
  private final ByteBuf frame = Unpooled.directBuffer(GROUP_SIZE * (PAYLOAD_BYTES + 8));
  private final LongArrayFIFOQueue pendingOffsetsAndTimes = new LongArrayFIFOQueue();
  private final StoredLog[] groupLogs = new StoredLog[GROUP_SIZE];
  private final ReplicaState[] groupStates = new ReplicaState[2 * GROUP_SIZE];
  private final RecordBatch[] groupRecords = new RecordBatch[GROUP_SIZE];
  private IntToLongFunction getTrimPeriod = _ -> Long.MAX_VALUE;
  private long[] nextTrimCounts;
  private int trimCursor;
  private double nanosPerRecord;
  private double nextRecordNanos;
  private long remainingCount;

  AppendLoad(EventLoop loop, LogStore store, int logCount, double zipfExponent) {
    this.loop = loop;
    this.store = store;
    random.nextBytes(payload);
    logs = new StoredLog[logCount];
    endIndexes = new long[logCount];
    nextTrimCounts = new long[logCount];
    Arrays.fill(nextTrimCounts, Long.MAX_VALUE);
    Map<QuorumLogId, StoredLog> storedLogs = new HashMap<>();
    store.listLogs().forEach(log -> storedLogs.put(log.getId(), log));
    Arrays.setAll(
        logs,
        i ->
            storedLogs.computeIfAbsent(
                new QuorumLogId(LogName.of("account-" + i), i % 1024, 1, 0), store::createLog));
    Arrays.setAll(endIndexes, i -> logs[i].getState().position().end());
    Arrays.setAll(
        skewedLogNumbers,
        _ -> (int) (logCount * Math.pow(random.nextDouble(), 1 / (1 - zipfExponent))));
    store.setListener(this);
  }

  /** Trims each log whole, whenever its period, a count of records of all logs, has passed. */
  void setTrimPeriods(IntToLongFunction periods) {
    getTrimPeriod = periods;
    Arrays.setAll(nextTrimCounts, i -> random.nextLong(periods.applyAsLong(i)));
  }

  void startAppends(long count, long recordsPerSecond) {
    remainingCount = count;
    nanosPerRecord = 1e9 / recordsPerSecond;
    nextRecordNanos = (double) loop.getNanoTime();
    loop.execute(this::appendDueRecords);
  }

  void stopAppends() {
    remainingCount = 0;
  }

  boolean isFinished() {
    return remainingCount <= 0 && pendingOffsetsAndTimes.isEmpty();
  }

  private void appendDueRecords() {
    long nowNanos = loop.getNanoTime();
    for (int groupCount = 0;
        groupCount < 16
            && remainingCount > 0
            && nextRecordNanos + (GROUP_SIZE - 1) * nanosPerRecord <= nowNanos
            && store.getWriteOffset() - store.getDurableOffset() < MAX_PENDING_BYTES;
        groupCount++) {
      // A group models one frame, which is sent when its last record is due.
      nextRecordNanos += GROUP_SIZE * nanosPerRecord;
      if (store.isFull()) {
        refusedCount += GROUP_SIZE;
      } else {
        appendGroup();
        pendingOffsetsAndTimes.enqueue(store.getWriteOffset());
        pendingOffsetsAndTimes.enqueue((long) (nextRecordNanos - nanosPerRecord));
      }
      remainingCount -= GROUP_SIZE;
      trimDueLogs();
    }
    if (remainingCount > 0) {
      long delayNanos = (long) (nextRecordNanos + GROUP_SIZE * nanosPerRecord) - loop.getNanoTime();
      loop.schedule(
          Math.max(delayNanos, delayNanos < 0 ? 1000 : TICK_NANOS), this::appendDueRecords);
    }
  }

  private void appendGroup() {
    long startNanos = System.nanoTime();
    frame.clear();
    for (int i = 0; i < WRITE_COUNT; i++) {
      int logNumber = skewedLogNumbers[(int) (recordCount % skewedLogNumbers.length)];
      StoredLog log = logs[logNumber];
      long index = endIndexes[logNumber];
      int offset = frame.writerIndex();
      for (int count = 0; count < RECORDS_PER_WRITE; count++, recordCount++) {
        RecordBatch.writeRecord(
            frame, log.getId().getStableHash(), endIndexes[logNumber]++, payload, payload.length);
      }
      Position position = new Position(1, endIndexes[logNumber]);
      groupLogs[i] = log;
      groupRecords[i] =
          new RecordBatch(
              index, RECORDS_PER_WRITE, frame.slice(offset, frame.writerIndex() - offset));
      groupStates[2 * i] = log.getState().withPosition(position, log.getState().entry());
      groupStates[2 * i + 1] = groupStates[2 * i].withCommit(position);
    }
    generatorNanos += System.nanoTime() - startNanos;
    for (int i = 0; i < WRITE_COUNT; i++) {
      store.write(groupLogs[i], groupStates[2 * i], groupRecords[i]);
      store.updateCommit(groupLogs[i], groupStates[2 * i + 1]);
    }
  }

  private void trimDueLogs() {
    for (int count = 0; count < 16; count++) {
      trimCursor = trimCursor + 1 == logs.length ? 0 : trimCursor + 1;
      if (nextTrimCounts[trimCursor] <= recordCount + refusedCount) {
        nextTrimCounts[trimCursor] += getTrimPeriod.applyAsLong(trimCursor);
        ReplicaState state = logs[trimCursor].getState();
        store.write(
            logs[trimCursor],
            state.withTrimIndex(state.commit().end()),
            RecordBatch.createEmpty(0));
      }
    }
  }

  @Override
  public void handleDurable() {
    long nowNanos = loop.getNanoTime();
    while (!pendingOffsetsAndTimes.isEmpty()
        && pendingOffsetsAndTimes.firstLong() <= store.getDurableOffset()) {
      pendingOffsetsAndTimes.dequeueLong();
      latencyMicros.recordValue((nowNanos - pendingOffsetsAndTimes.dequeueLong()) / 1000);
    }
  }
}
