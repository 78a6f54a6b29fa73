package io.puffinwal.client.internal.append;

import io.puffinwal.client.AppendCallback;
import org.jspecify.annotations.Nullable;

/**
 * An accepted append whose {@link AppendBody} is on the heap: a record that is not in a frame, or a
 * batch.
 */
final class PendingAppend {
  static final long NOT_IMPORTED = Long.MIN_VALUE;

  final long sequence;
  final int recordCount;
  final int bodyBytes;

  /** Changes only when a held append is released. */
  long timestampMillis;

  /** The timestamp that {@code importRecord} has requested, or {@link #NOT_IMPORTED}. */
  long importedMillis = NOT_IMPORTED;

  /** The CRC32C of the body and the timestamp. The application's payload is read only once. */
  int crc;

  /** Empty if the record is never sent again. */
  final byte[] body;

  final AppendCallback callback;

  /** The event loop's time at which the append's latency starts. */
  final long acceptedNanos;

  @Nullable PendingAppend next;

  PendingAppend(
      long sequence,
      int recordCount,
      int bodyBytes,
      long timestampMillis,
      int crc,
      byte[] body,
      AppendCallback callback,
      long acceptedNanos) {
    this.sequence = sequence;
    this.recordCount = recordCount;
    this.bodyBytes = bodyBytes;
    this.timestampMillis = timestampMillis;
    this.crc = crc;
    this.body = body;
    this.callback = callback;
    this.acceptedNanos = acceptedNanos;
  }
}
