package io.puffinwal.simulation.oracle;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecoveryEpochs;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks the commit positions of one metadata log or segment against its replicas' disks (R5). */
final class QuorumLogHistory {
  final QuorumLogId id;
  private final Oracle oracle;

  /** For each epoch and zone, the greatest end that was durable under that promise, plus 1. */
  private final Map<Long, long[]> acknowledgedLimitsByEpoch = new HashMap<>();

  /** R25: a metadata log's position is committed only by acknowledgements of that very one. */
  private final Map<Position, Integer> acknowledgingZonesByPosition = new HashMap<>();

  private final NavigableMap<Long, Long> committedEndByEpoch = new TreeMap<>();
  private final Map<Long, AppendHistory> appendByIndex = new HashMap<>();
  private final Map<Position, byte[]> entryByPosition = new HashMap<>();
  private final Map<Long, Object> writerByEpoch = new HashMap<>();
  private final Map<Long, Long> firstOwnerByEpoch = new HashMap<>();
  private final Map<String, Position> maxPositionByNodeId = new HashMap<>();
  private Position commit = Position.ZERO;
  private byte @Nullable [] archivePayload;

  /** For each epoch and zone, the greatest truncation index that was durable under that promise. */
  private final Map<Long, Map<Integer, Long>> acknowledgedTruncationsByEpoch = new HashMap<>();

  /** A segment's first sequence, as the latest entry that was sent lists it. */
  long startSequence;

  boolean isDeleted;
  boolean hasExpiredTombstone;

  /** The tombstone generation in which the first tombstone was written. */
  long deletionTombstoneGeneration;

  /** The greatest generation that any process could know when the first tombstone was written. */
  long maxLeaseGeneration = Long.MAX_VALUE;

  /** The least generation to which the metadata store was restored after the deletion. */
  long restoredGeneration = Long.MAX_VALUE;

  private long maxSentLeaseGeneration;

  /** The least generation in which a tombstone was forgotten. */
  private long expiryGeneration = Long.MAX_VALUE;

  /**
   * For a metadata log, the greatest seal whose opener has proceeded as if a quorum had granted it.
   */
  @Nullable Seal winningSeal;

  QuorumLogHistory(Oracle oracle, QuorumLogId id) {
    this.oracle = oracle;
    this.id = id;
  }

  /** Returns the greatest position that any process has treated as committed. */
  Position getCommit() {
    return commit;
  }

  AppendHistory getAppend(long index) {
    return Objects.requireNonNull(appendByIndex.get(index));
  }

  boolean hasAppend(long index) {
    return appendByIndex.containsKey(index);
  }

  void addDurableState(String nodeId, int zoneIndex, ReplicaState state) {
    maxPositionByNodeId.merge(nodeId, state.position(), Position::max);
    checkBoundary(state.position().end(), "position", nodeId);
    checkBoundary(state.commit().end(), "commit position", nodeId);
    checkBoundary(state.trimIndex(), "trim index", nodeId);
    if (!state.isDeleted() && state.promisedEpoch() == state.position().epoch()) {
      if (id.isMetadataLog() && state.position().end() >= state.trimIndex()) {
        addAcknowledgedEntry(zoneIndex, state.position());
      }
      addAcknowledgedTruncation(zoneIndex, state.position());
      long[] limits =
          acknowledgedLimitsByEpoch.computeIfAbsent(
              state.promisedEpoch(), epoch -> new long[oracle.zoneCount]);
      limits[zoneIndex] = Math.max(limits[zoneIndex], state.position().end() + 1);
    }
  }

  /** R30. */
  private void checkBoundary(long endIndex, String description, Object source) {
    AppendHistory last = appendByIndex.get(endIndex - 1);
    oracle.require(
        last == null || last.endsBatch(),
        Invariant.BATCH,
        source,
        "has a",
        description,
        "inside a batch:",
        id,
        endIndex);
  }

