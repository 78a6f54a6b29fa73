package io.puffinwal.cli.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.LogDescription;
import io.puffinwal.client.LogDescription.Replica;
import io.puffinwal.client.LogDescription.ReplicaStatus;
import io.puffinwal.client.LogDescription.Segment;
import io.puffinwal.client.LogRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class SkipCommandTest {
  private static final Replica WITH_GAP = new Replica("a", "a1", ReplicaStatus.VOTER, 1, 8, 8, 2);
  private static final Replica BEHIND = new Replica("b", "b1", ReplicaStatus.VOTER, 1, 6, 6, 0);

  @Test
  void skipsToTheEndOfASegmentThatNoVoterHasCompletely() {
    assertThat(SkipCommand.findLostEnd(createLog(WITH_GAP), 6)).isEqualTo(8);
  }

  @Test
  void refusesIfAVoterHasTheRecordsOrDoesNotAnswer() {
    var complete = new Replica("c", "c1", ReplicaStatus.VOTER, 1, 8, 8, 0);
    var unreachable = new Replica("c", "c1", ReplicaStatus.UNREACHABLE, 0, 0, 0, 0);

    assertThatThrownBy(() -> SkipCommand.findLostEnd(createLog(complete), 6))
        .hasMessageContaining("node c1 has the records");
    assertThatThrownBy(() -> SkipCommand.findLostEnd(createLog(unreachable), 6))
        .hasMessageContaining("node c1 is UNREACHABLE");
  }

  @Test
  void refusesACursorInTheOpenSegment() {
    assertThatThrownBy(() -> SkipCommand.findLostEnd(createLog(WITH_GAP), 8))
        .hasMessageContaining("no listed, closed segment");
  }

  private static LogDescription createLog(Replica thirdReplica) {
    List<Replica> replicas = List.of(WITH_GAP, BEHIND, thirdReplica);
    return new LogDescription(
        "ledger/1",
        new LogRange(2, 0, 10),
        0,
        List.of(),
        List.of(new Segment(1, 1, 0, 0, 8, replicas), new Segment(2, 1, 0, 8, 10, replicas)));
  }
}
