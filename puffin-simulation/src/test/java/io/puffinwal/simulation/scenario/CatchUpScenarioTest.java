package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** A client with a live log opens further logs, and appends their waiting requests at once. */
class CatchUpScenarioTest extends DirectClientScenario {
  private static final int NEW_LOG_COUNT = 100;
  private static final int APPENDS_PER_LOG = 80;
  private static final byte[] PAYLOAD = new byte[1024];
  private static final long BACKLOG_BYTES = (long) NEW_LOG_COUNT * APPENDS_PER_LOG * PAYLOAD.length;

  private final List<Duration> liveLatencies = new ArrayList<>();
  private List<LogWriter> newWriters;
  private int committedCount;

  @RepeatedTest(3)
  void backlogUsesMostOfTheLinkWithoutDelayingTheLiveLog() {
    int linkBytesPerSecond = 30_000_000;
    openLogs(linkBytesPerSecond);

    Duration duration = measureDuration(this::commitBacklog);

    assertThat(Collections.max(liveLatencies)).isLessThan(Duration.ofMillis(30));
    assertThat(duration).isLessThan(Duration.ofMillis(1500 * BACKLOG_BYTES / linkBytesPerSecond));
  }

  @RepeatedTest(3)
  void windowGrowsOnAFastLink() {
    openLogs(1_000_000_000);

    Duration duration = measureDuration(this::commitBacklog);

    assertThat(duration).isLessThan(Duration.ofMillis(300));
  }

  private void openLogs(int linkBytesPerSecond) {
    startCluster(createLargeSettings(1));
    SimulatedProcess process = cluster.startClient(ZONE_B, _ -> {}).getProcess();
    PuffinClient client = connectClient(process);
    cluster.listNodes().forEach(node -> network.limitIngress(node.getHost(), linkBytesPerSecond));
    LogWriter liveWriter = waitForResult(client.openWriter("live"));
    process.schedulePeriodically(Duration.ofMillis(1), () -> appendLiveRecord(liveWriter));
    runMillis(500);
    newWriters =
        IntStream.range(0, NEW_LOG_COUNT)
            .mapToObj(index -> client.openWriter("ledger/" + index))
            .toList()
            .stream()
            .map(this::waitForResult)
            .toList();
    liveLatencies.clear();
  }

  private void appendLiveRecord(LogWriter writer) {
    long startNanos = scheduler.getNowNanos();
    writer.appendRecord(
        PAYLOAD,
        0,
        PAYLOAD.length,
        (_, failure) -> {
          assertThat(failure).isNull();
          liveLatencies.add(Duration.ofNanos(scheduler.getNowNanos() - startNanos));
        });
  }

  private void commitBacklog() {
    for (LogWriter writer : newWriters) {
      for (int count = 0; count < APPENDS_PER_LOG; count++) {
        writer.appendRecord(
            PAYLOAD, 0, PAYLOAD.length, (_, failure) -> committedCount += failure == null ? 1 : 0);
      }
    }
    waitUntil(() -> committedCount == NEW_LOG_COUNT * APPENDS_PER_LOG);
  }
}
