package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ClusterStateCodec;

/** The latest cluster state that the node knows. */
public record ClusterStateResponse(ClusterState state) implements Message {
  static ClusterStateResponse decode(ByteBuf in) {
    return new ClusterStateResponse(ClusterStateCodec.decode(in));
  }

  void encode(ByteBuf out) {
    ClusterStateCodec.encode(state, out);
  }
}
