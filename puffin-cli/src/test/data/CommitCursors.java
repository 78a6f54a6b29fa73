import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Commits cursors for StoppedClusterUpgradeIT. It compiles against every release with consumers.
 *
 * <p>Arguments: the endpoints, the consumer's name, and any number of LOG=CURSOR.
 */
public class CommitCursors {
  public static void main(String[] arguments) {
    Map<String, Long> pendingCursors = new HashMap<>();
    for (String argument : List.of(arguments).subList(2, arguments.length)) {
      pendingCursors.put(argument.split("=")[0], Long.valueOf(argument.split("=")[1]));
    }
    try (PuffinClient client =
        PuffinClient.createBuilder(arguments[0])
            .setOperationTimeout(Duration.ofMinutes(2))
            .build()) {
      client.openConsumer("dropped", "ledger/").join().close();
      client.dropConsumer("dropped").join();
      try (LogConsumer consumer = client.openConsumer(arguments[1], "ledger/").join()) {
        while (!pendingCursors.isEmpty()) {
          for (LogPage page : consumer.pollPages(Duration.ofSeconds(1)).join()) {
            long cursor = pendingCursors.getOrDefault(page.logName(), 0L);
            List<LogRecord> records =
                page.records().stream().filter(record -> record.sequence() < cursor).toList();
            if (!records.isEmpty() && page.getEndSequence() >= cursor) {
              consumer.commitPages(List.of(new LogPage(page.logName(), records))).join();
              pendingCursors.remove(page.logName());
            }
          }
        }
      }
    }
  }
}
