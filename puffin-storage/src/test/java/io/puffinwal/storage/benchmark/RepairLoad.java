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
import java.util.concurrent.Semaphore;

/**
 * Writes batches of 256 KiB to 64 logs at a time, as repair does, with at most 4 MiB not yet
 * durable. The caller's thread encodes them.
 */
final class RepairLoad {
  private static final int BATCH_RECORD_COUNT =
      (256 << 10) / (AppendLoad.PAYLOAD_BYTES + RecordBatch.RECORD_HEADER_BYTES);
  private static final int BATCHES_PER_LOG = 4;
  private static final int LOG_COUNT = 64;
  private static final int MAX_PENDING_BYTES = 4 << 20;
  private static final long POLL_NANOS = 100_000;

  private RepairLoad() {}

  /** Blocks until the store has accepted {@code payloadBytes}. */
  static void writeRecords(EventLoop loop, LogStore store, long payloadBytes)
      throws InterruptedException {
    byte[] payload = new byte[AppendLoad.PAYLOAD_BYTES];
    StoredLog[] logs = new StoredLog[LOG_COUNT];
    // One buffer is encoded while the loop writes the other.
    ByteBuf[] buffers = {Unpooled.directBuffer(), Unpooled.directBuffer()};
    Semaphore isLoopReady = new Semaphore(1);
    for (long number = 0; number * BATCH_RECORD_COUNT * payload.length < payloadBytes; number++) {
      int slot = (int) (number % LOG_COUNT);
      long firstIndex = number / LOG_COUNT % BATCHES_PER_LOG * BATCH_RECORD_COUNT;
      var id =
          new QuorumLogId(
              LogName.of("repaired-" + slot), slot, 1 + number / LOG_COUNT / BATCHES_PER_LOG, 0);
      ByteBuf data = buffers[slot % 2].clear();
      for (long index = firstIndex; index < firstIndex + BATCH_RECORD_COUNT; index++) {
        RecordBatch.writeRecord(data, id.getStableHash(), index, payload, payload.length);
      }
      isLoopReady.acquire();
      Runnable write =
          () -> {
            logs[slot] = firstIndex == 0 ? store.createLog(id) : logs[slot];
            Position end = new Position(1, firstIndex + BATCH_RECORD_COUNT);
            ReplicaState state = ReplicaState.EMPTY.withPosition(end, new byte[0]).withCommit(end);
            store.write(logs[slot], state, new RecordBatch(firstIndex, BATCH_RECORD_COUNT, data));
            isLoopReady.release();
          };
      loop.execute(() -> runWhenWritable(loop, store, write));
    }
    isLoopReady.acquire();
  }

  private static void runWhenWritable(EventLoop loop, LogStore store, Runnable write) {
    if (store.isFull() || store.getWriteOffset() - store.getDurableOffset() > MAX_PENDING_BYTES) {
      loop.schedule(POLL_NANOS, () -> runWhenWritable(loop, store, write));
    } else {
      write.run();
    }
  }
}
