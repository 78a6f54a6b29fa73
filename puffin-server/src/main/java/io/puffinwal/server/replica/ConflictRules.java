package io.puffinwal.server.replica;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.Segment;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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
    List<Segment> laterSegments = decodeSegments(later);
    List<Segment> earlierSegments = decodeSegments(earlier);
    if (earlierSegments == null || laterSegments == null) {
      return false;
    }
    boolean isListCommitted =
        earlier.commit().equals(earlier.position())
            || earlierSegments.stream()
                .filter(segment -> !segment.isClosed() && hasRecords.test(segment))
                .anyMatch(segment -> !mayPrecedeCommit(later.position(), laterSegments, segment));
    // Each epoch adds its first entry after all committed ones.
    long committedCount = Math.max(earlier.commit().end(), isListCommitted ? 1 : 0);
    if (hasPositionConflict || later.position().end() <= committedCount) {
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

  private static @Nullable List<Segment> decodeSegments(ReplicaState state) {
    try {
      return MetadataEntryCodec.decodeSegments(Unpooled.wrappedBuffer(state.copyEntryPayload()));
    } catch (MalformedDataException e) {
      // A client of a later format, or a faulty one, wrote it. Clients report that when they read
      // it.
      return null;
    }
  }
}
