package io.puffinwal.client.internal.append;

import io.puffinwal.client.AppendCallback;
import org.jspecify.annotations.Nullable;

/** An accepted append whose payload is on the heap: not sent yet, or returned from its frame. */
final class PendingAppend {
  final long sequence;
  final int payloadBytes;

  /** The CRC32C of the payload that the application passed. It is never computed again. */
  final int crc;

  /** Empty if the record is never sent again. */
  final byte[] payload;

  final AppendCallback callback;
  @Nullable PendingAppend next;

  PendingAppend(long sequence, int payloadBytes, int crc, byte[] payload, AppendCallback callback) {
    this.sequence = sequence;
    this.payloadBytes = payloadBytes;
    this.crc = crc;
    this.payload = payload;
    this.callback = callback;
  }
}
