package io.puffinwal.cli.fault;

import io.puffinwal.cli.local.LocalNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollingRestartIT extends SteadyLoadFixture {
  @Test
  void failsNoAppendDuringRollingRestart() throws Exception {
    startLoad(2);

    for (LocalNode node : cluster.getNodes()) {
      cluster.stopNode(node);
      load.waitForProgress();
      cluster.startNodes(List.of(node));
      cluster.waitUntilHealthy();
    }

    verifyAllRecords();
  }
}
