package io.puffinwal.examples.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarehouseFeedTest {
  private static final String SHARD = "ledger/zürich-東京";

  @Test
  void writesEachRowOnceAfterACrashAtAnyByte(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("payments.tsv");
    String expectedRows = SHARD + "\t0\t1\t0\t2\t500\n" + SHARD + "\t1\t1\t1\t2\t500\n";
    byte[] bytes = expectedRows.getBytes(UTF_8);

    for (int writtenBytes = 0; writtenBytes <= bytes.length; writtenBytes++) {
      Files.write(path, Arrays.copyOf(bytes, writtenBytes));
      try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
        var feed = new WarehouseFeed(file);
        feed.recoverRows();
        feed.writeRows(List.of(new LogPage(SHARD, List.of(createRecord(0), createRecord(1)))));
      }

      assertThat(Files.readString(path))
          .as("writtenBytes=%d", writtenBytes)
          .isEqualTo(expectedRows);
    }
  }

  @Test
  void failsIfASequenceNowHasAnotherPayment(@TempDir Path directory) throws IOException {
    String rows = SHARD + "\t0\t1\t0\t2\t500\n" + SHARD + "\t1\t7\t0\t2\t900\n";
    Path path = Files.writeString(directory.resolve("payments.tsv"), rows);
    var page = new LogPage(SHARD, List.of(createRecord(0), createRecord(1), createRecord(2)));

    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      var feed = new WarehouseFeed(file);
      feed.recoverRows();

      assertThatThrownBy(() -> feed.writeRows(List.of(page)))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(SHARD + "\t1\t1\t1\t2\t500");
    }
    assertThat(Files.readString(path)).isEqualTo(rows);
  }

  private static LogRecord createRecord(long sequence) {
    return new LogRecord(sequence, 1, new Payment(1, sequence, 2, 500).encodeBatch().get(0));
  }
}
