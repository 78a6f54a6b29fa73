package io.puffinwal.cli.fault;

import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.server.admin.ClusterAdmin;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplacementIT extends SteadyLoadFixture {
  @Test
  void losesNoRecordWhenEveryDiskIsReplaced() throws Exception {
    startLoad(1);

    for (LocalNode node : cluster.getNodes()) {
      cluster.wipeNodes(List.of(node));
      load.waitForProgress();
      cluster.startNodes(List.of(node));
      cluster.waitUntilHealthy();
    }

    verifyAllRecords();
  }

  /** All records start on a1, b1 and c1, which are then drained, removed and destroyed in turn. */
  @Test
  void losesNoRecordWhenEveryNodeIsReplaced() throws Exception {
    startCluster(2);
    ClusterAdmin admin = connectAdmin();
    List<LocalNode> oldNodes = cluster.getNodes().subList(0, 3);
    List<LocalNode> newNodes = cluster.getNodes().subList(3, 6);
    newNodes.forEach(node -> drainNode(admin, node));
    startLoad();

    for (int zone = 0; zone < 3; zone++) {
      admin.undrainNode(newNodes.get(zone).id());
      drainNode(admin, oldNodes.get(zone));
      cluster.wipeNodes(List.of(oldNodes.get(zone)));
      admin.removeNode(oldNodes.get(zone).id());
      load.waitForProgress();
      cluster.waitUntilHealthy();
    }

    verifyAllRecords();
  }
}
