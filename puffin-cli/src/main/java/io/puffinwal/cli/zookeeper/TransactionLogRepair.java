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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.zip.Adler32;
import org.apache.jute.BinaryInputArchive;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes what a power loss leaves of unsynced transactions, with which ZooKeeper refuses to start:
 * a preallocated log without a transaction, or a transaction of which only some pages are on disk.
 * It also removes the transactions after a gap, which ZooKeeper would apply without an error.
 *
 * <p>A server acknowledges a transaction only after it has synced the log, so none was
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

  /** A transaction starts with its session id and cxid, which the zxid follows. */
  private static final int ZXID_OFFSET = Long.BYTES + Integer.BYTES;

  /** The result of {@link FileSnap#deserialize} for a directory without snapshots. */
  private static final long NO_ZXID = -1;

  /** {@code endOffset} is the offset in the log after the end marker. */
  private record Transaction(long zxid, long endOffset) {}

  /**
   * @param transactions the intact transactions at the start of the log
   * @param isTorn whether anything but zeros follows them
   */
  private record LogScan(Path log, List<Transaction> transactions, boolean isTorn) {}

  private TransactionLogRepair() {}

  /**
   * Repairs {@code directory}, which holds the logs and the snapshots, and need not exist. An
   * interrupted repair can be repeated.
   *
   * @throws IOException if all snapshots are invalid, or if a log is unreadable or has an invalid
   *     header that no power loss explains
   */
  static void repairLogs(Path directory) throws IOException {
    FileSnap snapshots = new FileSnap(directory.toFile());
    // Like the server, this skips a snapshot with a wrong checksum.
    long snapshotZxid = snapshots.deserialize(new DataTree(), new HashMap<>());
    List<LogScan> scans = scanReplayedLogs(directory, snapshotZxid);
    List<Long> snapshotFileZxids =
        snapshots.findNRecentSnapshots(Integer.MAX_VALUE).stream()
            .map(file -> Util.getZxidFromName(file.getName(), FileSnap.SNAPSHOT_FILE_PREFIX))
            .toList();
    List<Long> validBytes = computeValidBytes(scans, snapshotZxid, snapshotFileZxids);
    // The newest log is first, because a torn end is evidence of the gap that follows it.
    for (int index = scans.size() - 1; index >= 0; index--) {
      LogScan scan = scans.get(index);
      if (scan.isTorn || validBytes.get(index) < getEndOffset(scan.transactions)) {
        dropTransactions(scan.log, validBytes.get(index));
      } else if (scan.transactions.isEmpty()) {
        Files.delete(scan.log);
        FileDisk.syncDirectory(directory);
        LOGGER.warn("Deleted transaction log {}, which contained no transaction", scan.log);
      }
    }
    if (snapshotZxid != NO_ZXID) {
      renameSkippedSnapshots(snapshots, snapshotZxid);
      EpochRepair.raiseCurrentEpoch(directory, snapshotZxid);
    }
  }

  /**
   * Follows the repair of the logs. A skipped snapshot would indicate a gap at every later start,
   * and ZooKeeper's purge would keep it instead of an intact one.
   */
  private static void renameSkippedSnapshots(FileSnap snapshots, long loadedZxid)
      throws IOException {
    for (File snapshot : snapshots.findNRecentSnapshots(Integer.MAX_VALUE)) {
      if (Util.getZxidFromName(snapshot.getName(), FileSnap.SNAPSHOT_FILE_PREFIX) > loadedZxid) {
        Path target = snapshot.toPath().resolveSibling("torn-" + snapshot.getName());
        Files.move(snapshot.toPath(), target, StandardCopyOption.ATOMIC_MOVE);
        FileDisk.syncDirectory(target.resolveSibling("."));
        LOGGER.warn("Renamed torn or damaged snapshot {} to {}", snapshot, target);
      }
    }
  }

  /** Returns the logs that the server reads after loading {@code snapshotZxid}, oldest first. */
  private static List<LogScan> scanReplayedLogs(Path directory, long snapshotZxid)
      throws IOException {
    List<LogScan> scans = new ArrayList<>();
    for (File log : List.of(FileTxnLog.getLogFiles(directory.toFile().listFiles(), 0)).reversed()) {
      LogScan scan = scanLog(log.toPath());
      scans.addFirst(scan);
      if (!scan.transactions.isEmpty() && scan.transactions.getFirst().zxid <= snapshotZxid) {
        break;
      }
    }
    return scans;
  }

  /**
   * Returns for each log the end of its last transaction before the first gap, or of its header.
   *
   * <p>Within an epoch, zxids are consecutive. An epoch's last zxid is not recorded, but a server
   * writes a snapshot before the next epoch's first transaction. A gap therefore precedes that
   * transaction if such a snapshot is unusable, or if a torn end follows the loaded one.
   */
  private static List<Long> computeValidBytes(
      List<LogScan> scans, long snapshotZxid, List<Long> snapshotFileZxids) {
    List<Long> validBytes = new ArrayList<>();
    long lastZxid = snapshotZxid;
    boolean followsTornEnd = false;
    boolean hasGap = false;
    for (LogScan scan : scans) {
      long endOffset = HEADER_BYTES;
      for (Transaction transaction : scan.transactions) {
        long zxid = transaction.zxid;
        long previousZxid = lastZxid;
        hasGap |=
            previousZxid != NO_ZXID
                && zxid > previousZxid + 1
                && (ZxidUtils.getCounterFromZxid(zxid) != 1
                    || (followsTornEnd && previousZxid > snapshotZxid)
                    || snapshotFileZxids.stream()
                        .anyMatch(fileZxid -> fileZxid > previousZxid && fileZxid < zxid));
        if (hasGap) {
          break;
        }
        lastZxid = Math.max(lastZxid, zxid);
        endOffset = transaction.endOffset;
        followsTornEnd = false;
      }
      followsTornEnd |= scan.isTorn;
      validBytes.add(endOffset);
    }
    return validBytes;
  }

  private static long getEndOffset(List<Transaction> transactions) {
    return transactions.isEmpty() ? HEADER_BYTES : transactions.getLast().endOffset;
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
        "Dropped the end of transaction log {} after a torn, damaged or missing transaction: validBytes={} copy={}",
        log,
        validBytes,
        copy);
  }

  private static LogScan scanLog(Path log) throws IOException {
    List<Transaction> transactions = new ArrayList<>();
    boolean hasHeader;
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(log)))) {
      hasHeader =
          ByteBuffer.wrap(Arrays.copyOf(in.readNBytes(HEADER_BYTES), HEADER_BYTES)).getInt()
              == FileTxnLog.TXNLOG_MAGIC;
      for (Transaction transaction;
          hasHeader && (transaction = readTransaction(in, getEndOffset(transactions))) != null; ) {
        transactions.add(transaction);
      }
    }
    boolean isTorn = findData(log, getEndOffset(transactions)) >= 0;
    if (isTorn && !hasHeader && findData(log, 0) < SECTOR_BYTES) {
      throw new IOException(
          "Transaction log %s has an invalid header, and data that may have been acknowledged. While the other servers have a quorum, start this one on an empty directory without --bootstrap."
              .formatted(log));
    }
    return new LogScan(log, transactions, isTorn);
  }

  /** Returns the transaction at {@code startOffset}, or null if it is not intact. */
  private static @Nullable Transaction readTransaction(DataInputStream in, long startOffset)
      throws IOException {
    try {
      long expectedChecksum = in.readLong();
      int length = in.readInt();
      if (length < ZXID_OFFSET + Long.BYTES || length > 2L * BinaryInputArchive.maxBuffer) {
        return null;
      }
      byte[] bytes = in.readNBytes(length);
      Adler32 checksum = new Adler32();
      checksum.update(bytes);
      return in.read() == END_MARKER && checksum.getValue() == expectedChecksum
          ? new Transaction(
              ByteBuffer.wrap(bytes).getLong(ZXID_OFFSET), startOffset + FRAMING_BYTES + length)
          : null;
    } catch (EOFException _) {
      return null;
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
