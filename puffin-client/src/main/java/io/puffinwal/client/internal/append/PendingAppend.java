package io.puffinwal.client.internal.append;

import io.puffinwal.client.AppendCallback;
import org.jspecify.annotations.Nullable;

/** An accepted append whose payload is on the heap: not sent yet, or detached from its frame. */
final class PendingAppend {
  final long sequence;
  final int payloadBytes;

  /** Empty once the client has stopped. */
  final byte[] payload;

  final AppendCallback callback;
  @Nullable PendingAppend next;

  PendingAppend(long sequence, int payloadBytes, byte[] payload, AppendCallback callback) {
    this.sequence = sequence;
    this.payloadBytes = payloadBytes;
    this.payload = payload;
    this.callback = callback;
  }
}
