package io.puffinwal.server.repair;

import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.CompareDigests;
import io.puffinwal.protocol.message.CompareDigestsResponse;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.ReplicaSummary;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.SynchronizeResponse;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.PartitionDigests;
import io.puffinwal.server.replica.Replica;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * What this node knows about the differences between its replicas of one partition and those of one
 * other voter. Time is counted in the rounds of {@link AntiEntropy}. Not thread-safe.
 *
 * <p>Appends in flight make busy buckets differ too. So states are sent only if their bucket keeps
 * differing, and as they were some rounds earlier, which changes nothing on a voter that receives
 * the appends. If the voter then lacks no record, the bucket's next states wait twice as long.
 *
 * <p>A voter that lacks records after a delivery is behind until those buckets are equal, or
 * delivered without a missing record. Every crash of a writer can cause that once, so only a
 * repetition suggests that a writer does not reach the voter, and requires a period without one.
 */
final class VoterComparison {
  private static final int MAX_CAPTURE_DELAY_ROUNDS = 16;
  private static final int SEND_DELAY_ROUNDS = 2;

  /** A bucket that keeps changing must differ this many more times before it is captured. */
  private static final int BUSY_DELAY_ROUNDS = 2;

  /** After a voter was silent or behind, what it missed is committed within this many rounds. */
  private static final int SUSPECT_ROUNDS = 12;

  /** A voter copies the records that one delivery has revealed within this many rounds. */
  private static final int COPY_ROUNDS = 2;

  /** A bucket that has differed in every comparison since it was last equal, or a deleted log. */
  static final class Mismatch {
    private final List<Replica> replicas = new ArrayList<>(0);
    private final List<ReplicaState> states = new ArrayList<>(0);
    private long deliveredRound;
    private long captureRound;
    private long digest;
    private int captureDelayRounds = 1;
    private boolean isCaptured;
    private boolean isQueued;
    private boolean isDeletion;
    private boolean hadMissingRecords;

    /** An old state of a segment that has been deleted since must not recreate it on the voter. */
    List<ReplicaSummary> listSummaries() {
      List<ReplicaSummary> summaries = new ArrayList<>();
      for (int index = 0; index < replicas.size(); index++) {
        Replica replica = replicas.get(index);
        if (replica.getId().isMetadataLog()) {
          summaries.add(new ReplicaSummary(replica.getId(), states.get(index)));
        } else if (!replica.isRemoved()) {
          boolean isDeleted = replica.getState().isDeleted();
          summaries.add(
              new ReplicaSummary(
                  replica.getId(), isDeleted ? ReplicaState.TOMBSTONE : states.get(index)));
        }
      }
      return summaries;
    }

    private void discardStates() {
      replicas.clear();
      states.clear();
      isCaptured = false;
    }
  }

  private final Partition partition;
  private final PartitionDigests digests;
  private final Member member;
  private final long ownMemberId;
  private final int zoneIndex;
  private final Map<Integer, Mismatch> mismatches = new LinkedHashMap<>();
  private final ArrayDeque<Mismatch> queuedMismatches = new ArrayDeque<>(0);
  private final List<Mismatch> unsentDeletions = new ArrayList<>(0);

  /** The number of bits that {@link #mismatches} and {@link #nextBucket} refer to. */
  private int bucketBits;

  private int nextBucket;
  private boolean isPassValid;

  /** Every change before this round has been compared. */
  private long comparedRound;

  /** The voter has every change before this round. */
  private long deliveredRound;

  /** Until this round the voter is new or has been silent, so a difference is probably real. */
  private long outageEndRound;

  private long requiredRound;

  /** The voter has refused replicas, and lacks none once it has the changes before this round. */
  private long refusalEndRound;

  private long missingRecordCount;

  /** True if a bucket of {@link #mismatches} had missing records at its last delivery. */
  private boolean hasIncompleteBucket;

  /** The last round in which a delivery revealed further missing records. */
  private long incompleteRound = -SUSPECT_ROUNDS - 1;

  VoterComparison(Partition partition, int zoneIndex, long round) {
    this.partition = partition;
    this.zoneIndex = zoneIndex;
    digests = partition.getDigests();
    member = partition.getMembership().members().get(zoneIndex);
    ownMemberId = partition.getMemberId();
    requiredRound = round + 1;
    outageEndRound = round + SUSPECT_ROUNDS;
    digests.markUnverified(0, 0, 1 << zoneIndex);
  }

