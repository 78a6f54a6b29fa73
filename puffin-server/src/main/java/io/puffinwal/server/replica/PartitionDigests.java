package io.puffinwal.server.replica;

import static java.util.Objects.requireNonNull;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R19: digests of the committed state of one partition's replicas, in buckets of a few replicas.
 * See journal/digests.md. Not thread-safe.
 *
 * <p>A bucket's digest is the sum of its replicas' digests, so adjacent buckets add up to the
 * bucket of a node that uses fewer. A replica's digest is linear in its commit end, so an append
 * updates it with one multiplication. Each bucket has two adjacent words:
 *
 * <pre>
 * digest:64
 * uncommittedCount:48  uncommittedScanCount:8  0:1  unverifiedZoneMask:7
 * </pre>
 *
 * <p>The bucket count doubles incrementally: each of the last additions before a doubling splits
 * one bucket. Until the doubling, a split bucket keeps its words, and its halves hold its replicas.
 */
public final class PartitionDigests {
  public static final int MAX_BUCKET_BITS = 20;

  private static final int MAX_MEAN_BUCKET_SIZE = 8;
  private static final int ALL_ZONES = 0x7f;
  private static final int UNSCANNED_FLAG = 0x80;
  private static final int SCAN_COUNT_SHIFT = 8;
  private static final long SCAN_COUNT_MASK = 0xffL << SCAN_COUNT_SHIFT;
  private static final int UNCOMMITTED_SHIFT = 16;

  private long[] words = new long[2];
  private @Nullable Replica[] firstReplicas = new Replica[1];
  private long[] halfWords = new long[0];
  private @Nullable Replica[] halfFirstReplicas = new Replica[0];
  private int splitBucketCount;
  private int bucketBits;
  private int replicaCount;
  private List<QuorumLogId> newDeletionIds = new ArrayList<>(0);

  /** The zones that may have an unverified bucket, and {@link #UNSCANNED_FLAG}. */
  private int changeFlags;

  /**
   * Records that a segment's position and commit position advanced by the given record counts. Both
   * must have been and remain in the segment's creating epoch, or zero.
   */
  public void recordProgress(long stableHash, long appendedCount, long committedCount) {
    addToBucket(stableHash, (stableHash | 1) * committedCount, appendedCount - committedCount);
  }

  public int getBucketBits() {
    return bucketBits;
  }

  public int getBucketCount() {
    return 1 << bucketBits;
  }

  /** Returns the digest of {@code bucket} among {@code 2^bits}, at most this object's number. */
  public long getDigest(int bits, int bucket) {
    int shift = bucketBits - bits;
    long digest = 0;
    for (int index = bucket << shift; index < (bucket + 1) << shift; index++) {
      digest += words[2 * index];
    }
    return digest;
  }

  /** Passes the replicas of {@code bucket} to {@code visitor}, which must not add or remove any. */
  public void visitReplicas(int bucket, Consumer<Replica> visitor) {
    if (bucket < splitBucketCount) {
      visitChain(halfFirstReplicas[2 * bucket], visitor);
      visitChain(halfFirstReplicas[2 * bucket + 1], visitor);
    } else {
      visitChain(firstReplicas[bucket], visitor);
    }
  }

  /** Requests that {@code bucket} among {@code 2^bits} be compared with the voters of the zones. */
  public void markUnverified(int bits, int bucket, int zoneMask) {
    int shift = bucketBits - bits;
    for (int index = bucket << shift; index < (bucket + 1) << shift; index++) {
      words[2 * index + 1] |= zoneMask & ALL_ZONES;
    }
    changeFlags |= zoneMask & ALL_ZONES;
  }

  /** Returns true if any bucket has become unverified for the zone since the previous call. */
  public boolean takePartitionChange(int zoneIndex) {
    return takeChangeFlag(1 << zoneIndex);
  }

  /** Returns true if {@code bucket} has become unverified for the zone since the previous call. */
  public boolean takeBucketChange(int bucket, int zoneIndex) {
    long word = words[2 * bucket + 1];
    words[2 * bucket + 1] = word & ~(1L << zoneIndex);
    return (word & (1L << zoneIndex)) != 0;
  }

