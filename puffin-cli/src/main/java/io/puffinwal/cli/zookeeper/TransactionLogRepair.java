package io.puffinwal.cli.zookeeper;

import io.puffinwal.storage.disk.FileDisk;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Adler32;
import org.apache.jute.BinaryInputArchive;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes what a power loss leaves of unsynced transactions, with which ZooKeeper refuses to start:
 * a preallocated log without a transaction, or a transaction of which only some pages are on disk.
 *
 * <p>A server acknowledges a transaction only after it has synced the log, so neither was
 * acknowledged. A damaged transaction looks like a torn one. Dropping it rolls this server back,
 * which the nodes tolerate (R23), and a copy of each changed log is kept.
 */
final class TransactionLogRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionLogRepair.class);

  /** The magic number, the version and the database id. */
  private static final int HEADER_BYTES = 16;

  /** A transaction's checksum, length and end marker. */
  private static final int FRAMING_BYTES = Long.BYTES + Integer.BYTES + 1;

  private static final int END_MARKER = 'B';

  /** A power loss drops whole sectors. */
  private static final int SECTOR_BYTES = 512;

  /** One sync covers the newest log, and the end of the previous one after a roll. */
  private static final int MAX_UNSYNCED_LOG_COUNT = 2;

  /**
   * @param validBytes the end of the last intact transaction, or of the header
   * @param isTorn whether anything but zeros follows
   */
  private record LogScan(long validBytes, boolean isTorn) {}

  private TransactionLogRepair() {}

  /**
   * Repairs {@code logDirectory}, which need not exist. An interrupted repair can be repeated.
   *
   * @throws IOException if a log is unreadable, or has an invalid header that no power loss
   *     explains
   */
  static void repairLogs(Path logDirectory) throws IOException {
    int scannedCount = 0;
    for (File log :
        List.of(FileTxnLog.getLogFiles(logDirectory.toFile().listFiles(), 0)).reversed()) {
      LogScan scan = scanLog(log.toPath());
      if (scan.isTorn) {
        dropTransactions(log.toPath(), scan.validBytes);
      } else if (scan.validBytes == HEADER_BYTES) {
        Files.delete(log.toPath());
        FileDisk.syncDirectory(logDirectory);
        LOGGER.warn("Deleted transaction log {}, which contained no transaction", log);
        continue;
      }
      if (++scannedCount == MAX_UNSYNCED_LOG_COUNT) {
        return;
      }
    }
  }

  private static void dropTransactions(Path log, long validBytes) throws IOException {
    Path copy = log.resolveSibling("torn-" + log.getFileName());
    Files.copy(log, copy, StandardCopyOption.REPLACE_EXISTING);
    try (FileChannel channel = FileChannel.open(log, StandardOpenOption.WRITE)) {
      channel.truncate(validBytes).force(true);
    }
    if (validBytes == HEADER_BYTES) {
      Files.delete(log);
    }
    FileDisk.syncDirectory(log.resolveSibling("."));
    LOGGER.warn(
        "Dropped the end of transaction log {} after a torn or damaged transaction: validBytes={} copy={}",
        log,
        validBytes,
        copy);
  }

  private static LogScan scanLog(Path log) throws IOException {
    long validBytes = HEADER_BYTES;
    boolean hasHeader;
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(log)))) {
      hasHeader =
          ByteBuffer.wrap(Arrays.copyOf(in.readNBytes(HEADER_BYTES), HEADER_BYTES)).getInt()
              == FileTxnLog.TXNLOG_MAGIC;
      for (int sizeBytes; hasHeader && (sizeBytes = readTransaction(in)) > 0; ) {
        validBytes += sizeBytes;
      }
    }
    boolean isTorn = findData(log, validBytes) >= 0;
    if (isTorn && !hasHeader && findData(log, 0) < SECTOR_BYTES) {
      throw new IOException(
          "Transaction log %s has an invalid header, and data that may have been acknowledged. While the other servers have a quorum, start this one on an empty directory without --bootstrap."
              .formatted(log));
    }
    return new LogScan(validBytes, isTorn);
  }

  /** Returns the size of the next transaction, or 0 if it is not intact. */
  private static int readTransaction(DataInputStream in) throws IOException {
    try {
      long expectedChecksum = in.readLong();
      int length = in.readInt();
      if (length <= 0 || length > 2L * BinaryInputArchive.maxBuffer) {
        return 0;
      }
      Adler32 checksum = new Adler32();
      checksum.update(in.readNBytes(length));
      return in.read() == END_MARKER && checksum.getValue() == expectedChecksum
          ? FRAMING_BYTES + length
          : 0;
    } catch (EOFException _) {
      return 0;
    }
  }

  /** Returns the offset of the first byte from {@code startOffset} on that is not zero, or -1. */
  private static long findData(Path log, long startOffset) throws IOException {
    try (var in = new BufferedInputStream(Files.newInputStream(log))) {
      long offset = Math.min(startOffset, Files.size(log));
      in.skipNBytes(offset);
      for (int value; (value = in.read()) >= 0; offset++) {
        if (value != 0) {
          return offset;
        }
      }
      return -1;
    }
  }
}
