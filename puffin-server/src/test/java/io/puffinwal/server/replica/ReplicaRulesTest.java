package io.puffinwal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecoveryEnds;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import java.util.Collections;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class ReplicaRulesTest {
  private static final QuorumLogId SEGMENT = new QuorumLogId(LogName.of("ledger"), 0, 1, 0);
  private static final QuorumLogId METADATA_LOG =
      QuorumLogId.ofMetadataLog(LogName.of("ledger"), 1);

  @Test
  void grantsAnEpochToOneOwnerOnly() {
    ReplicaState sealed = ReplicaRules.applySeal(ReplicaState.EMPTY, 2, 11).state();

    assertThat(ReplicaRules.applySeal(sealed, 2, 11).result()).isEqualTo(Result.OK);
    assertThat(ReplicaRules.applySeal(sealed, 2, 12).result()).isEqualTo(Result.FENCED);
    assertThat(ReplicaRules.applySeal(sealed, 1, 11).result()).isEqualTo(Result.FENCED);
  }

  @Test
  void reservesAnEndOnceAndRefusesEveryEntryBelowIt() {
    long end = RecoveryEnds.computeNextEnd(ReplicaState.EMPTY);
    Seal reservation = Seal.createReservation(METADATA_LOG, 2, end);
    ReplicaState reserved = ReplicaRules.applySeal(ReplicaState.EMPTY, reservation).state();

    assertThat(ReplicaRules.applySeal(reserved, reservation).result()).isEqualTo(Result.FENCED);
    assertThat(applyAppend(reserved, createAppend(METADATA_LOG, 2, Position.ZERO, 0, 1)))
        .isEqualTo(new ReplicaRules.Transition(Result.FENCED, reserved));
  }

  @Test
  void joinerDoesNotAcknowledgeAnEntryBelowAnotherSourcesReservedEnd() {
    ReplicaState holder =
        applyAppend(ReplicaState.EMPTY, createAppend(METADATA_LOG, 2, Position.ZERO, 0, 1)).state();
    Seal reservation = Seal.createReservation(METADATA_LOG, 2, RecoveryEnds.computeNextEnd(holder));
    ReplicaState reserved = ReplicaRules.applySeal(ReplicaState.EMPTY, reservation).state();

    assertThat(holder.isPositionAcknowledged()).isTrue();
    assertThat(ReplicaRules.mergeSources(holder, reserved).isPositionAcknowledged()).isFalse();
  }

  @Test
  void refusesAnAppendBelowThePromise() {
    ReplicaState sealed = ReplicaRules.applySeal(createSegmentState(3), 2, 11).state();

    var transition = applyAppend(sealed, createAppend(SEGMENT, 1, Position.ZERO, 3, 4));

    assertThat(transition).isEqualTo(new ReplicaRules.Transition(Result.FENCED, sealed));
  }

  @Test
  void keepsLaterRecordsWhenAnAppendIsDuplicated() {
    ReplicaState state = createSegmentState(5);

    var transition = applyAppend(state, createAppend(SEGMENT, 1, Position.ZERO, 0, 2));

    assertThat(transition).isEqualTo(new ReplicaRules.Transition(Result.OK, state));
  }

  @Test
  void skipsOnlyOverCommittedRecords() {
    ReplicaState state = createSegmentState(2);

    var beyondCommit = applyAppend(state, createAppend(SEGMENT, 1, new Position(1, 6), 7, 8));
    var atCommit = applyAppend(state, createAppend(SEGMENT, 1, new Position(1, 7), 7, 8));

    assertThat(beyondCommit.result()).isEqualTo(Result.GAP);
    assertThat(beyondCommit.state().position()).isEqualTo(new Position(1, 6));
    assertThat(atCommit.state().position()).isEqualTo(new Position(1, 8));
  }

  @Test
  void shortensTheSegmentToTheMarker() {
    var transition =
        applyAppend(createSegmentState(5), createAppend(SEGMENT, 2, Position.ZERO, 3, 3));

    assertThat(transition.state().position()).isEqualTo(new Position(2, 3));
  }

  @Test
  void refusesAMarkerOverADamagedTailRecord() {
    LongUnaryOperator lacksRecordTwo = index -> Math.max(index, 2);

    var transition =
        ReplicaRules.applyAppend(
            createSegmentState(5), createAppend(SEGMENT, 2, Position.ZERO, 5, 5), lacksRecordTwo);

    assertThat(transition.result()).isEqualTo(Result.GAP);
  }

  @Test
  void refusesAStaleEpochAfterRepairDeliversALaterCommit() {
    ReplicaState repaired =
        ReplicaRules.applyCommit(SEGMENT, createSegmentState(2), new Position(9, 7));

    var transition = applyAppend(repaired, createAppend(SEGMENT, 8, Position.ZERO, 2, 2));

    assertThat(transition).isEqualTo(new ReplicaRules.Transition(Result.FENCED, repaired));
  }

  @Test
  void movesAMetadataLogToACommitOnlyWithItsEntry() {
    Position commit = new Position(2, 4);
    ReplicaState sealed = ReplicaRules.applySeal(ReplicaState.EMPTY, 3, 11).state();
    Append relay = createAppend(METADATA_LOG, 2, commit, 3, 4);

    assertThat(ReplicaRules.applyCommit(METADATA_LOG, sealed, commit)).isEqualTo(sealed);
    ReplicaState repaired = applyAppend(sealed, relay).state();
    assertThat(repaired.commit()).isEqualTo(commit);
    assertThat(repaired.promisedEpoch()).isEqualTo(3);
    assertThat(repaired.getEntryBatch()).isEqualTo(relay.records());
  }

  @Test
  void keepsATombstoneAgainstEveryRequest() {
    ReplicaState tombstone = ReplicaState.TOMBSTONE;
    ReplicaState live = createSegmentState(3).withCommit(new Position(1, 3));

    assertThat(ReplicaRules.applySeal(tombstone, 5, 11).result()).isEqualTo(Result.DELETED);
    assertThat(applyAppend(tombstone, createAppend(SEGMENT, 1, Position.ZERO, 0, 1)).result())
        .isEqualTo(Result.DELETED);
    assertThat(ReplicaRules.applyPeerState(SEGMENT, tombstone, live)).isEqualTo(tombstone);
    assertThat(ReplicaRules.mergeSources(live, tombstone)).isEqualTo(tombstone);
  }

  @Test
  void mergesTheGreatestPositionAndDropsAContestedOwner() {
    ReplicaState longer = createSegmentState(9).withPromise(3, 11);
    ReplicaState recovered =
        applyAppend(createSegmentState(4), createAppend(SEGMENT, 2, Position.ZERO, 4, 4))
            .state()
            .withPromise(3, 12);

    ReplicaState merged = ReplicaRules.mergeSources(longer, recovered);

    assertThat(merged.position()).isEqualTo(new Position(2, 4));
    assertThat(merged.promisedEpoch()).isEqualTo(3);
    assertThat(merged.ownerId()).isEqualTo(ReplicaState.NO_OWNER);
  }

  @Test
  void keepsTheCommitWithinThePositionWhenARecreatedSegmentContradictsAMarker() {
    ReplicaState recreated = createSegmentState(3).withCommit(new Position(1, 3));
    ReplicaState recovered = createEmptyMarkerState(2);
    ReplicaState committed = recovered.withCommit(new Position(2, 0));

    assertThat(ReplicaRules.applyPeerState(SEGMENT, recovered, recreated)).isEqualTo(recovered);
    assertThat(ReplicaRules.mergeSources(recovered, recreated)).isEqualTo(recovered);
    assertThat(ReplicaRules.mergeSources(committed, recreated)).isEqualTo(committed);
    assertThat(ReplicaRules.mergeSources(recreated, committed))
        .isEqualTo(recreated.withPromise(2, ReplicaState.NO_OWNER));
  }

  @Test
  void neverTrimsUncommittedRecords() {
    ReplicaState state = createSegmentState(5).withCommit(new Position(1, 3));

    assertThat(ReplicaRules.applyTrim(state, 5).trimIndex()).isEqualTo(3);
  }

  private static ReplicaState createEmptyMarkerState(long epoch) {
    return applyAppend(ReplicaState.EMPTY, createAppend(SEGMENT, epoch, Position.ZERO, 0, 0))
        .state();
  }

  private static ReplicaState createSegmentState(int recordCount) {
    return applyAppend(ReplicaState.EMPTY, createAppend(SEGMENT, 1, Position.ZERO, 0, recordCount))
        .state();
  }

  private static ReplicaRules.Transition applyAppend(ReplicaState state, Append append) {
    return ReplicaRules.applyAppend(
        state, append, index -> Math.max(index, state.position().end()));
  }

  private static Append createAppend(
      QuorumLogId id, long epoch, Position commit, int startIndex, int endIndex) {
    List<byte[]> payloads = Collections.nCopies(endIndex - startIndex, new byte[] {7});
    return new Append(id, epoch, commit, 0, RecordBatch.create(id, startIndex, payloads));
  }
}
