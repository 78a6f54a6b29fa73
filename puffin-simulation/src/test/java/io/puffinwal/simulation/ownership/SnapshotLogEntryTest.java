package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.server.replica.ReplicaLimit;
import io.puffinwal.simulation.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each snapshot opens an epoch of its snapshot log, whose range stays in the metadata entry. */
@Tag("slow")
class SnapshotLogEntryTest {
  private static final List<String> ONE_LOG = GroupSimulation.createLogNames(0, 1);

  @Test
  @ExpectedToFail(
      value = "KI-476: a metadata entry keeps the ranges of up to 512 epochs",
      withExceptions = KnownIssue.Reproduced.class)
  void entryIsSmallerThanAReplicaAfterManySnapshots() {
    assertEntryIsSmallerThanAReplica(/* snapshotCount= */ 300);
  }

  @Test
  void entryIsSmallerThanAReplicaAfterFewSnapshots() {
    assertEntryIsSmallerThanAReplica(/* snapshotCount= */ 20);
  }

  private static void assertEntryIsSmallerThanAReplica(int snapshotCount) {
    var simulation = new GroupSimulation(1, 1, 1);
    simulation.workload.payloadBytes = 2000;
    SimulatedMember member = simulation.startGroup(1, ONE_LOG).getFirst();
    for (int count = 0; count < snapshotCount; count++) {
      simulation.appendToLogs(ONE_LOG, GroupSimulation.TIMEOUT);
      simulation.runMillis(100);
    }
    assertThat(member.getGroup().getMetrics().snapshotCount()).isEqualTo(snapshotCount);

    int entryBytes =
        simulation.cluster.listNodes().getFirst().getStore().listLogs().stream()
            .filter(log -> log.getId().isMetadataLog() && log.getId().name().isSnapshotLog())
            .mapToInt(log -> log.getState().entry().length)
            .max()
            .orElseThrow();

    KnownIssue.assertFixed(
        () -> assertThat(entryBytes).isLessThan(ReplicaLimit.HEAP_BYTES_PER_REPLICA));
  }
}
