package io.puffinwal.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitTrackerTest {
  /** Generation 3, with member ids 1, 2 and 3. */
  private final Membership membership =
      Membership.createInitial(List.of("a", "b", "c"))
          .completeJoin(0)
          .completeJoin(1)
          .completeJoin(2);

  private final long generation = membership.getResponseGeneration();
  private final CommitTracker tracker =
      new CommitTracker(3, new QuorumLogId(LogName.of("log"), 0, 1, 0));

  @Test
  void commitsWhatAMajorityAcknowledges() {
    tracker.recordAcknowledgement(0, 1, generation, new Position(1, 9));
    assertThat(tracker.computeCommit(membership)).isEqualTo(Position.ZERO);

    tracker.recordAcknowledgement(2, 3, generation, new Position(1, 4));
    assertThat(tracker.computeCommit(membership)).isEqualTo(new Position(1, 4));
  }

  @Test
  void recoveredEntryProvesNoEarlierEntryOfItsEpoch() {
    var entryTracker = new CommitTracker(3, QuorumLogId.ofMetadataLog(LogName.of("log"), 1));
    Position recovered = new Position(2, 1L << 33);
    entryTracker.recordAcknowledgement(0, 1, generation, new Position(2, 6));
    entryTracker.recordAcknowledgement(1, 2, generation, recovered);
    assertThat(entryTracker.computeCommit(membership)).isEqualTo(Position.ZERO);

    entryTracker.recordAcknowledgement(2, 3, generation, recovered);
    assertThat(entryTracker.computeCommit(membership)).isEqualTo(recovered);
  }

  @Test
  void neverCombinesEpochs() {
    tracker.recordAcknowledgement(0, 1, generation, new Position(1, 9));
    tracker.recordAcknowledgement(1, 2, generation, new Position(2, 9));

    assertThat(tracker.computeCommit(membership)).isEqualTo(Position.ZERO);
  }

  @Test
  void countsALaterGenerationOnlyInAMembershipThatHasReachedIt() {
    tracker.recordAcknowledgement(0, 1, generation, new Position(1, 9));
    tracker.recordAcknowledgement(
        1, 2, membership.removeVoter(2, "d").getResponseGeneration(), new Position(1, 9));

    assertThat(tracker.computeCommit(membership)).isEqualTo(Position.ZERO);
    assertThat(tracker.computeCommit(membership.removeVoter(2, "d"))).isEqualTo(new Position(1, 9));
    assertThat(tracker.computeCommit(membership.removeVoter(0, "a").completeJoin(0)))
        .isEqualTo(Position.ZERO);
  }

  @Test
  void ignoresAReorderedAcknowledgement() {
    tracker.recordAcknowledgement(0, 1, generation, new Position(1, 9));
    tracker.recordAcknowledgement(0, 1, generation, new Position(1, 2));

    tracker.recordAcknowledgement(
        1, membership.members().get(1).memberId(), generation, new Position(1, 10));

    assertThat(tracker.computeCommit(membership)).isEqualTo(new Position(1, 9));
  }
}
