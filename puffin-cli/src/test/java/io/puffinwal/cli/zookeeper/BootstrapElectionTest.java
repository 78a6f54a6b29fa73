package io.puffinwal.cli.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every server starts as with {@code --bootstrap}. */
@Tag("slow")
@Timeout(180)
class BootstrapElectionTest {
  private TestEnsemble ensemble;

  @BeforeEach
  void createEnsemble(@TempDir Path directory) {
    ensemble = new TestEnsemble(directory);
  }

  @AfterEach
  void closeEnsemble() {
    ensemble.close();
  }

  @Test
  void emptyServerElectsNoStaleServer() throws Exception {
    ensemble.startServers(1, 2, 3);
    ensemble.createNode(2, "/first");
    ensemble.stopServers(2);
    ensemble.createNode(1, "/second");
    ensemble.stopServers(1, 3);
    ensemble.eraseServers(1);

    ensemble.startServers(1, 2);
    ensemble.assertNoQuorum();

    ensemble.startServers(3);
    assertThat(ensemble.listNodes(1)).contains("first", "second");
  }

  @Test
  void emptyMajorityStartsNoEnsembleBesideAServerWithData() throws Exception {
    ensemble.startServers(1, 2, 3);
    ensemble.createNode(1, "/first");
    ensemble.stopServers(1, 2, 3);
    ensemble.eraseServers(2, 3);

    ensemble.startServers(2, 3);
    ensemble.assertNoQuorum();

    ensemble.startServers(1);
    ensemble.assertNoQuorum();
  }

  @Test
  void emptyServerJoinsARunningEnsembleAndThenVotes() throws Exception {
    ensemble.startServers(1, 2, 3);
    ensemble.createNode(2, "/first");
    ensemble.stopServers(1);
    ensemble.eraseServers(1);

    ensemble.startServers(1);
    assertThat(ensemble.listNodes(1)).contains("first");

    ensemble.stopServers(3);
    ensemble.createNode(1, "/second");
    assertThat(ensemble.listNodes(2)).contains("first", "second");
  }

  @Test
  void newEnsembleStartsWithoutADestroyedServer() throws Exception {
    ensemble.startServer(1, Set.of(3L));
    ensemble.startServer(2, Set.of(3L));
    ensemble.createNode(1, "/first");

    ensemble.startServers(3);
    assertThat(ensemble.listNodes(3)).contains("first");
  }
}
