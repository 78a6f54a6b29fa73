package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.server.quota.Quota;
import io.puffinwal.server.usage.RetentionLimits;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Operations that must make progress while a quota or full disks refuse appends. */
@Tag("slow")
class FullStorageLivenessTest {
  private static final int RECORD_BYTES = 50_000;
  private static final int WAIT_MILLIS = 60_000;

  @Test
  void logsFailOverWhileAnUnrelatedLogIsAtTheQuotaOfTheEmptyPrefix() {
    var simulation = new GroupSimulation(1, 1, 4);
    setQuotas(simulation, new Quota("ledger/", 100, 0, 0), new Quota("", 1, 0, 0));
    List<String> logNames = GroupSimulation.createLogNames(0, 6);
    List<SimulatedMember> members = simulation.startGroup(3, logNames);
    appendUntilRefused(simulation, "other");

    members.getLast().kill();
    simulation.runMillis(WAIT_MILLIS);

    assertThat(simulation.areServed(logNames)).isTrue();
  }

  @Test
  void consumerGroupStartsWhileTheNodesAreFull() {
    var simulation = new ConsumerSimulation(1, 1, 8, 4);
    simulation.startGroup(1).getFirst().kill();
    simulation.base.fillNodes(simulation.base.cluster.listNodes(), 1000);

    SimulatedInstance instance = simulation.startInstance(0);
    simulation.base.runMillis(WAIT_MILLIS);

    assertThat(ConsumerSimulation.ownAllSlots(List.of(instance))).isTrue();
  }

  @Test
  void writerDeletesTheLogThatHasReachedItsQuota() {
    var simulation = new GroupSimulation(1, 1, 4);
    setQuotas(simulation, new Quota("team/", 1, 0, 0));
    LogWriter writer = appendUntilRefused(simulation, "team/0");

    CompletableFuture<Void> deletion = writer.deleteLog();
    simulation.runMillis(WAIT_MILLIS);

    assertThat(deletion).isCompleted();
  }

  private static void setQuotas(GroupSimulation simulation, Quota... quotas) {
    simulation.cluster.setRetentionLimits(new RetentionLimits(Map.of(), 0, List.of(quotas)));
  }

  private static LogWriter appendUntilRefused(GroupSimulation simulation, String logName) {
    LogWriter writer = simulation.waitForValue(simulation.client.openWriter(logName));
    while (!writer.isStorageFull()) {
      writer.appendRecord(new byte[RECORD_BYTES], 0, RECORD_BYTES, (_, _) -> {});
      simulation.runMillis(20);
    }
    return writer;
  }
}
