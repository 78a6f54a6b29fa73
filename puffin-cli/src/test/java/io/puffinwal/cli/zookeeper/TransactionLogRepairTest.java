package io.puffinwal.cli.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionLogRepairTest {
  private static final long ZXID = 0xf;
  private static final long NEXT_EPOCH_ZXID = 0x1_0000_0001L;
  private static final int PAGE_BYTES = 4096;

  @TempDir private Path directory;
  private Path committedLog;
  private byte[] committedBytes;

  @BeforeEach
  void commitTransaction() throws IOException {
    try (FileTxnLog log = new FileTxnLog(directory.toFile())) {
      var header = new TxnHeader(1, 1, ZXID, 1, OpCode.createSession);
      log.append(new Request(1, 1, OpCode.createSession, header, new CreateSessionTxn(1), ZXID));
      log.commit();
    }
    committedLog = directory.resolve("log.f");
    committedBytes = Arrays.copyOf(Files.readAllBytes(committedLog), 4096);
    Files.write(committedLog, committedBytes);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 4096", "3, 3", "16, 16", "16, 4096"})
  void deletesOnlyLogsWithoutTransaction(int headerBytes, int fileBytes) throws IOException {
    byte[] contents = Arrays.copyOf(Arrays.copyOf(committedBytes, headerBytes), fileBytes);
    Files.write(directory.resolve("log.10"), contents);
    Files.write(directory.resolve("log.11"), contents);

    TransactionLogRepair.repairLogs(directory);

    assertThat(directory.toFile().list()).containsExactly("log.f");
    assertThat(committedLog).hasBinaryContent(committedBytes);
  }

  @Test
  void refusesLogWithZeroedHeaderAndData() throws IOException {
    Arrays.fill(committedBytes, 0, 16, (byte) 0);
    Files.write(committedLog, committedBytes);

    assertThatThrownBy(() -> TransactionLogRepair.repairLogs(directory))
        .hasMessageContaining("log.f has an invalid header");
    assertThat(committedLog).hasBinaryContent(committedBytes);
  }

  /** The transactions occupy the pages 0 to 2, 2 to 4 and 4 to 7. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "2, 0", "3, 1", "4, 1", "5, 2", "7, 2"})
  void dropsTransactionsFromTheOneThatLacksAPage(int pageIndex, int intactCount)
      throws IOException {
    Path log = writeLargeTransactions(0x10, 3);
    byte[] tornBytes = erasePage(log, pageIndex);

    TransactionLogRepair.repairLogs(directory);

    assertThat(readZxids()).isEqualTo(LongStream.rangeClosed(ZXID, ZXID + intactCount).toArray());
    assertThat(directory.resolve("torn-log.10")).hasBinaryContent(tornBytes);
    assertThat(committedLog).hasBinaryContent(committedBytes);
  }

  @Test
  void dropsTheLogThatFollowsATornOne() throws IOException {
    erasePage(writeLargeTransactions(0x10, 2), 3);
    writeLargeTransactions(0x12, 1);

    TransactionLogRepair.repairLogs(directory);

    assertThat(readZxids()).containsExactly(ZXID, 0x10);
    assertThat(directory.resolve("torn-log.12")).exists();
  }

  /** A power loss during a roll can drop the whole unsynced end of the previous log. */
  @Test
  void dropsAllLogsAfterAMissingTransaction() throws IOException {
    writeSnapshot(ZXID);
    byte[] contents = Files.readAllBytes(writeLargeTransactions(0x11, 1));
    writeLargeTransactions(0x12, 1);
    writeLargeTransactions(NEXT_EPOCH_ZXID, 1);

    TransactionLogRepair.repairLogs(directory);

    assertThat(readZxids()).containsExactly(ZXID);
    assertThat(directory.resolve("torn-log.11")).hasBinaryContent(contents);
  }

  /** A follower receives a snapshot instead of the transactions that it has missed. */
  @ParameterizedTest
  @ValueSource(longs = {0x21, NEXT_EPOCH_ZXID})
  void keepsTheLogAfterAGapThatASnapshotCovers(long nextZxid) throws IOException {
    erasePage(writeLargeTransactions(0x10, 2), 3);
    writeSnapshot(0x20);
    writeLargeTransactions(nextZxid, 1);

    TransactionLogRepair.repairLogs(directory);

    assertThat(readZxids()).containsExactly(ZXID, 0x10, nextZxid);
  }

  @ParameterizedTest
  @ValueSource(longs = {0x21, NEXT_EPOCH_ZXID})
  void dropsTheLogAfterAGapThatOnlyADamagedSnapshotCovers(long nextZxid) throws IOException {
    writeSnapshot(ZXID);
    Path snapshot = writeSnapshot(0x20);
    byte[] contents = Files.readAllBytes(snapshot);
    contents[Integer.BYTES] ^= 1;
    Files.write(snapshot, contents);
    writeLargeTransactions(nextZxid, 1);

    TransactionLogRepair.repairLogs(directory);

    assertThat(readZxids()).containsExactly(ZXID);
  }

  @Test
  void keepsTheEpochThatFollowsTheRepairOfADamagedSnapshot() throws IOException {
    writeSnapshot(ZXID);
    Path snapshot = writeSnapshot(0x20);
    byte[] contents = Files.readAllBytes(snapshot);
    contents[Integer.BYTES] ^= 1;
    Files.write(snapshot, contents);
    TransactionLogRepair.repairLogs(directory);
    writeLargeTransactions(NEXT_EPOCH_ZXID, 1);

    TransactionLogRepair.repairLogs(directory);

    assertThat(readZxids()).containsExactly(ZXID, NEXT_EPOCH_ZXID);
    assertThat(directory.resolve("torn-snapshot.20")).hasBinaryContent(contents);
  }

  @Test
  void dropsTheNextEpochAfterATornLogThatNoSnapshotCovers() throws IOException {
    writeSnapshot(ZXID);
    erasePage(writeLargeTransactions(0x10, 2), 3);
    writeLargeTransactions(NEXT_EPOCH_ZXID, 1);

    TransactionLogRepair.repairLogs(directory);

    assertThat(readZxids()).containsExactly(ZXID, 0x10);
  }

  /** A follower of release 0.1.0 wrote no snapshot at the start of an epoch. */
  @Test
  void keepsTheNextEpochAfterAnIntactLog() throws IOException {
    writeSnapshot(ZXID);
    writeLargeTransactions(0x10, 1);
    writeLargeTransactions(NEXT_EPOCH_ZXID, 1);

    TransactionLogRepair.repairLogs(directory);

    assertThat(readZxids()).containsExactly(ZXID, 0x10, NEXT_EPOCH_ZXID);
  }

  /** A server may have restarted after the torn write, and acknowledged the later transactions. */
  @Test
  void keepsTheLogThatFollowsATornOne() throws IOException {
    erasePage(writeLargeTransactions(0x10, 2), 3);
    writeLargeTransactions(0x11, 1);

    TransactionLogRepair.repairLogs(directory);

    assertThat(readZxids()).containsExactly(ZXID, 0x10, 0x11);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 1", "false, 0, 1", "true, 2, 2"})
  void raisesTheEpochAfterAnInterruptedSynchronization(
      boolean isSnapshot, String storedEpoch, String expectedEpoch) throws IOException {
    Path epochFile = Files.writeString(directory.resolve("currentEpoch"), storedEpoch);
    writeSnapshot(isSnapshot ? NEXT_EPOCH_ZXID : ZXID);
    if (!isSnapshot) {
      writeLargeTransactions(NEXT_EPOCH_ZXID, 1);
    }

    TransactionLogRepair.repairLogs(directory);

    assertThat(epochFile).hasContent(expectedEpoch);
  }

  @Test
  void changesNoIntactLog() throws IOException {
    Path log = writeLargeTransactions(0x10, 3);
    byte[] contents = Files.readAllBytes(log);

    TransactionLogRepair.repairLogs(directory);

    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("log.f", "log.10");
    assertThat(log).hasBinaryContent(contents);
  }

  private Path writeLargeTransactions(long firstZxid, int count) throws IOException {
    byte[] data = new byte[10_000];
    Arrays.fill(data, (byte) 1);
    try (FileTxnLog log = new FileTxnLog(directory.toFile())) {
      for (long zxid = firstZxid; zxid < firstZxid + count; zxid++) {
        var header = new TxnHeader(1, 1, zxid, 1, OpCode.setData);
        log.append(new Request(1, 1, OpCode.setData, header, new SetDataTxn("/a", data, 1), zxid));
      }
      log.commit();
    }
    Path log = directory.resolve("log." + Long.toHexString(firstZxid));
    try (FileChannel channel = FileChannel.open(log, StandardOpenOption.WRITE)) {
      channel.truncate(16 * PAGE_BYTES);
    }
    return log;
  }

  private Path writeSnapshot(long zxid) throws IOException {
    Path snapshot = directory.resolve(Util.makeSnapshotName(zxid));
    new FileSnap(directory.toFile())
        .serialize(new DataTree(), Map.of(), snapshot.toFile(), /* fsync= */ false);
    return snapshot;
  }

  private static byte[] erasePage(Path log, int pageIndex) throws IOException {
    byte[] contents = Files.readAllBytes(log);
    Arrays.fill(contents, pageIndex * PAGE_BYTES, (pageIndex + 1) * PAGE_BYTES, (byte) 0);
    Files.write(log, contents);
    return contents;
  }

  /** Reads the logs as a starting server does. */
  private long[] readZxids() throws IOException {
    LongStream.Builder zxids = LongStream.builder();
    try (var transactions = new FileTxnLog.FileTxnIterator(directory.toFile(), ZXID)) {
      do {
        zxids.add(transactions.getHeader().getZxid());
      } while (transactions.next());
    }
    return zxids.build().toArray();
  }
}
