package io.puffinwal.server.replica;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.Opening;
import io.puffinwal.protocol.metadatalog.Segment;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/** R22: recognizes two replica states that no single history produces. Pure functions. */
public final class ConflictRules {
  private ConflictRules() {}

  /** Symmetric, and independent of how old either state is. */
  public static boolean areContradictory(QuorumLogId id, ReplicaState left, ReplicaState right) {
    return areContradictory(id, left, right, _ -> false);
  }

  /**
   * The same with further evidence, because a crash loses commit positions.
   *
   * @param hasRecords true for a segment that is known to have received records, which proves that
   *     an entry with it is committed (R10)
   */
  static boolean areContradictory(
      QuorumLogId id, ReplicaState left, ReplicaState right, Predicate<Segment> hasRecords) {
    return id.isMetadataLog()
        ? areEntriesContradictory(left, right, hasRecords)
        : arePositionsContradictory(left, right);
  }

  private static boolean arePositionsContradictory(ReplicaState left, ReplicaState right) {
    return omitsCommit(left, right.commit()) || omitsCommit(right, left.commit());
  }

  /**
   * R9: an open that needs no marker leaves only a seal, so that {@code other} contradicts no
   * position. Returns true if it has committed records beyond such a {@code state}, which may also
   * merely lag.
   */
  static boolean exceedsSealedEnd(QuorumLogId id, ReplicaState state, ReplicaState other) {
    return !id.isMetadataLog()
        && state.promisedEpoch() > id.epoch()
        && state.commit().end() == state.position().end()
        && other.commit().epoch() == id.epoch()
        && other.commit().end() > state.position().end();
  }

  /** Every position after a committed one includes the committed records. */
  private static boolean omitsCommit(ReplicaState state, Position commit) {
    return omitsCommit(state.position(), commit) || omitsCommit(state.commit(), commit);
  }

  static boolean omitsCommit(Position position, Position commit) {
    return position.epoch() > commit.epoch() && position.end() < commit.end();
  }

  private static boolean areEntriesContradictory(
      ReplicaState left, ReplicaState right, Predicate<Segment> hasRecords) {
    if (left.entry().length == 0
        || right.entry().length == 0
        || Arrays.equals(left.entry(), right.entry())) {
      return false;
    }
    boolean hasPositionConflict =
        left.position().equals(right.position()) || arePositionsContradictory(left, right);
    if (!hasPositionConflict && MetadataEntryCodec.haveEqualSegments(left.entry(), right.entry())) {
      return false;
    }
    boolean isLeftEarlier = right.position().isAfter(left.position());
    ReplicaState earlier = isLeftEarlier ? left : right;
    ReplicaState later = isLeftEarlier ? right : left;
    MetadataEntry laterEntry = MetadataEntries.decodeEntry(later);
    MetadataEntry earlierEntry = MetadataEntries.decodeEntry(earlier);
    if (earlierEntry == null || laterEntry == null) {
      return false;
    }
    List<Segment> laterSegments = laterEntry.segments();
    List<Segment> earlierSegments = earlierEntry.segments();
    boolean isListCommitted =
        earlier.commit().equals(earlier.position())
            || earlierSegments.stream()
                .filter(segment -> !segment.isClosed() && hasRecords.test(segment))
                .anyMatch(segment -> !mayPrecedeCommit(later.position(), laterSegments, segment));
    // Each epoch adds its first entry after all committed ones.
    long committedCount = Math.max(earlier.commit().end(), isListCommitted ? 1 : 0);
    if (hasPositionConflict
        || later.position().end() <= committedCount
        || areRangesContradictory(earlierEntry, laterEntry)) {
      return true;
    }
    int laterIndex = 0;
    // Both lists ascend by epoch and ordinal.
    for (Segment segment : earlierSegments) {
      while (laterIndex < laterSegments.size()
          && precedesSegment(laterSegments.get(laterIndex), segment)) {
        laterIndex++;
      }
      if (laterIndex < laterSegments.size()
          && areSegmentsContradictory(segment, laterSegments.get(laterIndex), isListCommitted)) {
        return true;
      }
    }
    return false;
  }

  /**
   * R13: an epoch's range is final, even in an entry that never commits, and outlasts the epoch's
   * segments. Ranges in an archive that is not loaded are not compared.
   */
  private static boolean areRangesContradictory(MetadataEntry left, MetadataEntry right) {
    return hasExcludedRange(left, right) || hasExcludedRange(right, left);
  }

  /** Returns true if {@code other} excludes one of the ranges of {@code entry}. */
  private static boolean hasExcludedRange(MetadataEntry entry, MetadataEntry other) {
    long firstEpoch = computeFirstListedEpoch(other.history());
    Iterator<EpochHistory.Range> otherRanges =
        other.history().ranges().stream().filter(range -> range.epoch() >= firstEpoch).iterator();
    for (EpochHistory.Range range : entry.history().ranges()) {
      if (range.epoch() == other.epoch()) {
        return range.startSequence() != other.epochStartSequence()
            || haveDifferentOpeners(range.opening(), other.opening());
      }
      if (range.epoch() >= firstEpoch && range.epoch() < other.epoch()) {
        EpochHistory.Range match = null;
        while (otherRanges.hasNext() && (match == null || match.epoch() < range.epoch())) {
          match = otherRanges.next();
        }
        if (match == null
            || match.epoch() != range.epoch()
            || match.startSequence() != range.startSequence()
            || match.endSequence() != range.endSequence()
            || haveDifferentOpeners(range.opening(), match.opening())) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean haveDifferentOpeners(Opening left, Opening right) {
    return left.isKnown() && right.isKnown() && !left.equals(right);
  }

  /**
   * Returns the first epoch whose range is neither forgotten nor archived. The range of epoch 0
   * holds no records: it precedes an imported log's first sequence, which is not final.
   */
  private static long computeFirstListedEpoch(EpochHistory history) {
    long archivedEpoch =
        history.archives().isEmpty() ? 0 : history.archives().getLast().lastEpoch();
    return Math.max(history.oldestResolvableEpoch(), archivedEpoch + 1);
  }

  /**
   * R25: nodes may recover an older entry within the epoch of {@code segment}. Its opener then
   * repeats its own entry at a still later position, and only that one commits.
   */
  private static boolean mayPrecedeCommit(
      Position position, List<Segment> listedSegments, Segment segment) {
    return position.epoch() == segment.epoch()
        && listedSegments.stream().allMatch(listed -> listed.epoch() < segment.epoch());
  }

  private static boolean precedesSegment(Segment left, Segment right) {
    return left.epoch() != right.epoch()
        ? left.epoch() < right.epoch()
        : left.ownerId() == right.ownerId() && left.ordinal() < right.ordinal();
  }

  /** An epoch has one owner, and later entries copy the closed segments of a committed one. */
  private static boolean areSegmentsContradictory(
      Segment earlier, Segment later, boolean isEarlierCommitted) {
    return earlier.epoch() == later.epoch()
        && (earlier.ownerId() != later.ownerId()
            || (isEarlierCommitted
                && earlier.isClosed()
                && earlier.ordinal() == later.ordinal()
                && !earlier.equals(later)));
  }
}
