import static java.nio.charset.StandardCharsets.UTF_8;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import java.time.Duration;

/**
 * Writes the logs that StoppedClusterUpgradeIT verifies. It compiles against every release.
 *
 * <p>Arguments: the endpoints, and "create" or "append".
 */
public class WriteLogs {
  private static final int LOG_COUNT = 20;
  private static final int RECORD_COUNT = 40;
  private static final int TRUNCATION_POINT = 15;

  public static void main(String[] arguments) {
    try (PuffinClient client =
        PuffinClient.createBuilder(arguments[0])
            .setOperationTimeout(Duration.ofMinutes(2))
            .build()) {
      if (arguments[1].equals("create")) {
        createLogs(client);
      } else {
        truncateLogs(client);
        appendUntilKilled(client.openWriter("active").join());
      }
    }
  }

  /** The first log has one epoch per record, which makes a long history. */
  private static void createLogs(PuffinClient client) {
    for (int index = 0; index < LOG_COUNT; index++) {
      int recordsPerEpoch = index == 0 ? 1 : RECORD_COUNT / 2;
      for (int start = 0; start < RECORD_COUNT; start += recordsPerEpoch) {
        try (LogWriter writer = client.openWriter("ledger/" + index).join()) {
          for (int sequence = start; sequence < start + recordsPerEpoch; sequence++) {
            writer.appendRecord(createPayload(writer, sequence));
          }
          writer.waitForCommit().join();
        }
      }
    }
    LogWriter deleted = client.openWriter("deleted").join();
    deleted.appendRecord(createPayload(deleted, 0)).join();
    deleted.deleteLog().join();
  }

  private static void truncateLogs(PuffinClient client) {
    for (int index = 0; index < LOG_COUNT; index++) {
      try (LogWriter writer = client.openWriter("ledger/" + index).join()) {
        writer.truncateLog(TRUNCATION_POINT).join();
      }
    }
  }

  /** Prints each acknowledged sequence. */
  private static void appendUntilKilled(LogWriter writer) {
    for (long sequence = 0; ; sequence++) {
      System.out.println(writer.appendRecord(createPayload(writer, sequence)).join());
    }
  }

  private static byte[] createPayload(LogWriter writer, long sequence) {
    return (writer.getName() + "@" + sequence + ";").repeat(sequence == 17 ? 5000 : 5).getBytes(UTF_8);
  }
}
