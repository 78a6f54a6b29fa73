package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;

/**
 * R4: a marker whose receiver first reads the records that it lacks from its peers. Answered by
 * {@link AppendResponse}, with GAP if no peer has supplied them.
 *
 * @param holderNodeId the node to read from first
 */
public record FetchTail(String holderNodeId, Append marker) implements QuorumLogRequest {
  static FetchTail decode(ByteBuf in) {
    return new FetchTail(Wire.readString(in), Append.decode(in));
  }

  @Override
  public QuorumLogId id() {
    return marker.id();
  }

  @Override
  public MessageType getType() {
    return MessageType.FETCH_TAIL;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeString(out, holderNodeId);
    marker.encode(out);
  }
}
