package io.puffinwal.protocol.message;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.LogPosition;
import java.util.List;

/**
 * R26: raises cursors of one consumer in the metadata logs of {@code partition}. Without cursors,
 * it only asks for the voter's state version. Answered by a {@link StoreCursorsResponse}.
 */
public record StoreCursors(
    @Field(1) int partition, @Field(2) long consumerId, @Field(3) List<Cursor> cursors)
    implements Message {
  /** Bounds the time for which one request occupies a node's event loop. */
  public static final int MAX_CURSOR_COUNT = 256;

  /**
   * The first sequence of {@code log} that the consumer has not committed.
   *
   * @param epoch that of the preceding record, or 0 if it is unknown
   * @param historyNumber that of the preceding record; 0 below feature level 7
   */
  public record Cursor(
      @Field(1) LogName log,
      @Field(2) long sequence,
      @Field(3) long epoch,
      @Field(4) long historyNumber) {
    public Cursor(LogName log, long sequence) {
      this(log, sequence, LogPosition.UNKNOWN_EPOCH, 0);
    }

    public Cursor(LogName log, LogPosition position) {
      this(log, position.sequence(), position.epoch(), position.historyNumber());
    }

    public LogPosition getPosition() {
      return new LogPosition(historyNumber, epoch, sequence);
    }
  }
}
