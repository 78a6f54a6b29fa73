package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.server.admin.ClusterAdmin;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;

/** The first health check after a fault of a ZooKeeper server must fail. */
class ZooKeeperHealthIT extends ClusterFixture {
  @Test
  void failsImmediatelyAfterAServerPauses() throws Exception {
    startCluster(1);
    ClusterAdmin admin = connectAdmin();
    cluster.waitUntilHealthy();
    long pid = cluster.getCluster().getZooKeepers().getFirst().getPid();

    Signals.pauseProcess(pid);
    assertThat(admin.checkHealth().isHealthy()).isFalse();

    Signals.resumeProcess(pid);
    cluster.waitUntilHealthy();
  }

  @Test
  void failsImmediatelyAfterAServersDiskStalls() throws Exception {
    startCluster(1);
    ClusterAdmin admin = connectAdmin();
    cluster.waitUntilHealthy();
    Path serverDirectory = cluster.getCluster().getLayout().getDirectory().resolve("zookeeper/a");
    Path fifo = serverDirectory.resolve("fifo");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();

    // Opening a FIFO without a reader blocks.
    Files.move(fifo, serverDirectory.resolve("disk-probe"), StandardCopyOption.ATOMIC_MOVE);

    assertThat(admin.checkHealth().isHealthy()).isFalse();
  }
}
