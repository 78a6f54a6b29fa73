package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R22: a writer recovers when an operator gives up a disk of its partitions. */
class WritersAfterLossTest extends LossFixture {
  /** The writer's entry is in partition 0, and its records are in partition 1. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writerFailsAfterTheLossOfItsEntryOrItsRecords(int lostPartition) {
    startCluster(1, 2);
    String name = findLog(0);
    openConsumer(name).close();
    PuffinClient client = createClient();
    List<LogWriter> writers = new ArrayList<>(List.of(openInPartition(client, 1, name)));
    loseWrites(
        lostPartition,
        () -> {
          if (lostPartition == 0) {
            writers.add(waitForResult(client.openWriter(name)));
          }
          waitForResult(writers.getLast().appendRecord("lost".getBytes(UTF_8)));
        });

    CompletableFuture<Long> append = writers.getLast().appendRecord("next".getBytes(UTF_8));

    assertThat(waitForResult(writers.getLast().waitForTermination()))
        .hasMessageContaining("lost acknowledged writes");
    assertThat(append).isCompletedExceptionally();
  }

  @Test
  void writerContinuesAfterATrueStatement() {
    startCluster(1, 1);
    LogWriter writer = waitForResult(createClient().openWriter(findLog(0)));
    waitForResult(writer.appendRecord("first".getBytes(UTF_8)));
    killNodes(List.of("a0", "b0"));
    startNodes(List.of("a0"));

    declareGone("b0", "a0");

    assertThat(waitForResult(writer.appendRecord("next".getBytes(UTF_8)))).isEqualTo(2);
  }
}
