package io.puffinwal.runtime.transport;

import io.netty.channel.Channel;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Gives a connection one large read per loop iteration, so that none can monopolize the loop. Bulk
 * connections share a budget, after which they get only a small read. A control request costs the
 * same at any size, so a control connection reads a number of frames.
 */
final class ReadSizer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int MIN_READ_BYTES = 16 << 10;
  private static final int MAX_READ_BYTES = 512 << 10;
  private static final int CONTROL_FRAMES_PER_READ = 32;
  private static final int MIN_CONTROL_READ_BYTES = 1536;

  /** Null during a TLS handshake. */
  private @Nullable NettyConnection connection;

  private FlushScheduler flushScheduler;

  /** The largest recent read, which the size of the buffers follows. */
  private int peakReadBytes = MIN_READ_BYTES;

  private ReadSizer(@Nullable NettyConnection connection, FlushScheduler flushScheduler) {
    super(1);
    this.connection = connection;
    this.flushScheduler = flushScheduler;
  }

  /** Netty keeps a channel's first handle, so a channel that changes threads keeps its sizer. */
  static void attachToChannel(
      Channel channel, @Nullable NettyConnection connection, FlushScheduler flushScheduler) {
    RecvByteBufAllocator allocator = channel.config().getRecvByteBufAllocator();
    if (allocator instanceof ReadSizer sizer) {
      sizer.connection = connection;
      sizer.flushScheduler = flushScheduler;
    } else {
      channel.config().setRecvByteBufAllocator(new ReadSizer(connection, flushScheduler));
    }
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        if (connection == null) {
          return MIN_READ_BYTES;
        }
        if (connection.hasControlBudget()) {
          long byteCount = connection.estimateFrameBytes(CONTROL_FRAMES_PER_READ);
          return (int) Math.min(MAX_READ_BYTES, Math.max(MIN_CONTROL_READ_BYTES, byteCount));
        }
        int byteCount =
            connection.isBulk()
                ? flushScheduler.getBulkReadBudgetBytes()
                : Math.min(MAX_READ_BYTES, 2 * peakReadBytes);
        return Math.max(MIN_READ_BYTES, Math.min(byteCount, connection.getMaxReadBytes()));
      }

      @Override
      public void lastBytesRead(int byteCount) {
        super.lastBytesRead(byteCount);
        if (connection == null) {
          return;
        }
        peakReadBytes =
            Math.max(Math.max(byteCount, MIN_READ_BYTES / 2), peakReadBytes - peakReadBytes / 16);
        if (byteCount == attemptedBytesRead()) {
          flushScheduler.recordFullRead(connection.isBulk());
        }
        if (byteCount > 0 && connection.isBulk()) {
          flushScheduler.recordBulkRead(byteCount);
        }
      }
    };
  }
}
