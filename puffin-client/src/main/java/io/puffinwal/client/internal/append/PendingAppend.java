package io.puffinwal.client.internal.append;

import io.puffinwal.client.AppendCallback;
import org.jspecify.annotations.Nullable;

/** An accepted append whose payload is on the heap: not sent yet, or returned from its frame. */
final class PendingAppend {
  static final long NOT_IMPORTED = Long.MIN_VALUE;

  final long sequence;
  final int payloadBytes;

  /** Changes only when a held append is released. */
  long timestampMillis;

  /** The timestamp that {@code importRecord} has requested, or {@link #NOT_IMPORTED}. */
  long importedMillis = NOT_IMPORTED;

  /** The CRC32C of the application's payload and the timestamp. The payload is read only once. */
  int crc;

  /** Empty if the record is never sent again. */
  final byte[] payload;

  final AppendCallback callback;

  /** The event loop's time at which the append's latency starts. */
  final long acceptedNanos;

  @Nullable PendingAppend next;

  PendingAppend(
      long sequence,
      int payloadBytes,
      long timestampMillis,
      int crc,
      byte[] payload,
      AppendCallback callback,
      long acceptedNanos) {
    this.sequence = sequence;
    this.payloadBytes = payloadBytes;
    this.timestampMillis = timestampMillis;
    this.crc = crc;
    this.payload = payload;
    this.callback = callback;
    this.acceptedNanos = acceptedNanos;
  }
}
