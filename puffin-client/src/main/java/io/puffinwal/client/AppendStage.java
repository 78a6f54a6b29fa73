package io.puffinwal.client;

/**
 * The consecutive parts of an append's latency. The node is the one whose acknowledgement completed
 * the quorum. Each stage is a difference of one machine's clock, so clock offsets have no effect.
 */
public enum AppendStage {
  /**
   * From the call until the I/O thread hands the append's last frame to its connections. It is the
   * only stage of an append that a recovery or a query finds committed.
   */
  CLIENT_QUEUE,
  /** Until the kernel has accepted the frame. Long if the link or the node does not keep up. */
  SOCKET,
  /**
   * The round trip less the node's two stages. It includes retransmissions, and the time until
   * either process reads its socket, for example during a garbage collection.
   */
  NETWORK,
  /** From the node's read of the frame until its disk write starts. */
  NODE_QUEUE,
  /** Until the write is durable and the node queues the acknowledgement. */
  DISK,
  /** From the client's read of the acknowledgement until the frame's callbacks have returned. */
  RETURN
}
