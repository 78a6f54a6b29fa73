package io.puffinwal.runtime.transport;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Gives a connection one large read per loop iteration, so that none can monopolize the loop. Bulk
 * connections share a budget, after which they get only a small read. A control request costs the
 * same at any size, so a control connection reads a number of frames.
 */
final class ReadSizer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int MIN_READ_BYTES = 16 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;
  private static final int CONTROL_FRAMES_PER_READ = 32;
  private static final int MIN_CONTROL_READ_BYTES = 1536;

  private final NettyConnection connection;
  private final FlushScheduler flushScheduler;

  ReadSizer(NettyConnection connection, FlushScheduler flushScheduler) {
    super(1);
    this.connection = connection;
    this.flushScheduler = flushScheduler;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        if (connection.isControl()) {
          long byteCount = connection.estimateFrameBytes(CONTROL_FRAMES_PER_READ);
          return (int) Math.min(MAX_READ_BYTES, Math.max(MIN_CONTROL_READ_BYTES, byteCount));
        }
        return connection.isBulk()
            ? Math.max(MIN_READ_BYTES, flushScheduler.getBulkReadBudgetBytes())
            : MAX_READ_BYTES;
      }

      @Override
      public void lastBytesRead(int byteCount) {
        super.lastBytesRead(byteCount);
        if (byteCount > 0 && connection.isBulk()) {
          flushScheduler.recordBulkRead(byteCount);
        }
      }
    };
  }
}
