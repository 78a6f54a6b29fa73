package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.LogWriter;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.StoreCursors;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R26: the deletion of a log in which a cursor's tag reveals a lost record. */
class TaggedCursorDeletionTest extends RebuildFixture {
  /** The stored request equals the late commit of a lost record of the previous epoch. */
  @ParameterizedTest
  @ValueSource(ints = {Release.RELEASE_040_FEATURE_LEVEL, Release.RELEASE_041_FEATURE_LEVEL})
  void deletionFailsWhileACursorCountsALostRecord(int featureLevel) {
    startCluster(1, 1);
    cluster.changeState(state -> state.withFeatureLevel(featureLevel));
    String name = findLog(0);
    openConsumer(name).close();
    LogWriter writer = waitForResult(createClient().openWriter(name));
    waitForResult(writer.appendRecord("replacement".getBytes(UTF_8)));
    long consumerId = cluster.getState().consumers().listByName("warehouse").getFirst().getId();
    var cursor =
        new StoreCursors.Cursor(LogName.of(name), 2, writer.getEpoch() - 1, /* historyNumber= */ 0);
    for (String nodeId : nodeIds) {
      new RawClient(cluster.getNode(nodeId), "", featureLevel)
          .sendRequest(2, new StoreCursors(0, consumerId, List.of(cursor)));
    }
    cluster.runFor(SETTLING_DURATION);

    assertThatThrownBy(() -> waitForResult(writer.deleteLog())).hasMessageContaining("warehouse");
  }
}
