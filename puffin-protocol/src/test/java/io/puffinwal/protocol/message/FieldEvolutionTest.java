package io.puffinwal.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Assume;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Checks the generated codec against the reference implementation of Protocol Buffers. */
class FieldEvolutionTest {
  @Property(tries = 3000, seed = "1")
  void skipsFieldsOfLaterRelease(@ForAll MessageType type, @ForAll Random random) throws Exception {
    Message expected = new MessageGenerator(random).generateMessage(type);
    Assume.that(
        Arrays.stream(expected.getClass().getDeclaredMethods())
            .noneMatch(method -> method.getName().equals("decode")));
    UnknownFieldSet.Field laterField =
        UnknownFieldSet.Field.newBuilder()
            .addVarint(Long.MAX_VALUE)
            .addFixed32(-1)
            .addFixed64(-1)
            .addLengthDelimited(ByteString.copyFromUtf8("later"))
            .build();

    UnknownFieldSet extended =
        encodeFields(expected).toBuilder().addField(1000, laterField).build();

    assertThat(decodeFields(type, extended)).isEqualTo(expected);
  }

  @Example
  void usesDefaultsForFieldsThatEarlierReleaseOmits() throws Exception {
    UnknownFieldSet fields =
        encodeFields(new ConfirmState(7, -8, "a1")).toBuilder().clearField(1).clearField(3).build();

    assertThat(fields.getField(2).getFixed64List()).containsExactly(-8L);
    assertThat(decodeFields(MessageType.CONFIRM_STATE, fields))
        .isEqualTo(new ConfirmState(0, -8, ""));
    assertThat(decodeFields(MessageType.COMPARE_DIGESTS, UnknownFieldSet.getDefaultInstance()))
        .isEqualTo(new CompareDigests(List.of()));
  }

  @Example
  void refusesAbsentResultInsteadOfAssumingSuccess() {
    assertThatThrownBy(
            () ->
                decodeFields(
                    MessageType.CHECK_RANGES_RESPONSE, UnknownFieldSet.getDefaultInstance()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("Required field is absent: name=result");
  }

  @Example
  void refusesNegativeInteger() {
    UnknownFieldSet fields =
        UnknownFieldSet.newBuilder()
            .addField(1, UnknownFieldSet.Field.newBuilder().addVarint(-1).build())
            .build();

    assertThatThrownBy(() -> decodeFields(MessageType.STATE_NOTICE, fields))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("63 bits");
  }

  private static UnknownFieldSet encodeFields(Message message) throws Exception {
    return UnknownFieldSet.parseFrom(Wire.encode(out -> MessageCodec.encodeMessage(message, out)));
  }

  private static Message decodeFields(MessageType type, UnknownFieldSet fields) {
    return Wire.decode(
        Unpooled.wrappedBuffer(fields.toByteArray()), in -> MessageCodec.decodeMessage(type, in));
  }
}
