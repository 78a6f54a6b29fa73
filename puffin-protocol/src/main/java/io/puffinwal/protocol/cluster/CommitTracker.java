package io.puffinwal.protocol.cluster;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;

/**
 * R5 and R17: derives the commit position of one quorum log from its replicas' acknowledged
 * positions. Not thread-safe.
 */
public final class CommitTracker {
  private static final int MEMBER_ID = 0;
  private static final int GENERATION = 1;
  private static final int EPOCH = 2;
  private static final int END = 3;
  private static final int TRUNCATION_INDEX = 4;
  private static final int FIELD_COUNT = 5;

  /** One row of fields per zone, in one array because every acknowledgement reads all of them. */
  private final long[] fields;

  /** In a metadata log, a recovery's entry (R25) need not include the earlier ones of its epoch. */
  private final boolean requiresEqualEnds;

  public CommitTracker(int zoneCount, QuorumLogId id) {
    requiresEqualEnds = id.isMetadataLog();
    fields = new long[zoneCount * FIELD_COUNT];
    for (int row = 0; row < fields.length; row += FIELD_COUNT) {
      fields[row + TRUNCATION_INDEX] = Position.NO_TRUNCATION;
    }
  }

  /** Records a response. One from an earlier member of the zone, or a reordered one, is ignored. */
  public void recordAcknowledgement(
      int zoneIndex, long memberId, long generation, Position acknowledged) {
    int row = zoneIndex * FIELD_COUNT;
    if (memberId < fields[row + MEMBER_ID]
        || (memberId == fields[row + MEMBER_ID]
            && !acknowledged.isAfter(getAcknowledged(zoneIndex)))) {
      return;
    }
    Position position =
        memberId == fields[row + MEMBER_ID]
            ? Position.max(getAcknowledged(zoneIndex), acknowledged)
            : acknowledged;
    fields[row + MEMBER_ID] = memberId;
    fields[row + GENERATION] = generation;
    fields[row + EPOCH] = position.epoch();
    fields[row + END] = position.end();
    fields[row + TRUNCATION_INDEX] = position.truncationIndex();
  }

  /** Returns the greatest position that a quorum acknowledges in that position's epoch. */
  public Position computeCommit(Membership membership) {
    int zoneCount = getZoneCount();
    int voteMask = 0;
    for (int zoneIndex = 0; zoneIndex < zoneCount; zoneIndex++) {
      voteMask |= isVote(membership, zoneIndex) ? 1 << zoneIndex : 0;
    }
    long commitEpoch = 0;
    long commitEnd = 0;
    long truncationIndex = Position.NO_TRUNCATION;
    for (int candidateZone = 0; candidateZone < zoneCount; candidateZone++) {
      Position candidate = getAcknowledged(candidateZone);
      int voteCount = 0;
      int truncationVoteCount = 0;
      for (int zoneIndex = 0; zoneIndex < zoneCount; zoneIndex++) {
        int row = zoneIndex * FIELD_COUNT;
        if ((voteMask & (1 << zoneIndex)) != 0 && fields[row + EPOCH] == candidate.epoch()) {
          long end = fields[row + END];
          voteCount +=
              end == candidate.end() || (!requiresEqualEnds && end > candidate.end()) ? 1 : 0;
          truncationVoteCount +=
              fields[row + TRUNCATION_INDEX] >= candidate.truncationIndex() ? 1 : 0;
        }
      }
      if (truncationVoteCount >= membership.getQuorumSize()) {
        truncationIndex = Math.max(truncationIndex, candidate.truncationIndex());
      }
      if (voteCount >= membership.getQuorumSize()
          && candidate.withoutTruncation().isAfter(new Position(commitEpoch, commitEnd))) {
        commitEpoch = candidate.epoch();
        commitEnd = candidate.end();
      }
    }
    return new Position(commitEpoch, commitEnd, truncationIndex);
  }

  private int getZoneCount() {
    return fields.length / FIELD_COUNT;
  }

  private boolean isVote(Membership membership, int zoneIndex) {
    int row = zoneIndex * FIELD_COUNT;
    return membership.isVote(zoneIndex, fields[row + MEMBER_ID], fields[row + GENERATION]);
  }

  private Position getAcknowledged(int zoneIndex) {
    int row = zoneIndex * FIELD_COUNT;
    return new Position(fields[row + EPOCH], fields[row + END], fields[row + TRUNCATION_INDEX]);
  }
}
