package io.puffinwal.protocol.metadatalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RegisterValueTest {
  @Test
  void decodesItsEncodingAndRefusesEachPrefixOfIt() {
    Map<LogName, Long> cursors = new TreeMap<>();
    List.of("a", "ab", "a\u00e4", "a\u00f6", "b")
        .forEach(name -> cursors.put(LogName.of(name), 1L << (12 * cursors.size())));
    var value = new RegisterValue(7, cursors);
    byte[] payload = value.encode();

    assertThat(RegisterValue.decode(payload)).isEqualTo(value);
    for (int length = 0; length < payload.length; length++) {
      byte[] prefix = Arrays.copyOf(payload, length);
      assertThatThrownBy(() -> RegisterValue.decode(prefix))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void registerNamesIdentifyTheirConsumerAndAreNotLogNames() {
    ConsumerName consumer = ConsumerName.of("n".repeat(50), "p".repeat(200));
    for (LogName register :
        List.of(
            consumer.getRegistrationName(), consumer.getShardName(ConsumerName.SHARD_COUNT - 1))) {
      assertThat(ConsumerName.parseRegister(register)).isEqualTo(consumer);
      assertThatThrownBy(() -> LogName.of(register.toString()))
          .hasMessageContaining("control characters");
    }
    assertThatThrownBy(() -> ConsumerName.of("n".repeat(51), "p".repeat(200)))
        .hasMessageContaining("length=251");
  }
}
