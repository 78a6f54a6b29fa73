package io.puffinwal.cli.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableQuorumPeerMainTest {
  @Test
  void replacesASnapshotInsteadOfOverwritingIt(@TempDir Path directory) throws IOException {
    QuorumPeer peer = new DurableQuorumPeerMain(directory, Set.of()).getQuorumPeer();
    peer.setTxnFactory(new FileTxnSnapLog(directory.toFile(), directory.toFile()));

    Path snapshot = saveSnapshot(peer);
    Path original = Files.createLink(directory.resolve("original"), snapshot);

    assertThat(saveSnapshot(peer)).isEqualTo(snapshot).isNotEmptyFile();
    assertThat(Files.isSameFile(original, snapshot)).isFalse();
  }

  @Test
  void retainsFewCommittedTransactionsOnTheHeap(@TempDir Path directory) throws IOException {
    QuorumPeer peer = new DurableQuorumPeerMain(directory, Set.of()).getQuorumPeer();
    var database = new ZKDatabase(new FileTxnSnapLog(directory.toFile(), directory.toFile()));
    peer.setZKDatabase(database);

    for (long zxid = 1; zxid <= 100; zxid++) {
      var header = new TxnHeader(1, 1, zxid, 1, OpCode.setData);
      var transaction = new SetDataTxn("/a", new byte[1], 1);
      database.addCommittedProposal(new Request(1, 1, OpCode.setData, header, transaction, zxid));
    }

    assertThat(database.getCommittedLog()).hasSizeLessThanOrEqualTo(2);
  }

  private static Path saveSnapshot(QuorumPeer peer) throws IOException {
    return peer.getTxnFactory().save(new DataTree(), new ConcurrentHashMap<>(), false).toPath();
  }
}
