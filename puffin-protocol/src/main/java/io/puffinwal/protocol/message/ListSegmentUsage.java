package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import org.jspecify.annotations.Nullable;

/**
 * Asks a voter for a {@link SegmentUsagePage} of the partition's segments whose log names start
 * with {@code prefix} and that the sender may read.
 *
 * @param afterId the {@code resumeAfterId} of the previous page, or null
 */
public record ListSegmentUsage(int partition, String prefix, @Nullable QuorumLogId afterId)
    implements Message {
  static ListSegmentUsage decode(ByteBuf in) {
    return new ListSegmentUsage(
        Wire.readVarInt(in), Wire.readString(in), in.readBoolean() ? QuorumLogId.decode(in) : null);
  }

  @Override
  public MessageType getType() {
    return MessageType.LIST_SEGMENT_USAGE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, partition);
    Wire.writeString(out, prefix);
    out.writeBoolean(afterId != null);
    if (afterId != null) {
      afterId.encode(out);
    }
  }
}
