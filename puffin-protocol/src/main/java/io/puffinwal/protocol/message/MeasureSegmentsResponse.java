package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * The total retained bytes of the segments of a {@link MeasureSegments}.
 *
 * @param isComplete false if the node lacks records, so that the total is a lower bound
 */
public record MeasureSegmentsResponse(long retainedBytes, boolean isComplete) implements Message {
  static MeasureSegmentsResponse decode(ByteBuf in) {
    return new MeasureSegmentsResponse(Wire.readVarLong(in), in.readBoolean());
  }

  @Override
  public MessageType getType() {
    return MessageType.MEASURE_SEGMENTS_RESPONSE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, retainedBytes);
    out.writeBoolean(isComplete);
  }
}
