package io.puffinwal.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.puffinwal.server.config.NodeConfig;
import io.puffinwal.server.lifecycle.StartHistory;
import io.puffinwal.server.node.Migration;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class NodeSupervisorTest {
  @Test
  void restartWaitsForUsableTlsFile(@TempDir Path directory) throws Exception {
    try (var cluster = new TlsTestCluster(directory)) {
      NodeConfig config = cluster.loadConfig("a1");
      NodeServer failedServer = cluster.startNode(config);
      failedServer.close();
      Path certificateFile = directory.resolve("tls/puffin-node-a1.pem");
      var contents = new ArrayDeque<>(List.of("", Files.readString(certificateFile)));
      var supervisor =
          new NodeSupervisor(
              () -> {
                assertDoesNotThrow(() -> Files.writeString(certificateFile, contents.remove()));
                return config;
              },
              new StartHistory(),
              Migration.NONE,
              failedServer);

      try (NodeServer server = supervisor.restartServer()) {
        assertThat(server.isTerminated()).isFalse();
        assertThat(contents).isEmpty();
      }
    }
  }
}
