package io.puffinwal.micrometer;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.LogState;
import io.puffinwal.ownership.OwnerGroup;
import io.puffinwal.testkit.TestCluster;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OwnerGroupBinderTest {
  private record EmptyState(String logName) implements LogState {
    EmptyState {
      if (logName.equals("broken")) {
        throw new IllegalStateException("Injected failure: log=" + logName);
      }
    }

    @Override
    public void applyRecord(long sequence, byte[] payload) {}

    @Override
    public void writeSnapshot(DataOutputStream output) {}

    @Override
    public void loadSnapshot(DataInputStream input) {}
  }

  @Test
  void exportsALogWithoutAnOwnerAndEverySeriesOfTheAlerts() throws Exception {
    var registry = new SimpleMeterRegistry();
    try (TestCluster cluster = TestCluster.start();
        PuffinClient client =
            PuffinClient.createBuilder(cluster.getEndpoints())
                .setOperationTimeout(Duration.ofMinutes(1))
                .build();
        OwnerGroup<EmptyState> group =
            OwnerGroup.createBuilder(client, "shop", EmptyState::new)
                .setLogNames(List.of("first", "second", "broken"))
                .joinGroup()
                .join()) {
      new OwnerGroupBinder(group).bindTo(registry);

      while (registry.get("puffin.group.logs.unserved").gauge().value() != 1
          || registry.get("puffin.group.failures").functionCounter().count() == 0) {
        Thread.sleep(10);
      }

      assertThat(registry.get("puffin.group.logs").tag("group", "shop").gauge().value())
          .isEqualTo(3);
      assertThat(registry.get("puffin.group.logs.served").gauge().value()).isEqualTo(2);
    }
    String rules =
        Files.readString(
            Path.of(System.getProperty("puffin.home"), "deploy/monitoring/group-alerts.yaml"));
    assertThat(Pattern.compile("puffin_\\w+").matcher(rules).results().map(MatchResult::group))
        .isNotEmpty()
        .isSubsetOf(registry.getMeters().stream().map(OwnerGroupBinderTest::getSeries).toList());
  }

  private static String getSeries(Meter meter) {
    return meter.getId().getName().replace('.', '_')
        + (meter instanceof FunctionCounter ? "_total" : "");
  }
}
