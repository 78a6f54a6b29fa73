package io.puffinwal.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.VarIntBuffer;
import io.puffinwal.protocol.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class MessageCodecTest {
  @Property(tries = 5000, seed = "1")
  void decodesWhatWasEncoded(@ForAll MessageType type, @ForAll Random random) throws Exception {
    Message expected = new MessageGenerator(random).generateMessage(type);
    ByteBuf frame = Unpooled.wrappedBuffer(MessageFuzzer.encodeFrame(expected));
    List<Message> decoded = new ArrayList<>();

    Frames.readFrame(frame, (requestId, message) -> decoded.add(message));

    assertThat(expected.getType()).isEqualTo(type);
    assertThat(decoded).hasSize(1);
    assertThat(MessageFuzzer.encodeFrame(decoded.get(0)))
        .isEqualTo(MessageFuzzer.encodeFrame(expected));
    // The other messages are views of their encoding and have no other value.
    if (expected instanceof Record) {
      assertThat(decoded).containsExactly(expected);
    }
    assertThat(frame.isReadable()).isFalse();
  }

  @Property(tries = 50_000, seed = "2")
  void refusesOrDecodesMutatedBody(@ForAll MessageType type, @ForAll Random random)
      throws Exception {
    byte[] frame = MessageFuzzer.encodeFrame(new MessageGenerator(random).generateMessage(type));
    int end = random.nextInt(4) == 0 ? 9 + random.nextInt(frame.length) : frame.length;
    byte[] body = Arrays.copyOfRange(frame, Frames.HEADER_BYTES, end);
    for (int count = random.nextInt(3); count >= 0; count--) {
      body[random.nextInt(body.length)] = (byte) (random.nextInt() >> random.nextInt(32));
    }

    MessageFuzzer.fuzzerTestOneInput(body);
  }

  @Property(tries = 2000, seed = "3")
  void detectsFlippedBit(@ForAll MessageType type, @ForAll Random random) throws Exception {
    byte[] frame = MessageFuzzer.encodeFrame(new MessageGenerator(random).generateMessage(type));
    frame[4 + random.nextInt(frame.length - 4)] ^= (byte) (1 << random.nextInt(8));

    assertThatThrownBy(() -> Frames.readFrame(Unpooled.wrappedBuffer(frame), (id, message) -> {}))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("checksum mismatch");
  }

  @Property(seed = "4")
  void decodesEveryNonNegativeInteger(@ForAll @LongRange long value) {
    byte[] bytes = Wire.encode(out -> Wire.writeVarLong(out, value));

    assertThat(Wire.decode(Unpooled.wrappedBuffer(bytes), Wire::readVarLong)).isEqualTo(value);
  }

  @Property(seed = "5")
  void encodesIntegersEquallyInEveryBuffer(@ForAll List<@LongRange Long> values) {
    VarIntBuffer buffer = new VarIntBuffer();
    values.forEach(value -> Wire.writeVarLong(buffer, value));

    assertThat(ByteBufUtil.getBytes(buffer))
        .isEqualTo(Wire.encode(out -> values.forEach(value -> Wire.writeVarLong(out, value))));
  }
}
