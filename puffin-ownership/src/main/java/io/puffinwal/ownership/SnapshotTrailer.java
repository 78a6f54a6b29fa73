package io.puffinwal.ownership;

import io.puffinwal.client.RecordPosition;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/**
 * R26: the position that follows the application's bytes in {@link Snapshot#state}, which every
 * store keeps. It is written only for a history number above 0, so only from feature level 7 on. A
 * snapshot without it therefore has history number 0, whichever release has saved it.
 *
 * <pre>
 * trailer = endSequence:i64  epoch:i64  openTimeMillis:i64  historyNumber:i64  magic:i128
 * </pre>
 */
final class SnapshotTrailer {
  private static final long MAGIC_HIGH = 0x7075_6666_696e_2d70L;
  private static final long MAGIC_LOW = 0x9d41_c7e2_5b08_f36aL;
  private static final int TRAILER_BYTES = 6 * Long.BYTES;

  private SnapshotTrailer() {}

  static void appendTrailer(RecordPosition position, ByteArrayOutputStream state) {
    if (position.historyNumber() > 0) {
      state.writeBytes(
          ByteBuffer.allocate(TRAILER_BYTES)
              .putLong(position.endSequence())
              .putLong(position.epoch())
              .putLong(position.openTimeMillis())
              .putLong(position.historyNumber())
              .putLong(MAGIC_HIGH)
              .putLong(MAGIC_LOW)
              .array());
    }
  }

  /** Returns the size of the application's bytes. */
  static int computeStateBytes(Snapshot snapshot) {
    return snapshot.state().length - (hasTrailer(snapshot) ? TRAILER_BYTES : 0);
  }

  static RecordPosition readPosition(Snapshot snapshot) {
    if (!hasTrailer(snapshot)) {
      return new RecordPosition(
          snapshot.endSequence(),
          snapshot.epoch(),
          snapshot.openTimeMillis(),
          /* historyNumber= */ 0);
    }
    ByteBuffer trailer =
        ByteBuffer.wrap(snapshot.state(), computeStateBytes(snapshot), TRAILER_BYTES);
    return new RecordPosition(
        trailer.getLong(), trailer.getLong(), trailer.getLong(), trailer.getLong());
  }

  private static boolean hasTrailer(Snapshot snapshot) {
    ByteBuffer state = ByteBuffer.wrap(snapshot.state());
    int length = state.limit();
    return length >= TRAILER_BYTES
        && state.getLong(length - Long.BYTES) == MAGIC_LOW
        && state.getLong(length - 2 * Long.BYTES) == MAGIC_HIGH;
  }
}
