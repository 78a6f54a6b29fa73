package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Zone A is down, and a thread with 500 logs of skewed rates leaves its voter in zone C. */
@Tag("slow")
class SlowQuorumMoveScenarioTest extends DirectClientScenario {
  private static final int LOG_COUNT = 500;
  private static final int APPENDS_PER_MILLISECOND = 12;
  private static final byte[] PAYLOAD = new byte[16];
  private static final Duration VOTER_DELAY = Duration.ofMillis(300);

  private PuffinClient client;
  private Host clientHost;
  private Host voterHost;
  private long initialRollCount;

  /** One round trip drains a log, and one commits its entry if that needs the same voter. */
  @RepeatedTest(2)
  void allLogsLeaveASlowVoterWithinTwoOfItsRoundTrips() {
    startLoadAndIsolateZone();

    network.setSendDelay(voterHost, VOTER_DELAY);

    waitUntil(() -> countRolls() > 0);
    assertThat(measureDuration(() -> waitUntil(() -> countRolls() >= LOG_COUNT)))
        .isLessThan(VOTER_DELAY.multipliedBy(2).plusMillis(150));
  }

  @RepeatedTest(2)
  void allLogsLeaveAnUnreachableVoterWithinASecond() {
    startLoadAndIsolateZone();

    network.addPartition(
        (source, destination) -> source.equals(clientHost) && destination.equals(voterHost));

    assertThat(measureDuration(() -> waitUntil(() -> countRolls() >= LOG_COUNT)))
        .isLessThan(Duration.ofSeconds(1));
  }

  private long countRolls() {
    return client.getMetrics().rollCount() - initialRollCount;
  }

  private void startLoadAndIsolateZone() {
    startCluster(createLargeSettings(4).withPartitionCount(64));
    SimulatedProcess process = cluster.startClient(ZONE_B, _ -> {}).getProcess();
    clientHost = process.getHost();
    client = connectClient(process);
    List<LogWriter> writers =
        IntStream.range(0, LOG_COUNT)
            .mapToObj(index -> client.openWriter("ledger/" + index))
            .toList()
            .stream()
            .map(this::waitForResult)
            .toList();
    isolateZone(ZONE_A);
    runMillis(10_000);
    writers.forEach(writer -> waitForResult(writer.appendRecord(PAYLOAD)));
    process.schedulePeriodically(Duration.ofMillis(1), () -> appendRecords(writers));
    runMillis(1000);
    voterHost = observeVoterOfZoneC();
    initialRollCount = client.getMetrics().rollCount();
  }

  private void appendRecords(List<LogWriter> writers) {
    for (int count = 0; count < APPENDS_PER_MILLISECOND; count++) {
      int index = (int) scheduler.getRandom().drawLogUniform(1, LOG_COUNT) - 1;
      writers
          .get(index)
          .appendRecord(PAYLOAD, 0, PAYLOAD.length, (_, failure) -> assertThat(failure).isNull());
    }
  }

  private Host observeVoterOfZoneC() {
    List<Host> hosts = new ArrayList<>();
    Runnable stopObserving =
        dropMessages(
            delivery -> {
              if (matchSegmentRequests(MessageType.APPEND)
                  .and(matchReceiverZones(ZONE_C))
                  .test(delivery)) {
                hosts.add(delivery.receiver().getHost());
              }
              return false;
            });
    runMillis(10);
    stopObserving.run();
    return hosts.getLast();
  }
}
