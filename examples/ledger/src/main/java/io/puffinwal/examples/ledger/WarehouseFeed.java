package io.puffinwal.examples.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Copies every payment under a log prefix to a file exactly once. A row has the tab-separated
 * fields shard, sequence, payer, number, payee and amountCents. Not thread-safe.
 *
 * <p>Rows are synced before their cursor is committed. A crash between the two repeats records,
 * which the feed compares with their rows and skips.
 */
final class WarehouseFeed {
  static final String CONSUMER_NAME = "warehouse";
  private static final int FIELD_COUNT = 6;

  private final FileChannel file;
  private final Map<String, Long> lastSequenceByShard = new HashMap<>();

  WarehouseFeed(FileChannel file) {
    this.file = file;
  }

  /** Returns only by throwing, for example when the consumer is dropped. Waits through outages. */
  static void runFeed(PuffinClient client, String logPrefix, Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE);
        FileChannel directory = FileChannel.open(path.toAbsolutePath().getParent())) {
      if (file.tryLock() == null) {
        throw new IOException("Another feed is writing to the file: path=" + path);
      }
      directory.force(true);
      var feed = new WarehouseFeed(file);
      feed.recoverRows();
      try (LogConsumer consumer =
          StartRetry.retryUntilAvailable(() -> client.openConsumer(CONSUMER_NAME, logPrefix))) {
        while (true) {
          List<LogPage> pages = consumer.pollPages(Duration.ofMinutes(1)).join();
          feed.writeRows(pages);
          // The consumer retries a commit that times out, and the next poll reports other failures.
          CompletableFuture<?> unused = consumer.commitPages(pages);
        }
      }
    }
  }

  /** Reads each shard's last sequence, and then removes a row that a crash left incomplete. */
  void recoverRows() throws IOException {
    // One character per byte, because an incomplete row can end inside a UTF-8 sequence.
    var reader = new BufferedReader(Channels.newReader(file, ISO_8859_1));
    long fileBytes = file.size();
    long completeBytes = 0;
    for (String row = reader.readLine(); row != null; row = reader.readLine()) {
      long rowEnd = completeBytes + row.length() + 1;
      if (rowEnd <= fileBytes) {
        String[] fields =
            UTF_8.newDecoder().decode(ISO_8859_1.encode(row)).toString().split("\t", -1);
        if (fields.length != FIELD_COUNT) {
          throw new IOException("The file has a row of another format: offset=" + completeBytes);
        }
        lastSequenceByShard.put(fields[0], Long.parseLong(fields[1]));
        completeBytes = rowEnd;
      }
    }
    file.truncate(completeBytes);
  }

  void writeRows(List<LogPage> pages) throws IOException {
    var rows = new StringBuilder();
    Set<String> repeatedRows = new LinkedHashSet<>();
    for (LogPage page : pages) {
      long lastSequence = lastSequenceByShard.getOrDefault(page.logName(), -1L);
      for (LogRecord record : page.records()) {
        if (!Payment.isDebit(record.payload())) {
          continue;
        }
        String row =
            formatRow(page.logName(), record.sequence(), Payment.decodeRecord(record.payload()));
        if (record.sequence() > lastSequence) {
          rows.append(row);
        } else {
          repeatedRows.add(row);
        }
      }
    }
    if (!repeatedRows.isEmpty()) {
      requireRows(repeatedRows);
    }
    ByteBuffer bytes = UTF_8.encode(rows.toString());
    while (bytes.hasRemaining()) {
      file.write(bytes);
    }
    file.force(true);
  }

  /** After an operator has given up a history, a sequence can have another payment. */
  private void requireRows(Set<String> expectedRows) throws IOException {
    var reader = new BufferedReader(Channels.newReader(file.position(0), UTF_8));
    for (String row = reader.readLine(); row != null; row = reader.readLine()) {
      expectedRows.remove(row + "\n");
    }
    if (!expectedRows.isEmpty()) {
      throw new IOException(
          "The file lacks earlier rows or is from another history. Restore or reconcile it: missingRow="
              + expectedRows.iterator().next().strip());
    }
  }

  private static String formatRow(String shard, long sequence, Payment payment) {
    return "%s\t%d\t%d\t%d\t%s%d\t%d\n"
        .formatted(
            shard,
            sequence,
            payment.payer(),
            payment.number(),
            payment.payeeShard() == Payment.SAME_SHARD ? "" : payment.payeeShard() + ":",
            payment.payee(),
            payment.amountCents());
  }
}