  /** An owner may act on a committed entry before any message shows its commit position. */
  private void addAcknowledgedEntry(int zoneIndex, Position position) {
    int zones =
        acknowledgingZonesByPosition.merge(position, 1 << zoneIndex, (left, right) -> left | right);
    MetadataEntry entry =
        Integer.bitCount(zones) >= oracle.quorumSize ? findDecodedEntry(position) : null;
    if (entry != null) {
      getLog().acknowledgedStart = Math.max(getLog().acknowledgedStart, entry.truncationPoint());
    }
  }

  private @Nullable MetadataEntry findDecodedEntry(Position position) {
    byte[] entry = entryByPosition.get(position);
    return entry == null || entry.length == 0 || id.name().isRegister()
        ? null
        : MetadataEntryCodec.decode(
            Arrays.copyOfRange(entry, RecordBatch.RECORD_HEADER_BYTES, entry.length));
  }

  private void addAcknowledgedTruncation(int zoneIndex, Position position) {
    if (position.truncationIndex() != Position.NO_TRUNCATION) {
      Map<Integer, Long> indexByZone =
          acknowledgedTruncationsByEpoch.computeIfAbsent(position.epoch(), _ -> new HashMap<>());
      indexByZone.merge(zoneIndex, position.truncationIndex(), Math::max);
      indexByZone.values().stream()
          .sorted(Comparator.reverseOrder())
          .skip(oracle.quorumSize - 1)
          .findFirst()
          .ifPresent(
              index ->
                  getLog().acknowledgedStart =
                      Math.max(getLog().acknowledgedStart, startSequence + index));
    }
  }

  /** Checks a position that {@code source} treats as committed. */
  void checkCommit(Position position, Object source) {
    checkCommit(position, source, false);
  }

  /**
   * Checks a commit position inside a node. After a segment's tombstone has expired, nodes may
   * recreate the segment from a stale minority and commit a tail that recovery did not include. The
   * tombstone generations must hide that from every client, so such a position is not recorded and
   * fails {@link #checkCommit} if a client receives or sends it.
   */
  void checkStoredCommit(Position position, Object source) {
    checkCommit(position, source, hasExpiredTombstone);
  }

  private void checkCommit(Position position, Object source, boolean mayDiverge) {
    checkBoundary(position.end(), "commit position", source);
    checkCommittedEnd(position.withoutTruncation(), source, mayDiverge);
    if (position.truncationIndex() != Position.NO_TRUNCATION && !mayDiverge) {
      checkCommittedTruncation(position.truncationIndex(), source);
    }
    MetadataEntry decoded = findDecodedEntry(position);
    if (decoded != null) {
      getLog().addCommittedStart(decoded.truncationPoint());
      oracle.countPathIf(
          decoded.maxTimestampMillis() > decoded.opening().timeMillis()
              && decoded.getKnownEndSequence() == decoded.epochStartSequence(),
          RarePath.TIMESTAMP_RAISED_BY_EARLIER_EPOCH);
    }
  }

  /**
   * R14: a majority has acknowledged it in one epoch of any segment, or an entry has committed it.
   */
  private void checkCommittedTruncation(long index, Object source) {
    if (startSequence + index > getLog().getCommittedStart()) {
      oracle.require(
          startSequence + index <= getLog().acknowledgedStart,
          Invariant.QUORUM_COMMIT,
          source,
          "treats a truncation as committed that no majority acknowledged:",
          id,
          index);
      getLog().addCommittedStart(startSequence + index);
    }
  }

  private LogHistory getLog() {
    return oracle.getLog(id.name().toString());
  }

