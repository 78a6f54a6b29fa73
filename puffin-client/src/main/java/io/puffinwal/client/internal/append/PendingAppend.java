package io.puffinwal.client.internal.append;

import io.puffinwal.client.AppendCallback;
import org.jspecify.annotations.Nullable;

/** An accepted append whose payload is on the heap: not sent yet, or returned from its frame. */
final class PendingAppend {
  static final AppendCallback NO_CALLBACK = (sequence, failure) -> {};

  long sequence;
  int payloadBytes;

  /** The CRC32C of the payload that the application passed. It is never computed again. */
  int crc;

  /** May exceed {@link #payloadBytes} , and is empty if the record is never sent again. */
  final byte[] payload;

  AppendCallback callback;
  @Nullable PendingAppend next;

  PendingAppend(long sequence, int payloadBytes, byte[] payload, AppendCallback callback) {
    this.sequence = sequence;
    this.payloadBytes = payloadBytes;
    this.payload = payload;
    this.callback = callback;
  }
}
