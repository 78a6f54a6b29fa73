package io.puffinwal.storage.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.testing.ManualLoop;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PageBufferTest {
  private static final int PAGE_BYTES = 4096;

  /** Not a divisor of the page size, so that ranges span pages. */
  private static final int RANGE_BYTES = 3000;

  private final PageBuffer buffer =
      new PageBuffer(
          new PagePool(
              new MemoryDisk(new SplittableRandom(1), 512)
                  .open(new ManualLoop(new SplittableRandom(1))),
              PAGE_BYTES),
          0,
          0);
  private final AtomicLong lastRangeOffset = new AtomicLong();

  /** The simulator has one thread, so only this test overlaps a copy with the reuse of its page. */
  @Test
  void neverReturnsBytesOfReusedPageToConcurrentReader() throws Exception {
    appendRanges(1);
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> appender = executor.submit(() -> appendRanges(100_000));
      while (!appender.isDone()) {
        copyAndVerifyLastRange();
      }
      appender.get();
    }

    assertThat(copyAndVerifyLastRange()).isTrue();
  }

  private void appendRanges(int rangeCount) {
    for (int index = 0; index < rangeCount; index++) {
      long offset = buffer.getEndOffset();
      buffer.setDurableOffset(offset);
      buffer.appendBytes(Unpooled.wrappedBuffer(createContent(offset)), 0, RANGE_BYTES);
      lastRangeOffset.set(offset);
    }
  }

  private boolean copyAndVerifyLastRange() {
    long offset = lastRangeOffset.get();
    byte[] expected = createContent(offset);
    byte[] actual = new byte[RANGE_BYTES];
    boolean isCopied = buffer.tryCopyBytes(offset, RANGE_BYTES, actual, 0);
    assertThat(actual).isEqualTo(isCopied ? expected : new byte[RANGE_BYTES]);
    return isCopied;
  }

  /** Each word holds its own offset. */
  private static byte[] createContent(long offset) {
    ByteBuffer content = ByteBuffer.allocate(RANGE_BYTES);
    while (content.hasRemaining()) {
      content.putLong(offset + content.position());
    }
    return content.array();
  }
}
