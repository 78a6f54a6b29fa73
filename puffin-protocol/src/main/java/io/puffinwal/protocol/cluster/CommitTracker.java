package io.puffinwal.protocol.cluster;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * R5 and R17: derives the commit position of one quorum log from its replicas' acknowledged
 * positions. Not thread-safe.
 */
public final class CommitTracker {
  private record Acknowledgement(long memberId, long generation, Position position) {}

  /** By zone index. */
  private final Acknowledgement[] acknowledgements;

  /** In a metadata log, a recovery's entry (R25) need not include the earlier ones of its epoch. */
  private final boolean requiresEqualEnds;

  public CommitTracker(int zoneCount, QuorumLogId id) {
    requiresEqualEnds = id.isMetadataLog();
    acknowledgements = new Acknowledgement[zoneCount];
    Arrays.fill(acknowledgements, new Acknowledgement(0, 0, Position.ZERO));
  }

  /** Records a response. One from an earlier member of the zone, or a reordered one, is ignored. */
  public void recordAcknowledgement(
      int zoneIndex, long memberId, long generation, Position acknowledged) {
    Acknowledgement previous = acknowledgements[zoneIndex];
    if (memberId > previous.memberId) {
      acknowledgements[zoneIndex] = new Acknowledgement(memberId, generation, acknowledged);
    } else if (memberId == previous.memberId && acknowledged.isAfter(previous.position)) {
      acknowledgements[zoneIndex] =
          new Acknowledgement(memberId, generation, Position.max(previous.position, acknowledged));
    }
  }

  /** Returns the greatest position that a quorum acknowledges in that position's epoch. */
  public Position computeCommit(Membership membership) {
    List<Position> votes = new ArrayList<>(acknowledgements.length);
    for (int zoneIndex = 0; zoneIndex < acknowledgements.length; zoneIndex++) {
      Acknowledgement vote = acknowledgements[zoneIndex];
      if (membership.isVote(zoneIndex, vote.memberId, vote.generation)) {
        votes.add(vote.position);
      }
    }
    Position commit = Position.ZERO;
    long truncationIndex = Position.NO_TRUNCATION;
    for (Position candidate : votes) {
      int voteCount = 0;
      int truncationVoteCount = 0;
      for (Position vote : votes) {
        if (vote.epoch() == candidate.epoch()) {
          voteCount +=
              (requiresEqualEnds ? vote.end() == candidate.end() : vote.end() >= candidate.end())
                  ? 1
                  : 0;
          truncationVoteCount += vote.truncationIndex() >= candidate.truncationIndex() ? 1 : 0;
        }
      }
      if (truncationVoteCount >= membership.getQuorumSize()) {
        truncationIndex = Math.max(truncationIndex, candidate.truncationIndex());
      }
      if (voteCount >= membership.getQuorumSize()) {
        commit = Position.max(commit, candidate.withoutTruncation());
      }
    }
    return commit.truncateBelow(truncationIndex);
  }
}
