package io.puffinwal.backup;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.backup.format.Timeline;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.testkit.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class RestoreTargetTest extends ShardFixture {
  @Test
  void refusesTheClusterOfAnotherTimelineUntilItsConsumerIsDropped() throws IOException {
    try (TestCluster cluster = TestCluster.start();
        PuffinClient client =
            cluster.createClientBuilder().setOperationTimeout(Duration.ofMinutes(1)).build()) {
      Timeline next =
          new Timeline(
                  2,
                  new UUID(3, 3),
                  cluster.getClusterId(),
                  "ledger/",
                  LogSelection.SNAPSHOT_ROOT,
                  SHORT_RUN_LENGTH,
                  LONG_RUN_LENGTH)
              .createTimeline(store);
      String consumerName = TimelineOpener.getLogConsumerName(next);
      client.openConsumer(consumerName, "ledger/").join().close();
      Backup backup = Backup.open(store, timeline.number());

      assertThatThrownBy(() -> backup.checkRestoreTarget(client))
          .hasMessageContainingAll("source of this backup", "timeline=2", consumerName);

      client.dropConsumer(consumerName).join();
      assertThatCode(() -> backup.checkRestoreTarget(client)).doesNotThrowAnyException();
    }
  }
}
