package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.PuffinClient;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R26: a standby that starts while its partition waits for a false statement. */
class StandbyDuringOutageTest extends LossFixture {
  @Test
  void standbyDoesNotContinueAStateThatHasALostRecord() {
    startCluster(1, 1);
    String name = findLog(0);
    openConsumer(name).close();
    PuffinClient client = createClient();
    List<LogRecord> state = new ArrayList<>();
    List<LogStandby> standbys = new ArrayList<>();
    loseWrites(
        0,
        () -> {
          long sequence = openAndAppend(name, "lost");
          state.addAll(
              waitForResult(client.openReader(name).readRecords(sequence, sequence + 1, 1)));
          killNodes(nodeIds);
          standbys.add(client.openStandby(name, sequence + 1, state::addAll));
          cluster.runFor(SETTLING_DURATION);
        });
    openAndAppend(name, "replacement");
    openAndAppend(name, "next");
    cluster.runFor(SETTLING_DURATION);

    boolean hasTakenOver =
        waitForResult(standbys.getFirst().takeOverLog().handle((_, failure) -> failure == null));

    assertThat(state).map(record -> new String(record.payload(), UTF_8)).containsExactly("lost");
    assertThat(hasTakenOver).isFalse();
  }
}