  /** Returns true if the caller must pass all buckets to {@link #scanUncommitted}. */
  public boolean takeScanRequest() {
    return takeChangeFlag(UNSCANNED_FLAG);
  }

  /** Returns true for every {@code scanCount} consecutive calls that find an uncommitted tail. */
  public boolean scanUncommitted(int bucket, int scanCount) {
    long word = words[2 * bucket + 1];
    long count = 0;
    if (word >>> UNCOMMITTED_SHIFT != 0) {
      count = ((word & SCAN_COUNT_MASK) >>> SCAN_COUNT_SHIFT) + 1;
      changeFlags |= UNSCANNED_FLAG;
    }
    words[2 * bucket + 1] =
        (word & ~SCAN_COUNT_MASK) | (count == scanCount ? 0 : count << SCAN_COUNT_SHIFT);
    return count == scanCount;
  }

  /**
   * Returns the logs whose deletion has committed here since the previous call. No digest shows it
   * to a voter that has missed the whole log.
   */
  public List<QuorumLogId> takeNewDeletionIds() {
    if (newDeletionIds.isEmpty()) {
      return List.of();
    }
    List<QuorumLogId> ids = newDeletionIds;
    newDeletionIds = new ArrayList<>(0);
    return ids;
  }

  /** Uses at least {@code 2^bits} buckets. If that adds buckets, all of them are unverified. */
  public void ensureBucketBits(int bits) {
    while (bits > bucketBits) {
      splitBuckets(getBucketCount());
      replaceBuckets(halfWords, halfFirstReplicas);
    }
  }

  void addReplica(Replica replica) {
    linkReplica(replica);
    recordTransition(replica.getId(), ReplicaState.EMPTY, replica.getState());
    int remainingCount = (MAX_MEAN_BUCKET_SIZE << bucketBits) - replicaCount++;
    if (bucketBits < MAX_BUCKET_BITS) {
      splitBuckets(getBucketCount() - remainingCount);
      ensureBucketBits(remainingCount == 0 ? bucketBits + 1 : 0);
    }
  }

  void removeReplica(Replica replica) {
    recordTransition(replica.getId(), replica.getState(), ReplicaState.EMPTY);
    long stableHash = replica.getId().getStableHash();
    Replica previous = requireNonNull(replaceFirstReplica(stableHash, replica.nextInBucket));
    if (previous != replica) {
      replaceFirstReplica(stableHash, previous);
      while (previous.nextInBucket != replica) {
        previous = requireNonNull(previous.nextInBucket);
      }
      previous.nextInBucket = replica.nextInBucket;
    }
    replica.nextInBucket = null;
    if (--replicaCount == 0) {
      replaceBuckets(new long[2], new Replica[1]);
    }
  }

  void recordTransition(QuorumLogId id, ReplicaState previous, ReplicaState state) {
    if (DeletedLogEvictor.isEvictable(id, state)
        && previous.promisedEpoch() > 0
        && !DeletedLogEvictor.isEvictable(id, previous)) {
      newDeletionIds.add(id);
    }
    addToBucket(
        id.getStableHash(),
        computeDigest(id, state) - computeDigest(id, previous),
        countUncommitted(id, state) - countUncommitted(id, previous));
  }

  private void addToBucket(long stableHash, long digestChange, long uncommittedChange) {
    int bucket = getBucket(stableHash);
    addToWords(words, bucket, digestChange, uncommittedChange);
    if (bucket < splitBucketCount) {
      addToWords(halfWords, getHalfBucket(stableHash), digestChange, uncommittedChange);
    }
    changeFlags = ALL_ZONES | UNSCANNED_FLAG;
  }

  private static void addToWords(
      long[] words, int bucket, long digestChange, long uncommittedChange) {
    int offset = 2 * bucket;
    words[offset] += digestChange;
    words[offset + 1] = (words[offset + 1] + (uncommittedChange << UNCOMMITTED_SHIFT)) | ALL_ZONES;
  }

