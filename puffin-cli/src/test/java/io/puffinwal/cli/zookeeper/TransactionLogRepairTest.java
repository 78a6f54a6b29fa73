package io.puffinwal.cli.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionLogRepairTest {
  private static final long ZXID = 0xf;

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

    TransactionLogRepair.deleteEmptyLogs(directory);

    assertThat(directory.toFile().list()).containsExactly("log.f");
    assertThat(committedLog).hasBinaryContent(committedBytes);
  }

  @Test
  void refusesLogWithZeroedHeaderAndData() throws IOException {
    Arrays.fill(committedBytes, 0, 16, (byte) 0);
    Files.write(committedLog, committedBytes);

    assertThatThrownBy(() -> TransactionLogRepair.deleteEmptyLogs(directory))
        .hasMessageContaining("log.f has an invalid header");
    assertThat(committedLog).hasBinaryContent(committedBytes);
  }
}
