package io.puffinwal.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.message.TrafficClass;

/** Opens connections whose events are delivered on one {@link EventLoop}. */
public interface Network {
  /** Identifies the machine that this network interface belongs to; empty if unknown. */
  default String getMachineId() {
    return "";
  }

  /** Returns an empty buffer for {@link Connection#sendSharedFrames}. The caller releases it. */
  default ByteBuf allocateBuffer(int capacityBytes) {
    return Unpooled.buffer(capacityBytes, capacityBytes);
  }

  /**
   * Starts to connect to {@code address} ({@code host:port}). The connection accepts messages at
   * once. A failure is reported by {@link ConnectionListener#handleClose}, never during this call.
   */
  Connection connect(String address, TrafficClass trafficClass, ConnectionListener listener);
}