  private int getBucket(long stableHash) {
    return getHalfBucket(stableHash) >>> 1;
  }

  /** The low bits of the hash are the same for all metadata logs of a partition. */
  private int getHalfBucket(long stableHash) {
    return (int) (stableHash >>> (Long.SIZE - 1 - bucketBits));
  }

  private boolean takeChangeFlag(int flag) {
    boolean isSet = (changeFlags & flag) != 0;
    changeFlags &= ~flag;
    return isSet;
  }

  private void linkReplica(Replica replica) {
    replica.nextInBucket = replaceFirstReplica(replica.getId().getStableHash(), replica);
  }

  /** Returns the previous head of the chain of {@code stableHash}. */
  private @Nullable Replica replaceFirstReplica(long stableHash, @Nullable Replica replica) {
    boolean isSplit = getBucket(stableHash) < splitBucketCount;
    @Nullable Replica[] heads = isSplit ? halfFirstReplicas : firstReplicas;
    int index = isSplit ? getHalfBucket(stableHash) : getBucket(stableHash);
    Replica previous = heads[index];
    heads[index] = replica;
    return previous;
  }

  /** {@code visitor} may link its argument into another chain. */
  private static void visitChain(@Nullable Replica first, Consumer<Replica> visitor) {
    for (Replica replica = first; replica != null; ) {
      Replica next = replica.nextInBucket;
      visitor.accept(replica);
      replica = next;
    }
  }

  private void splitBuckets(int endBucket) {
    while (splitBucketCount < endBucket) {
      int bucket = splitBucketCount++;
      if (bucket == 0) {
        halfWords = new long[2 * words.length];
        halfFirstReplicas = new Replica[2 * firstReplicas.length];
      }
      visitChain(firstReplicas[bucket], this::moveToHalfBucket);
      firstReplicas[bucket] = null;
    }
  }

  private void moveToHalfBucket(Replica replica) {
    linkReplica(replica);
    QuorumLogId id = replica.getId();
    ReplicaState state = replica.getState();
    addToWords(
        halfWords,
        getHalfBucket(id.getStableHash()),
        computeDigest(id, state),
        countUncommitted(id, state));
  }

  private void replaceBuckets(long[] newWords, @Nullable Replica[] newFirstReplicas) {
    words = newWords;
    firstReplicas = newFirstReplicas;
    bucketBits = Integer.numberOfTrailingZeros(firstReplicas.length);
    halfWords = new long[0];
    halfFirstReplicas = new Replica[0];
    splitBucketCount = 0;
    markUnverified(0, 0, ALL_ZONES);
  }

  /**
   * Covers what {@link ReplicaRules#applyPeerState} copies. Tombstones and deleted logs count as
   * absent, because each voter drops them from memory at another time.
   */
  private static long computeDigest(QuorumLogId id, ReplicaState state) {
    Position commit = state.commit();
    if (commit.epoch() == 0 || DeletedLogEvictor.isEvictable(id, state)) {
      return 0;
    }
    long fields = Wire.mixBits(Math.max(0, commit.epoch() - id.epoch())) - Wire.mixBits(0);
    fields += state.trimIndex() + state.cursors().computeDigest();
    fields += Wire.mixBits(commit.truncationIndex()) - Wire.mixBits(Position.NO_TRUNCATION);
    if (state.entry().length >= Long.BYTES && commit.equals(state.position())) {
      // The record's length and checksum reveal two entries at one position (R22).
      fields += ByteBuffer.wrap(state.entry()).getLong(0);
    }
    long stableHash = id.getStableHash();
    return (stableHash | 1) * commit.end() + (fields == 0 ? 0 : Wire.mixBits(stableHash + fields));
  }

  /** An uncommitted epoch marker or truncation counts as one record. */
  private static long countUncommitted(QuorumLogId id, ReplicaState state) {
    boolean hasMarker = state.position().epoch() > Math.max(id.epoch(), state.commit().epoch());
    boolean hasTruncation = state.position().truncationIndex() > state.commit().truncationIndex();
    return state.position().end() - state.commit().end() + (hasMarker || hasTruncation ? 1 : 0);
  }
}