  private void checkCommittedEnd(Position position, Object source, boolean mayDiverge) {
    // The empty prefix of a new segment is committed by its metadata entry.
    if (position.end() == 0 && position.epoch() <= id.epoch()) {
      return;
    }
    oracle.require(
        !id.isMetadataLog()
            || Integer.bitCount(acknowledgingZonesByPosition.getOrDefault(position, 0))
                >= oracle.quorumSize,
        Invariant.QUORUM_COMMIT,
        source,
        "treats an entry as committed that no majority acknowledged:",
        id,
        position);
    Long knownEnd = committedEndByEpoch.get(position.epoch());
    if (knownEnd != null && position.end() <= knownEnd) {
      return;
    }
    int zoneCount = 0;
    for (long limit : acknowledgedLimitsByEpoch.getOrDefault(position.epoch(), new long[0])) {
      zoneCount += limit > position.end() ? 1 : 0;
    }
    oracle.require(
        zoneCount >= oracle.quorumSize,
        Invariant.QUORUM_COMMIT,
        source,
        "treats a position as committed that no majority acknowledged:",
        id,
        position);
    Map.Entry<Long, Long> earlier = committedEndByEpoch.lowerEntry(position.epoch());
    Map.Entry<Long, Long> later = committedEndByEpoch.higherEntry(position.epoch());
    boolean isConsistent =
        (earlier == null || isExtension(earlier.getKey(), earlier.getValue(), position.end()))
            && (later == null || isExtension(position.epoch(), position.end(), later.getValue()));
    if (mayDiverge && !isConsistent) {
      return;
    }
    oracle.require(
        isConsistent,
        Invariant.QUORUM_COMMIT,
        "Committed positions diverge:",
        id,
        position,
        "and",
        committedEndByEpoch);
    checkCurrentMembers(position, source);
    committedEndByEpoch.put(position.epoch(), position.end());
    commit = Position.max(commit, position);
  }

  /**
   * R17, R18: however stale the counted responses were, the latest members must hold their result.
   */
  private void checkCurrentMembers(Position position, Object source) {
    int holderCount = 0;
    for (ClusterState head : oracle.listHeadStates()) {
      holderCount = Math.max(holderCount, countHolders(head, position));
    }
    oracle.require(
        isDeleted || holderCount >= oracle.quorumSize,
        Invariant.QUORUM_COMMIT,
        source,
        "treats a position as committed that a majority of the current members lacks:",
        id,
        position);
  }

  private int countHolders(ClusterState state, Position position) {
    int holderCount = 0;
    for (Member member : state.getMembership(id.partition()).members()) {
      Position held = maxPositionByNodeId.getOrDefault(member.nodeId(), Position.ZERO);
      holderCount += position.isAfter(held) ? 0 : 1;
    }
    return holderCount;
  }

  /** R15: no renewal raises a writer's lease beyond the generation of its segment's deletion. */
  void checkLease(long confirmedTombstoneGeneration, Object source) {
    oracle.require(
        confirmedTombstoneGeneration <= maxLeaseGeneration,
        Invariant.TOMBSTONE,
        source,
        "has renewed the lease of a deleted segment:",
        id,
        confirmedTombstoneGeneration);
    addLease(confirmedTombstoneGeneration, source);
  }

  void addLease(long confirmedTombstoneGeneration, Object source) {
    maxSentLeaseGeneration = Math.max(maxSentLeaseGeneration, confirmedTombstoneGeneration);
    if (restoredGeneration != Long.MAX_VALUE) {
      checkExpiry(expiryGeneration, source);
    }
  }

  /**
   * R15: a tombstone outlasts the generation of its deletion by two. A restore can lose that
   * generation unnoticed, so it must then outlast every lease that is sent, earlier or later.
   */
  void checkExpiry(long tombstoneGeneration, Object source) {
    expiryGeneration = Math.min(expiryGeneration, tombstoneGeneration);
    long leaseGeneration =
        Math.min(deletionTombstoneGeneration, Math.max(restoredGeneration, maxSentLeaseGeneration));
    oracle.require(
        tombstoneGeneration >= leaseGeneration + 2,
        Invariant.TOMBSTONE,
        source,
        "finds a tombstone forgotten before its tombstone generation has expired:",
        id);
  }

  /** Returns true if another opener has sent a seal for the same epoch. */
  boolean addSealOwner(Seal seal) {
    return firstOwnerByEpoch.computeIfAbsent(seal.epoch(), epoch -> seal.ownerId())
        != seal.ownerId();
  }

  /** Checks that only one opener sends appends at {@code epoch}. */
  void checkWriter(long epoch, Object writer) {
    Object firstWriter = writerByEpoch.putIfAbsent(epoch, writer);
    oracle.require(
        firstWriter == null || firstWriter.equals(writer),
        Invariant.SINGLE_OWNER,
        "Two processes append at one epoch:",
        id,
        epoch,
        firstWriter,
        writer);
  }

