package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendQueueTest {
  @ParameterizedTest
  @CsvSource({"100, 100, 1", "100000, 100000, 2", "100000, 1000000, 1"})
  void retainsOnlyLargeFullBuffersAndEncodesTheSameFrames(
      int sizeBytes, int capacityBytes, int expectedReferenceCount) {
    byte[] content = new byte[capacityBytes];
    new Random(1).nextBytes(content);
    ByteBuf data = Unpooled.wrappedBuffer(content).writerIndex(sizeBytes);
    Records page = new Records(Result.OK, new RecordBatch(7, 3, data));
    SendQueue queue = new SendQueue(UnpooledByteBufAllocator.DEFAULT);
    ByteBuf expected = Unpooled.buffer();
    for (Message message : List.of(new Ping(), page, new Ping())) {
      queue.addMessage(300, message);
      Frames.writeFrame(expected, 300, message);
    }
    assertThat(data.refCnt()).isEqualTo(expectedReferenceCount);

    ByteBuf actual = Unpooled.buffer();
    while (queue.getSizeBytes() > 0) {
      ByteBuf chunk = queue.removeBytes(30_000);
      actual.writeBytes(chunk);
      chunk.release();
    }

    assertThat(actual).isEqualTo(expected);
    assertThat(data.refCnt()).isOne();
  }
}