  Partition getPartition() {
    return partition;
  }

  Member getMember() {
    return member;
  }

  /** Returns false, permanently, once this node or the voter has left the partition. */
  boolean isCurrent() {
    return partition.isVoter()
        && partition.getMemberId() == ownMemberId
        && partition.getMembership().members().get(zoneIndex).equals(member);
  }

  /** Returns true if the voter last reported that it holds every record. */
  boolean isVoterComplete() {
    return missingRecordCount == 0;
  }

  /** Returns true if the voter is synchronized, and has every replica that it once refused. */
  boolean hasAllReplicas() {
    return !hasIncompleteBucket && hasChangesBefore(Math.max(refusalEndRound, requiredRound));
  }

  /**
   * Returns true if the voter has the states from before {@code round}. It may lack records, and
   * replicas that exceed its heap. Waiting for those would keep this node's tombstones.
   */
  boolean hasChangesBefore(long round) {
    return deliveredRound >= round;
  }

  void markSuspect(long round) {
    outageEndRound = round + SUSPECT_ROUNDS;
    markBehind(round);
  }

  private void markBehind(long round) {
    requiredRound = round + SUSPECT_ROUNDS;
    unsentDeletions.removeIf(deletion -> deletion.replicas.getFirst().isRemoved());
  }

  /** Sends the state of a deleted log, and repeats that after failures until it is evicted. */
  void queueDeletion(Replica replica) {
    Mismatch deletion = new Mismatch();
    deletion.isDeletion = true;
    deletion.replicas.add(replica);
    deletion.states.add(replica.getState());
    unsentDeletions.add(deletion);
  }

  void startPass() {
    queuedMismatches.addAll(unsentDeletions);
    unsentDeletions.clear();
    if (bucketBits != digests.getBucketBits()) {
      bucketBits = digests.getBucketBits();
      mismatches.clear();
      comparedRound = deliveredRound;
    }
    isPassValid = true;
    nextBucket = digests.takePartitionChange(zoneIndex) ? 0 : 1 << bucketBits;
  }

  boolean hasNextSection() {
    isPassValid &= bucketBits == digests.getBucketBits();
    return isPassValid && nextBucket < 1 << bucketBits;
  }

  /** Returns the unverified ones of the next {@code maxBucketCount} buckets. */
  CompareDigests.Section takeSection(int maxBucketCount, ByteBuffer scratch) {
    scratch.clear();
    int endBucket = Math.min(1 << bucketBits, nextBucket + maxBucketCount);
    for (; nextBucket < endBucket; nextBucket++) {
      if (digests.takeBucketChange(nextBucket, zoneIndex)) {
        scratch.putInt(nextBucket).putLong(digests.getDigest(bucketBits, nextBucket));
      }
    }
    byte[] entries = new byte[scratch.position()];
    scratch.get(0, entries);
    return new CompareDigests.Section(partition.getIndex(), bucketBits, entries);
  }

  /** Handles the answer to {@code request}, or null if there was none. */
  void handleSection(
      CompareDigests.Section request, CompareDigestsResponse.@Nullable Section answer, long round) {
    if (answer == null
        || answer.result() != Result.OK
        || answer.memberId() != member.memberId()
        || bucketBits != digests.getBucketBits()) {
      isPassValid = false;
      requiredRound = Math.max(requiredRound, answer == null ? round + 1 : 0);
      digests.markUnverified(0, 0, 1 << zoneIndex);
      return;
    }
    missingRecordCount = answer.missingRecordCount();
    List<Integer> differingBuckets = answer.differingBuckets();
    ByteBuffer entries = ByteBuffer.wrap(request.digests());
    int differingIndex = 0;
    for (int offset = 0; offset < entries.limit(); offset += CompareDigests.Section.ENTRY_BYTES) {
      int bucket = entries.getInt(offset);
      if (differingIndex < differingBuckets.size()
          && differingBuckets.get(differingIndex) == bucket) {
        differingIndex++;
        handleMismatch(bucket, entries.getLong(offset + Integer.BYTES), round);
      } else if (!mismatches.isEmpty()) {
        Mismatch resolved = mismatches.remove(bucket);
        if (resolved != null) {
          resolved.discardStates();
        }
      }
    }
  }

