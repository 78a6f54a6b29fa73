package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.FrameBudget;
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

  @Property(tries = 200, seed = "1")
  void holdsOnlyReceivedBytesUntilFrameIsReserved(@ForAll Random random) {
    UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    List<Message> decoded = new ArrayList<>();
    FrameReader reader = new FrameReader(allocator, (id, message) -> decoded.add(message));
    StubBudget budget = new StubBudget();
    reader.setBudget(budget);
    Message expected = Failure.ofUnavailable("x".repeat(50_000));
    SendQueue queue = new SendQueue(allocator);
    queue.addMessage(2, expected);
    long frameBytes = queue.getSizeBytes();

    while (queue.getSizeBytes() > 0) {
      assertThat(budget.releaseCount).isZero();
      budget.isReserved |= random.nextInt(20) == 0;
      ByteBuf bytes = queue.removeBytes(1 + generateSize(random));
      reader.readFrames(bytes);
      bytes.release();
      if (!budget.isReserved) {
        assertThat((long) reader.getBufferBytes())
            .isLessThanOrEqualTo(frameBytes - queue.getSizeBytes());
      }
    }

    assertThat(decoded).containsExactly(expected);
    assertThat(budget.releaseCount).isOne();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  private static final class StubBudget implements FrameBudget {
    boolean isReserved;
    int releaseCount;

    @Override
    public boolean tryReserveFrame(int frameBytes, int receivedBytes) {
      return isReserved;
    }

    @Override
    public void releaseFrame() {
      releaseCount++;
    }

    @Override
    public boolean hasWaitingFrames() {
      return !isReserved;
    }
  }

  private static int generateSize(Random random) {
    return random.nextInt(1 << random.nextInt(16));
  }
}