  /** Checks that a metadata log position has one entry, on every replica. */
  void checkEntry(ReplicaState state) {
    byte[] firstEntry = entryByPosition.putIfAbsent(state.position(), state.entry());
    oracle.require(
        firstEntry == null || Arrays.equals(firstEntry, state.entry()),
        Invariant.RECORD_IDENTITY,
        "Two metadata entries at one position:",
        id,
        state.position());
  }

  /** R27: checks that an archive has one record, which is the same on every replica. */
  void checkArchive(RecordBatch records) {
    oracle.countPath(RarePath.METADATA_ARCHIVE_WRITTEN);
    byte[] payload = records.copyPayloads().getFirst();
    archivePayload = archivePayload == null ? payload : archivePayload;
    oracle.require(
        records.getEndIndex() == 1 && Arrays.equals(archivePayload, payload),
        Invariant.RECORD_IDENTITY,
        "An archive has two different records:",
        id);
  }

  /** Checks that {@code records} are a writer's own bytes, and learns where they are stored. */
  void checkRecords(RecordBatch records) {
    records.copyRecords(id.getTimestampBytes(), this::checkRecord);
  }

  private void checkRecord(
      long index, byte[] payload, long timestampMillis, int batchIndex, int batchSize) {
    AppendHistory append = getLog().findAppend(id.epoch(), AppendHistory.readSequence(payload));
    if (append != null && append.segment == null && !hasAppend(index)) {
      append.segment = this;
      append.index = index;
      append.timestampMillis = timestampMillis;
      appendByIndex.put(index, append);
    } else if (append != null && !hasAppend(index) && startSequence + index == append.sequence) {
      addResentRecord(index, append);
    }
    oracle.require(
        append != null
            && appendByIndex.get(index) == append
            && Arrays.equals(append.payload, payload)
            && append.timestampMillis == timestampMillis
            && append.batchIndex == batchIndex
            && append.batchSize == batchSize,
        Invariant.RECORD_IDENTITY,
        "A replica stores a foreign or misplaced record:",
        id,
        "index =",
        index,
        append);
  }

  /**
   * R29: a record may be in two segments if a recovery has ended the earlier one below it. Only its
   * copies in the later one count.
   */
  private void addResentRecord(long index, AppendHistory append) {
    QuorumLogHistory other = Objects.requireNonNull(append.segment);
    QuorumLogHistory earlier = other.id.ordinal() < id.ordinal() ? other : this;
    if (!RecoveryEpochs.isRecoveryEpoch(earlier.commit.epoch())) {
      earlier.checkAcknowledgedRecoveries(id);
    }
    if (!RecoveryEpochs.isRecoveryEpoch(earlier.commit.epoch())
        || earlier.startSequence + earlier.commit.end() > append.sequence) {
      return;
    }
    appendByIndex.put(index, append);
    if (earlier == other) {
      append.segment = this;
      append.index = index;
      Arrays.fill(append.copyCountByZone, 0);
    }
  }

  /**
   * Treats each recovery's marker that a majority has acknowledged as committed, and checks it. A
   * resent record can arrive before any message that states that commit position.
   */
  private void checkAcknowledgedRecoveries(Object source) {
    new TreeMap<>(acknowledgedLimitsByEpoch)
        .forEach(
            (epoch, limits) -> {
              long quorumLimit =
                  Arrays.stream(limits).sorted().toArray()[limits.length - oracle.quorumSize];
              if (RecoveryEpochs.isRecoveryEpoch(epoch) && quorumLimit > 0) {
                checkCommit(new Position(epoch, quorumLimit - 1), source);
              }
            });
  }

  /** Once a later epoch has committed its marker in a segment, the end is final (P3). */
  private boolean isExtension(long epoch, long end, long laterEnd) {
    return (!id.isMetadataLog() && epoch > id.epoch()) ? laterEnd == end : laterEnd >= end;
  }
}
