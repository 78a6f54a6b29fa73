package io.puffinwal.ownership;

import io.puffinwal.client.ReadPosition;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The state of a log after its records below {@code endSequence}. A {@link SnapshotStore} keeps
 * both components unchanged.
 *
 * @param content a header that identifies those records, and then what {@link
 *     LogState#writeSnapshot} wrote. The header is a 32-bit format marker and the four components
 *     of a {@link ReadPosition}, in big-endian order. Nobody may modify the array
 */
@SuppressWarnings("ArrayRecordComponent") // Avoids a copy of a large state.
public record Snapshot(long endSequence, byte[] content) {
  /** "PSN1" in ASCII. */
  private static final int FORMAT_MARKER = 0x50534E31;

  private static final int HEADER_BYTES = Integer.BYTES + 4 * Long.BYTES;

  /**
   * Restores a snapshot from its components.
   *
   * @throws IllegalArgumentException if {@code content} lacks the header of {@code endSequence}
   */
  public Snapshot {
    ByteBuffer header = ByteBuffer.wrap(content);
    if (content.length < HEADER_BYTES
        || header.getInt() != FORMAT_MARKER
        || header.getLong() != endSequence) {
      throw new IllegalArgumentException(
          ("Content is not that of a snapshot with this end: endSequence=%d contentBytes=%d. Use"
                  + " Snapshot.ofState for bytes that LogState.writeSnapshot wrote.")
              .formatted(endSequence, content.length));
    }
  }

  /**
   * Creates the first snapshot of a log that was truncated before it came into a group.
   *
   * @param state what {@link LogState#writeSnapshot} writes after the records below {@code
   *     endSequence}
   */
  public static Snapshot ofState(long endSequence, byte[] state) {
    ReadPosition position = ReadPosition.ofSequence(endSequence);
    return new Snapshot(endSequence, encodeHeader(position, state.length).put(state).array());
  }

  static Snapshot create(ReadPosition position, LogState state) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    content.writeBytes(encodeHeader(position, 0).array());
    state.writeSnapshot(new DataOutputStream(content));
    return new Snapshot(position.endSequence(), content.toByteArray());
  }

  /** Returns a stream of what {@link LogState#writeSnapshot} wrote. */
  public DataInputStream openState() {
    return new DataInputStream(
        new ByteArrayInputStream(content, HEADER_BYTES, content.length - HEADER_BYTES));
  }

  ReadPosition getPosition() {
    ByteBuffer header = ByteBuffer.wrap(content).position(Integer.BYTES);
    return new ReadPosition(header.getLong(), header.getLong(), header.getLong(), header.getLong());
  }

  private static ByteBuffer encodeHeader(ReadPosition position, int stateBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + stateBytes)
        .putInt(FORMAT_MARKER)
        .putLong(position.endSequence())
        .putLong(position.epoch())
        .putLong(position.historyNumber())
        .putLong(position.openTimeMillis());
  }
}
