package io.puffinwal.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.cluster.Release;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollingUpgradeCheckTest {
  private static final ClusterState STATE =
      new ClusterState(new UUID(1, 1), 1, 0, "", List.of("a"), new TreeMap<>(), List.of())
          .withFeatureLevel(Release.MIN_FEATURE_LEVEL);

  @Test
  void acceptsAnUnformattedDirectory(@TempDir Path directory) throws IOException {
    assertThat(RollingUpgradeCheck.findProblem(directory)).isEmpty();
  }

  @Test
  void requiresTheMinimumLevel() {
    assertThat(RollingUpgradeCheck.findProblem(STATE)).isEmpty();
    assertThat(RollingUpgradeCheck.findProblem(STATE.withFeatureLevel(4)).orElseThrow())
        .contains("featureLevel=4", "raise-level");
  }

  @Test
  void requiresMigratedRegistrations() {
    assertThat(findProblem(ConsumerRegistry.UNMIGRATED)).contains("cursor migration");
  }

  @Test
  void requiresMigratedCursors() {
    var consumer =
        new ConsumerRegistration(List.of(1L), new ConsumerName("feed", ""), "", 0, false, false, 7);

    assertThat(findProblem(ConsumerRegistry.EMPTY.putConsumer(consumer)))
        .contains("cursor migration");
    assertThat(findProblem(ConsumerRegistry.EMPTY.putConsumer(consumer.clearFormat2Id())))
        .isEmpty();
  }

  private static String findProblem(ConsumerRegistry registry) {
    return RollingUpgradeCheck.findProblem(STATE.withConsumers(registry)).orElse("");
  }
}
