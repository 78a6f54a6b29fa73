package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;

/** The state of one replica in a list. */
public record ReplicaSummary(QuorumLogId id, ReplicaState state) {
  static ReplicaSummary decode(ByteBuf in) {
    return new ReplicaSummary(QuorumLogId.decode(in), ReplicaState.decode(in));
  }

  void encode(ByteBuf out) {
    id.encode(out);
    state.encode(out);
  }
}
