package io.puffinwal.cli.zookeeper;

import io.puffinwal.storage.disk.FileDisk;
import java.io.BufferedInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the newest transaction logs if they contain no transaction. ZooKeeper preallocates a log
 * and first syncs it together with its first transaction, so a power loss before that leaves zeros
 * or a partial header, and ZooKeeper then refuses to start.
 *
 * <p>Invariant: a server acknowledges a transaction only after it has synced the log, so a log with
 * only zeros after its header holds nothing that was acknowledged. No other file is changed.
 */
final class TransactionLogRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionLogRepair.class);

  /** The magic number, the version and the database id. */
  private static final int HEADER_BYTES = 16;

  private TransactionLogRepair() {}

  /**
   * Repairs {@code logDirectory}, which need not exist.
   *
   * @throws IOException if a log is unreadable, or the newest one with data has an invalid header
   */
  static void deleteEmptyLogs(Path logDirectory) throws IOException {
    for (File log :
        List.of(FileTxnLog.getLogFiles(logDirectory.toFile().listFiles(), 0)).reversed()) {
      if (containsData(log.toPath())) {
        return;
      }
      Files.delete(log.toPath());
      FileDisk.syncDirectory(logDirectory);
      LOGGER.warn("Deleted transaction log {}, which contained no transaction", log);
    }
  }

  private static boolean containsData(Path log) throws IOException {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(log))) {
      byte[] header = in.readNBytes(HEADER_BYTES);
      int value = in.read();
      while (value == 0) {
        value = in.read();
      }
      if (value > 0 && ByteBuffer.wrap(header).getInt() != FileTxnLog.TXNLOG_MAGIC) {
        throw new IOException(
            "Transaction log %s has an invalid header, and data that may have been acknowledged. While the other servers have a quorum, start this one on an empty directory without --bootstrap."
                .formatted(log));
      }
      return value > 0;
    }
  }
}
