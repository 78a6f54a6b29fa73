package io.puffinwal.cli.zookeeper;

import io.puffinwal.storage.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.zookeeper.common.AtomicFileWritingIdiom;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.slf4j.LoggerFactory;

/**
 * A follower stores its leader's history before its new epoch. If it stops between the two,
 * ZooKeeper refuses to start.
 *
 * <p>A history that reaches a zxid includes everything that earlier epochs have committed, so the
 * server may vote with that zxid's epoch.
 */
final class EpochRepair {
  private EpochRepair() {}

  /** Raises the current epoch in {@code directory} to that of its repaired history. */
  static void raiseCurrentEpoch(Path directory, long snapshotZxid) throws IOException {
    Path file = directory.resolve(QuorumPeer.CURRENT_EPOCH_FILENAME);
    if (!Files.exists(file)) {
      return;
    }
    long epoch;
    try (FileTxnLog log = new FileTxnLog(directory.toFile())) {
      epoch = ZxidUtils.getEpochFromZxid(Math.max(snapshotZxid, log.getLastLoggedZxid()));
    }
    if (epoch > Long.parseLong(Files.readString(file).strip())) {
      AtomicFileWritingIdiom.WriterStatement statement = out -> out.write(Long.toString(epoch));
      new AtomicFileWritingIdiom(file.toFile(), statement);
      FileDisk.syncDirectory(directory);
      LoggerFactory.getLogger(EpochRepair.class)
          .warn("Raised {} after an interrupted synchronization: epoch={}", file, epoch);
    }
  }
}
