package io.puffinwal.runtime.transport;

/** The counters of one {@link NettyRuntime}. Read and written only on its loop. */
public final class TransportStatistics {
  long connectionCount;
  long writeCount;
  long sentBytes;
  long receivedBytes;
  long queuedBytes;
  long malformedFrameCount;
  long handshakeFailureCount;

  TransportStatistics() {}

  /** Returns the number of open connections, incoming and outgoing. */
  public long getConnectionCount() {
    return connectionCount;
  }

  /** Returns the number of socket writes; each carries a batch of frames. */
  public long getWriteCount() {
    return writeCount;
  }

  public long getSentBytes() {
    return sentBytes;
  }

  public long getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns the bytes of all connections that the operating system has not accepted yet. */
  public long getQueuedBytes() {
    return queuedBytes;
  }

  public long getMalformedFrameCount() {
    return malformedFrameCount;
  }

  public long getHandshakeFailureCount() {
    return handshakeFailureCount;
  }
}
