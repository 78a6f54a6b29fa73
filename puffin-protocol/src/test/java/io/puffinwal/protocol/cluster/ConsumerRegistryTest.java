package io.puffinwal.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.Wire;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConsumerRegistryTest {
  @Test
  void decodesItsEncoding() {
    var registry =
        new ConsumerRegistry(
            List.of(createRegistration("feed", 7L, 8L).createRevision("warehouse", true)),
            List.of(3L),
            true);

    byte[] encoded = Wire.encode(registry::encode);

    assertThat(Wire.decode(Unpooled.wrappedBuffer(encoded), ConsumerRegistry::decode))
        .isEqualTo(registry);
  }

  @Test
  void mergeKeepsTheRegistrationsAndDropsOfBothHistories() {
    var left =
        new ConsumerRegistry(
            List.of(createRegistration("dropped", 1L), createRegistration("both", 2L)),
            List.of(),
            true);
    var right =
        new ConsumerRegistry(
            List.of(createRegistration("both", 3L), createRegistration("right", 4L)),
            List.of(1L),
            true);

    assertThat(left.mergeFork(right).registrations())
        .containsExactly(createRegistration("both", 2L, 3L), createRegistration("right", 4L));
    assertThat(ConsumerRegistry.UNMIGRATED.mergeFork(right)).isEqualTo(right);
  }

  @Test
  void mergeKeepsAnExpiryUnlessTheConsumerWasRegisteredAgain() {
    var registered = ConsumerRegistry.EMPTY.putConsumer(createRegistration("feed", 1L));
    var expired = registered.expireConsumer(1, 2);
    var registeredAgain = ConsumerRegistry.EMPTY.putConsumer(createRegistration("feed", 3L));

    assertThat(registered.mergeFork(expired)).isEqualTo(expired);
    assertThat(expired.listExpired("feed")).hasSize(1);
    assertThat(expired.mergeFork(registeredAgain).listExpired("feed")).isEmpty();
  }

  @Test
  void resetReplacesTheIdsAndKeepsOwnersAndExpiries() {
    var registry =
        ConsumerRegistry.EMPTY
            .putConsumer(createRegistration("feed", 1L, 2L).createRevision("warehouse", false))
            .putConsumer(createRegistration("expired", 3L))
            .expireConsumer(3, 4);

    ConsumerRegistry reset = registry.resetCursors(9);

    ConsumerRegistration feed = reset.listByName("feed").get(0);
    assertThat(feed.ids()).hasSize(1).doesNotContain(1L, 2L);
    assertThat(feed.principal()).isEqualTo("warehouse");
    assertThat(feed.format2Id()).isZero();
    assertThat(reset.droppedIds()).containsExactly(3L, 1L, 2L);
    assertThat(reset.listExpired("expired")).isEqualTo(registry.listExpired("expired"));
    assertThat(registry.resetCursors(10).findById(feed.getId())).isNull();
  }

  private static ConsumerRegistration createRegistration(String name, Long... ids) {
    return new ConsumerRegistration(
        List.of(ids), new ConsumerName(name, "ledger/"), "", 0, false, false, 5);
  }
}
