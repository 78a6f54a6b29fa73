package io.puffinwal.cli.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableQuorumPeerMainTest {
  @Test
  void replacesASnapshotInsteadOfOverwritingIt(@TempDir Path directory) throws IOException {
    QuorumPeer peer = new DurableQuorumPeerMain(directory).getQuorumPeer();
    peer.setTxnFactory(new FileTxnSnapLog(directory.toFile(), directory.toFile()));

    Path snapshot = saveSnapshot(peer);
    Path original = Files.createLink(directory.resolve("original"), snapshot);

    assertThat(saveSnapshot(peer)).isEqualTo(snapshot).isNotEmptyFile();
    assertThat(Files.isSameFile(original, snapshot)).isFalse();
  }

  private static Path saveSnapshot(QuorumPeer peer) throws IOException {
    return peer.getTxnFactory().save(new DataTree(), new ConcurrentHashMap<>(), false).toPath();
  }
}
