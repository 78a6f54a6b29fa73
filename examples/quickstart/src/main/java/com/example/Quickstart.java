package com.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;

/**
 * Appends a record and reads it back. The only argument is the cluster's endpoints. The client
 * takes its cluster id from {@code PUFFIN_CLUSTER_ID}, and its zone from {@code PUFFIN_ZONE}.
 */
public final class Quickstart {
  private Quickstart() {}

  public static void main(String[] arguments) {
    try (PuffinClient client = PuffinClient.createBuilder(arguments[0]).build();
        LogWriter writer = client.openWriter("quickstart").join()) {
      String text = "hello from Java " + Runtime.version().feature();
      long sequence = writer.appendRecord(text.getBytes(UTF_8)).join();

      LogRecord record =
          client.openReader("quickstart").readRecords(sequence, sequence + 1, 1024).join().get(0);
      System.out.println(record.sequence() + ": " + new String(record.payload(), UTF_8));
    }
  }
}
