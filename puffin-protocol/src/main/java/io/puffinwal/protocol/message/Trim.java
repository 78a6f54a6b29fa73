package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;

/**
 * R14: discards a segment's records below {@code trimIndex}, after the metadata log has committed
 * that truncation. Answered by {@link StatusResponse}.
 *
 * @param commit a committed position whose end is at least {@code trimIndex}
 */
public record Trim(QuorumLogId id, Position commit, long trimIndex) implements QuorumLogRequest {
  static Trim decode(ByteBuf in) {
    return new Trim(QuorumLogId.decode(in), Position.decode(in), Wire.readVarLong(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.TRIM;
  }

  @Override
  public void encode(ByteBuf out) {
    id.encode(out);
    commit.encode(out);
    Wire.writeVarLong(out, trimIndex);
  }
}
