package io.puffinwal.storage.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.message.AppendFrame.RetainedRecords;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class PendingCopiesTest {
  private static final int COPY_BYTES = 64 << 10;
  private static final int COPY_COUNT = 8;

  @Test
  void completesEachCopyOnceWhileReceiveThreadsCompete() {
    byte[] expectedBytes = new byte[COPY_COUNT * COPY_BYTES];
    Random random = new Random(1);
    random.nextBytes(expectedBytes);
    ByteBuf receiveBuffer = Unpooled.wrappedBuffer(expectedBytes);
    try (ExecutorService receiveThreads = Executors.newFixedThreadPool(2)) {
      for (int round = 0; round < 500; round++) {
        PendingCopies copies = new PendingCopies();
        ByteBuffer page = ByteBuffer.allocate(expectedBytes.length);
        for (int offset = 0; offset < expectedBytes.length; offset += COPY_BYTES) {
          ByteBuffer source = ByteBuffer.wrap(expectedBytes).slice(offset, COPY_BYTES);
          int splitBytes = random.nextInt(COPY_BYTES);
          copies.startCopy(
              new RetainedRecords(source, 0, receiveBuffer.retain(), receiveThreads),
              offset,
              new ByteBuffer[] {
                page.slice(offset, splitBytes),
                page.slice(offset + splitBytes, COPY_BYTES - splitBytes)
              });
        }
        int endOffset = random.nextInt(expectedBytes.length);

        copies.finishCopiesBelow(endOffset);

        assertThat(Arrays.mismatch(page.array(), 0, endOffset, expectedBytes, 0, endOffset))
            .isEqualTo(-1);
      }
    }
    assertThat(receiveBuffer.refCnt()).isOne();
  }
}
