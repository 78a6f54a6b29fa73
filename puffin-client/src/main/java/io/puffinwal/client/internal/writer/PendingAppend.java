package io.puffinwal.client.internal.writer;

import io.puffinwal.client.AppendCallback;
import io.puffinwal.protocol.RecordBatch;
import org.jspecify.annotations.Nullable;

/** An accepted append without an outcome, and a node of its log's {@link AppendQueue}. */
final class PendingAppend {
  /** An estimate of the heap that an append uses besides its payload. */
  private static final int OVERHEAD_BYTES = 96;

  final AppendQueue queue;
  final byte[] payload;
  final AppendCallback callback;

  /** The payload's length; the array may be longer. */
  final int payloadBytes;

  /** Assigned on acceptance, before the event loop can see the append. */
  long sequence;

  long flushNumber;
  @Nullable PendingAppend next;

  PendingAppend(AppendQueue queue, byte[] payload, int payloadBytes, AppendCallback callback) {
    this.queue = queue;
    this.payload = payload;
    this.callback = callback;
    this.payloadBytes = payloadBytes;
  }

  static int getMemoryBytes(int payloadBytes) {
    return OVERHEAD_BYTES + PayloadPool.getArrayLength(payloadBytes);
  }

  int getEncodedBytes() {
    return RecordBatch.RECORD_HEADER_BYTES + payloadBytes;
  }
}
