package io.puffinwal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.Opening;
import io.puffinwal.protocol.metadatalog.Segment;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConflictRulesTest {
  private static final QuorumLogId ID = QuorumLogId.ofMetadataLog(LogName.of("ledger"), 1);
  private static final MetadataEntry FIRST = MetadataEntry.NONE.startEpoch(1, 11, 0, 0);
  private static final MetadataEntry SECOND = FIRST.startEpoch(2, 22, 5, 0);

  @Test
  void detectsTwoOwnersOfAnEpochWhoseOrdinalsDiffer() {
    MetadataEntry rival = FIRST.startEpoch(2, -1, 5, 0);

    assertThat(
            areContradictory(
                createCommitted(SECOND, 2), createCommitted(rival.startEpoch(3, 33, 6, 0), 3)))
        .isTrue();
    assertThat(
            areContradictory(
                createCommitted(rival, 2), createCommitted(SECOND.startEpoch(3, 33, 6, 0), 3)))
        .isTrue();
  }

  @Test
  void detectsTwoOwnersOfAnEpochAlsoAfterALaterTakeover() {
    MetadataEntry rival = FIRST.startEpoch(2, 23, 5, 0);

    assertThat(areContradictory(createCommitted(SECOND, 2), createCommitted(rival, 2))).isTrue();
    assertThat(
            areContradictory(
                createCommitted(SECOND, 2), createCommitted(rival.startEpoch(3, 33, 6, 0), 3)))
        .isTrue();
  }

  @Test
  void detectsAnEpochThatSkipsACommittedEntry() {
    ReplicaState third = createCommitted(FIRST.startEpoch(3, 33, 5, 0), 2);

    assertThat(areContradictory(createCommitted(SECOND, 2), third)).isTrue();
    assertThat(areContradictory(createCommitted(SECOND, 2).withCommit(new Position(1, 1)), third))
        .isFalse();
  }

  @Test
  void detectsASkippedEntryWhoseSegmentHasRecordsWithoutItsCommitPosition() {
    ReplicaState skipped = createCommitted(SECOND, 2).withCommit(Position.ZERO);
    ReplicaState third = createCommitted(FIRST.startEpoch(3, 33, 5, 0), 2);

    assertThat(ConflictRules.areContradictory(ID, skipped, third, segment -> segment.epoch() == 2))
        .isTrue();
    assertThat(ConflictRules.areContradictory(ID, skipped, third, segment -> segment.epoch() != 2))
        .isFalse();
  }

  @Test
  void acceptsARecoveredEntryBetweenAnOpenersEntryAndItsRepetition() {
    ReplicaState refused = createCommitted(SECOND, 2).withCommit(new Position(1, 1));
    ReplicaState recovered = createCommitted(FIRST, new Position(2, 1L << 33));
    ReplicaState rival = createCommitted(FIRST.startEpoch(2, 23, 5, 0), recovered.position());
    ReplicaState skipping = createCommitted(FIRST, new Position(3, 1L << 33));

    assertThat(ConflictRules.areContradictory(ID, refused, recovered, _ -> true)).isFalse();
    assertThat(ConflictRules.areContradictory(ID, refused, rival, _ -> true)).isTrue();
    assertThat(ConflictRules.areContradictory(ID, refused, skipping, _ -> true)).isTrue();
  }

  @Test
  void detectsTwoFirstEntries() {
    ReplicaState first = createCommitted(MetadataEntry.NONE.startEpoch(10, 11, 0, 0), 1);
    ReplicaState rival = createCommitted(MetadataEntry.NONE.startEpoch(20, 22, 0, 0), 1);

    assertThat(areContradictory(first, rival)).isTrue();
    assertThat(areContradictory(first.withCommit(Position.ZERO), rival)).isFalse();
    assertThat(
            ConflictRules.areContradictory(ID, first.withCommit(Position.ZERO), rival, _ -> true))
        .isTrue();
  }

  @Test
  void detectsDifferentRangesAfterTheirSegmentsAreDeleted() {
    ReplicaState earlier = createCommitted(SECOND.startEpoch(3, 33, 6, 0), 3);

    assertThat(areContradictory(earlier, createTruncated(SECOND, 6))).isFalse();
    assertThat(areContradictory(earlier, createTruncated(SECOND, 5))).isTrue();
    assertThat(areContradictory(earlier, createTruncated(SECOND, 7))).isTrue();
    assertThat(
            areContradictory(
                createCommitted(SECOND.startEpoch(3, 33, 5, 0), 3), createTruncated(SECOND, 6)))
        .isTrue();
  }

  @Test
  void detectsTwoOpenersOfAnEpochAfterItsSegmentIsDeleted() {
    MetadataEntry second = FIRST.startEpoch(2, 22, 5, 2, 0, new Opening(1000, ""));
    MetadataEntry rival = FIRST.startEpoch(2, 23, 5, 2, 0, new Opening(2000, ""));

    assertThat(areContradictory(createCommitted(second, 2), createTruncated(second, 6))).isFalse();
    assertThat(areContradictory(createCommitted(second, 2), createTruncated(rival, 6))).isTrue();
  }

  @Test
  void ignoresTheFirstSequenceOfAnImportThatNeverCommitted() {
    MetadataEntry imported = MetadataEntry.NONE.deleteLog(100).startEpoch(1, 11, 100, 0);
    MetadataEntry created = MetadataEntry.NONE.startEpoch(2, 22, 0, 0);

    assertThat(
            areContradictory(
                createCommitted(imported, 1).withCommit(Position.ZERO),
                createTruncated(created, 6)))
        .isFalse();
  }

  /** Ends the epoch of {@code entry} at {@code endSequence}, and deletes all closed segments. */
  private static ReplicaState createTruncated(MetadataEntry entry, long endSequence) {
    return createCommitted(
        entry
            .startEpoch(9, 99, endSequence, 9, 0, entry.opening())
            .truncateBelow(endSequence)
            .releaseBelow(endSequence)
            .removeSegments(Segment::isClosed),
        9);
  }

  @Test
  void acceptsEntriesOfOneHistory() {
    ReplicaState latest = createCommitted(SECOND.rollSegment(7, 3).startEpoch(3, 33, 9, 0), 4);

    assertThat(areContradictory(createCommitted(FIRST, 1), latest)).isFalse();
    assertThat(areContradictory(createCommitted(SECOND, 2), latest)).isFalse();
  }

  private static boolean areContradictory(ReplicaState first, ReplicaState second) {
    boolean result = ConflictRules.areContradictory(ID, first, second);
    assertThat(ConflictRules.areContradictory(ID, second, first)).isEqualTo(result);
    return result;
  }

  private static ReplicaState createCommitted(MetadataEntry entry, long entryCount) {
    return createCommitted(entry, new Position(entry.epoch(), entryCount));
  }

  private static ReplicaState createCommitted(MetadataEntry entry, Position position) {
    RecordBatch batch =
        RecordBatch.create(ID, position.end() - 1, List.of(MetadataEntryCodec.encode(entry)));
    return new ReplicaState(
        position.epoch(),
        ReplicaState.NO_OWNER,
        position,
        position,
        0,
        false,
        ByteBufUtil.getBytes(batch.data()));
  }
}
