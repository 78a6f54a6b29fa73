package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link ListSegmentUsage}.
 *
 * @param missingRecordCount the records that the voter lacks in the whole partition
 * @param resumeAfterId null in the partition's last page
 */
public record SegmentUsagePage(
    List<Entry> entries, long missingRecordCount, @Nullable QuorumLogId resumeAfterId)
    implements Message {
  /**
   * One replica of a segment.
   *
   * @param discardedBytes the bytes trimmed since the node started
   * @param limitBytes the limit on the log's retained bytes, or 0
   * @param isRefusing whether the replica refuses appends for that limit
   * @param writerPrincipal empty on plaintext connections, and if {@code writerHost} is
   * @param writerHost empty if no writer has appended to this replica since the node started
   */
  public record Entry(
      QuorumLogId id,
      long trimIndex,
      long endIndex,
      long retainedBytes,
      long discardedBytes,
      long limitBytes,
      boolean isRefusing,
      String writerPrincipal,
      String writerHost) {
    private static Entry decode(ByteBuf in) {
      return new Entry(
          QuorumLogId.decode(in),
          Wire.readVarLong(in),
          Wire.readVarLong(in),
          Wire.readVarLong(in),
          Wire.readVarLong(in),
          Wire.readVarLong(in),
          in.readBoolean(),
          Wire.readString(in),
          Wire.readString(in));
    }

    private void encode(ByteBuf out) {
      id.encode(out);
      Wire.writeVarLongs(out, trimIndex, endIndex, retainedBytes, discardedBytes);
      Wire.writeVarLong(out, limitBytes);
      out.writeBoolean(isRefusing);
      Wire.writeString(out, writerPrincipal);
      Wire.writeString(out, writerHost);
    }
  }

  static SegmentUsagePage decode(ByteBuf in) {
    return new SegmentUsagePage(
        Wire.readList(in, Entry::decode),
        Wire.readVarLong(in),
        in.readBoolean() ? QuorumLogId.decode(in) : null);
  }

  @Override
  public MessageType getType() {
    return MessageType.SEGMENT_USAGE_PAGE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeList(out, entries, Entry::encode);
    Wire.writeVarLong(out, missingRecordCount);
    out.writeBoolean(resumeAfterId != null);
    if (resumeAfterId != null) {
      resumeAfterId.encode(out);
    }
  }
}
