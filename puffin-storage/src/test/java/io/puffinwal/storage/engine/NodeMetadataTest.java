package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeMetadataTest {
  private final StoreFixture fixture = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 200);
  private int durableVersion;

  @Test
  void keepsTheDurableValueOrALaterOneAfterEveryPowerLoss() {
    List<ByteBuffer> values = new ArrayList<>(List.of(ByteBuffer.allocate(0)));
    for (int round = 0; round < 300; round++) {
      for (int count = 0; count < 3; count++) {
        byte[] value = new byte[8 + fixture.random.nextInt(100 * round + 1)];
        fixture.random.nextBytes(value);
        int version = values.size();
        values.add(ByteBuffer.wrap(value));
        fixture.store.writeNodeMetadata(value, () -> durableVersion = version);
        fixture.loop.runFor(Duration.ofNanos(fixture.random.nextInt(600_000)));
      }
      fixture.disk.losePower();
      fixture.openStore();

      assertThat(values.indexOf(ByteBuffer.wrap(fixture.store.getNodeMetadata())))
          .isGreaterThanOrEqualTo(durableVersion);
      assertThat(fixture.store.hasLostState()).isFalse();
    }
    assertThat(durableVersion).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"metadata-a", "metadata-b"})
  void keepsTheDurableValueIfOneCopyIsDamaged(String fileName) throws IOException {
    fixture.store.writeNodeMetadata(new byte[] {1}, () -> durableVersion = 1);
    fixture.store.writeNodeMetadata(new byte[] {2}, () -> durableVersion = 2);
    fixture.loop.runUntil(() -> durableVersion == 2);

    fixture.disk.getContent(fileName)[24] ^= 1;

    assertThat(new OfflineStore(fixture.disk.open(fixture.loop)).getNodeMetadata())
        .containsExactly(2);
  }

  @Test
  void writesAMegabyteWithoutCreatingAFile() {
    StoreFixture largeFixture = new StoreFixture(1, StoreSettings.createDefault(256 << 20), 200);
    largeFixture.isStalled = (method, _) -> method.equals("createFile");

    largeFixture.store.writeNodeMetadata(new byte[1 << 20], () -> durableVersion = 1);
    largeFixture.loop.runFor(Duration.ofSeconds(1));

    assertThat(durableVersion).isEqualTo(1);
  }
}
