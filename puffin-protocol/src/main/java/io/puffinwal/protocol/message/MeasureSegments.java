package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import java.util.List;

/** Asks a voter for the retained bytes of segments. Answered by {@link MeasureSegmentsResponse}. */
public record MeasureSegments(List<Target> targets) implements Message {
  /** A segment that is known to have at least {@code minEndIndex} records. */
  public record Target(QuorumLogId id, long minEndIndex) {
    private static Target decode(ByteBuf in) {
      return new Target(QuorumLogId.decode(in), Wire.readVarLong(in));
    }

    private void encode(ByteBuf out) {
      id.encode(out);
      Wire.writeVarLong(out, minEndIndex);
    }
  }

  static MeasureSegments decode(ByteBuf in) {
    return new MeasureSegments(Wire.readList(in, Target::decode));
  }

  @Override
  public MessageType getType() {
    return MessageType.MEASURE_SEGMENTS;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeList(out, targets, Target::encode);
  }
}
