package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogWriter;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.runtime.CpuCost;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** A consumer whose nodes answer pings late, because they get too little CPU time. */
@Tag("slow")
class StarvedConsumerScenarioTest extends DirectClientScenario {
  private static final int LOG_COUNT = 400;
  private static final int PARTITION_COUNT = 128;
  private static final Duration MAX_DELIVERY_DURATION = Duration.ofSeconds(3);

  private SimulatedClient reader;
  private LogConsumer consumer;
  private List<LogWriter> writers;

  /** Subscribing to all logs occupies a node for longer than a ping may take. */
  @RepeatedTest(2)
  void movesOfSubscriptionsDoNotSustainThemselves() {
    startConsumer(new CpuCost(2000, 800_000, 1000, 100));

    getVoter(ZONE_A).getProcess().pause();
    runMillis(500);
    getVoter(ZONE_A).getProcess().resume();

    checkRecovery();
  }

  @RepeatedTest(2)
  void keepsItsSubscriptionsWhileAllNodesStallRepeatedly() {
    startConsumer(new CpuCost(2000, 100_000, 1000, 100));

    cluster.listNodes().forEach(node -> stallRepeatedly(node.getProcess()));

    checkRecovery();
  }

  private void startConsumer(CpuCost nodeCost) {
    startCluster(createLargeSettings(1).withPartitionCount(PARTITION_COUNT));
    reader = startClient();
    writers = appendToLogs(connectClient(), LOG_COUNT, 1);
    consumer = openFeed(connectClient(reader.getProcess()));
    assertThat(pollSequence(consumer, 0, LOG_COUNT, TIMEOUT)).hasSize(LOG_COUNT);
    cluster.listNodes().forEach(node -> node.getProcess().setCpuCost(nodeCost));
  }

  private void checkRecovery() {
    measureDelivery(1);
    measureDelivery(2);
    HeldMessages watches =
        recordMessages(matchSender(reader).and(matchType(MessageType.WATCH_LOGS)));

    assertThat(List.of(measureDelivery(3), measureDelivery(4)))
        .allSatisfy(duration -> assertThat(duration).isLessThan(MAX_DELIVERY_DURATION));
    assertThat(watches.getCount()).isLessThan(3 * PARTITION_COUNT);
  }

  /** Appends one record to every log after 8 s without appends. */
  private Duration measureDelivery(long sequence) {
    runMillis(8000);
    return measureDuration(
        () -> {
          writers.forEach(writer -> writer.appendRecord(new byte[1], 0, 1, (_, _) -> {}));
          assertThat(pollSequence(consumer, sequence, LOG_COUNT, TIMEOUT)).hasSize(LOG_COUNT);
        });
  }

  private void stallRepeatedly(SimulatedProcess process) {
    process.pause();
    long pauseNanos = scheduler.getRandom().drawNanos(300, 600);
    scheduler.schedule(pauseNanos, process::resume);
    scheduler.schedule(
        pauseNanos + scheduler.getRandom().drawNanos(50, 200), () -> stallRepeatedly(process));
  }
}
