package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FrameReaderTest {
  @Property(tries = 200, seed = "1")
  void reassemblesQueuedFramesFromAnySplitAndReleasesBuffers(@ForAll Random random) {
    UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    List<Message> expected = new ArrayList<>();
    List<Message> decoded = new ArrayList<>();
    SendQueue queue = new SendQueue(allocator);
    FrameReader reader = new FrameReader(allocator, (id, message) -> decoded.add(message));

    while (expected.size() < 50 || queue.getSizeBytes() > 0) {
      if (queue.getSizeBytes() == 0 || (expected.size() < 50 && random.nextBoolean())) {
        Message message = Failure.ofUnavailable("x".repeat(generateSize(random)));
        expected.add(message);
        queue.addMessage(2, message);
      } else {
        ByteBuf bytes = queue.removeBytes(1 + generateSize(random));
        reader.readFrames(bytes);
        bytes.release();
      }
    }

    assertThat(decoded.equals(expected)).isTrue();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  @Property(tries = 50, seed = "1")
  void limitedReadCompletesOneFrameIfTwoExceedTheLimit(@ForAll Random random) {
    UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    List<Message> decoded = new ArrayList<>();
    SendQueue queue = new SendQueue(allocator);
    FrameReader reader = new FrameReader(allocator, (id, message) -> decoded.add(message));
    for (int count = 0; count < 20; count++) {
      queue.addMessage(2, Failure.ofUnavailable("x".repeat(1000)));
    }
    int maxFrameBytes = random.nextInt(1, 2000);

    while (queue.getSizeBytes() > 0) {
      decoded.clear();
      ByteBuf bytes = queue.removeBytes(reader.computeMaxReadBytes(maxFrameBytes));
      reader.readFrames(bytes);
      bytes.release();

      assertThat(decoded).hasSizeLessThan(2);
    }
  }

  private static int generateSize(Random random) {
    return random.nextInt(1 << random.nextInt(16));
  }
}
