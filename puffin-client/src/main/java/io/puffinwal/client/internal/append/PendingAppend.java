package io.puffinwal.client.internal.append;

import io.netty.buffer.Unpooled;
import io.puffinwal.client.AppendCallback;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An accepted append whose {@link AppendBody} is on the heap: a record that is not in a frame, or a
 * batch.
 */
final class PendingAppend {
  static final long NOT_IMPORTED = Long.MIN_VALUE;
  static final byte[] NO_BODY = new byte[0];

  /** A larger body is worth {@link #splitBody}. */
  private static final int MAX_CONTIGUOUS_BYTES = 256 << 10;

  final long sequence;
  final int recordCount;
  final int bodyBytes;

  /** Changes only when a held append is released. */
  long timestampMillis;

  /** The timestamp that {@code importRecord} has requested, or {@link #NOT_IMPORTED}. */
  long importedMillis = NOT_IMPORTED;

  /** The CRC32C of the body and the timestamp. The application's payload is read only once. */
  int crc;

  /** Empty if it is in {@link #chunks} or in a compact frame, or is never sent again. */
  private byte[] body;

  private byte @Nullable [][] chunks;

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

  /** Moves a large body, which may stay for long, to {@link ByteChunks}. */
  void splitBody() {
    if (body.length > MAX_CONTIGUOUS_BYTES) {
      chunks = ByteChunks.copyBytes(Unpooled.wrappedBuffer(body));
      body = NO_BODY;
    }
  }

  boolean hasBody() {
    return chunks != null || body.length == bodyBytes;
  }

  void setBody(byte[] newBody) {
    body = newBody;
    chunks = null;
  }

  /** Allocates nothing. */
  void writeBody(ByteBuffer target, int offset) {
    if (chunks == null) {
      target.put(offset, body, 0, bodyBytes);
    } else {
      ByteChunks.writeChunks(chunks, target, offset);
    }
  }

  /** Returns true if the body and the timestamp match {@link #crc}. */
  boolean isIntact() {
    CRC32C bodyCrc = new CRC32C();
    for (byte[] chunk : chunks == null ? new byte[][] {body} : chunks) {
      bodyCrc.update(chunk);
    }
    return crc == AppendChecksums.finishCrc(bodyCrc, timestampMillis);
  }
}