  /** Ends the pass that started in {@code round}. */
  void finishPass(long round) {
    if (isPassValid) {
      comparedRound = round;
      deliveredRound = round;
      hasIncompleteBucket = false;
      for (Mismatch mismatch : mismatches.values()) {
        deliveredRound = Math.min(deliveredRound, mismatch.deliveredRound);
        hasIncompleteBucket |= mismatch.hadMissingRecords;
      }
    }
  }

  /** Returns the buckets whose states are due. The caller removes those that it sends. */
  Queue<Mismatch> getQueuedMismatches() {
    return queuedMismatches;
  }

  /**
   * Handles the last response to the states of {@code sent}. {@code hasRefusal} is true if the
   * voter lacked the heap for one of them.
   */
  void handleDelivery(List<Mismatch> sent, Message message, boolean hasRefusal, long round) {
    sent.forEach(mismatch -> mismatch.isQueued = false);
    if (!(message instanceof SynchronizeResponse response)
        || !response.isApplied()
        || response.memberId() != member.memberId()) {
      requeueDeletions(sent);
      markSuspect(round);
      return;
    }
    if (hasRefusal) {
      refusalEndRound = round + SUSPECT_ROUNDS;
      requeueDeletions(sent);
    }
    missingRecordCount = response.missingRecordCount();
    hasIncompleteBucket |= missingRecordCount > 0;
    if (missingRecordCount > 0 && round > incompleteRound + COPY_ROUNDS) {
      if (round <= incompleteRound + SUSPECT_ROUNDS) {
        markBehind(round);
      }
      incompleteRound = round;
    }
    for (Mismatch mismatch : sent) {
      if (mismatch.isDeletion) {
        continue;
      }
      mismatch.discardStates();
      mismatch.hadMissingRecords = missingRecordCount > 0;
      mismatch.deliveredRound = mismatch.captureRound;
      mismatch.captureDelayRounds =
          missingRecordCount > 0
              ? 1
              : Math.min(MAX_CAPTURE_DELAY_ROUNDS, 2 * mismatch.captureDelayRounds);
      mismatch.captureRound = round + mismatch.captureDelayRounds;
    }
  }

  private void requeueDeletions(List<Mismatch> sent) {
    sent.stream()
        .filter(mismatch -> mismatch.isDeletion && !mismatch.replicas.getFirst().isRemoved())
        .forEach(unsentDeletions::add);
  }

  /**
   * Under overload every bucket differs, and capturing them all would prolong it. So busy buckets
   * take turns, a bounded number per round, until the voter reports that it really lacks records.
   */
  private boolean isBusyCaptureDue(int bucket, Mismatch mismatch, long round) {
    int periodRounds =
        missingRecordCount > 0
            ? 1
            : 1 + mismatches.size() / PeerSynchronizer.MAX_PAGE_REPLICA_COUNT;
    long earliestRound = mismatch.captureRound + BUSY_DELAY_ROUNDS;
    // A long pass skips rounds, so the bucket stays due after its round.
    return round >= earliestRound + Math.floorMod(-(earliestRound + bucket), periodRounds);
  }

  private void handleMismatch(int bucket, long digest, long round) {
    digests.markUnverified(bucketBits, bucket, 1 << zoneIndex);
    Mismatch mismatch = mismatches.get(bucket);
    if (mismatch == null) {
      mismatch = new Mismatch();
      mismatch.deliveredRound = comparedRound;
      mismatch.captureRound = round + mismatch.captureDelayRounds;
      mismatches.put(bucket, mismatch);
    } else if (!mismatch.isCaptured) {
      boolean isBusy = digest != mismatch.digest && round >= outageEndRound;
      if (isBusy ? isBusyCaptureDue(bucket, mismatch, round) : round >= mismatch.captureRound) {
        mismatch.isCaptured = true;
        mismatch.captureRound = round;
        digests.visitReplicas(bucket, mismatch.replicas::add);
        for (Replica replica : mismatch.replicas) {
          mismatch.states.add(replica.getState());
        }
      }
    } else if (!mismatch.isQueued && round >= mismatch.captureRound + SEND_DELAY_ROUNDS) {
      mismatch.isQueued = true;
      queuedMismatches.add(mismatch);
    }
    mismatch.digest = digest;
  }
}
