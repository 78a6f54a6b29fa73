package io.puffinwal.simulation.oracle;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.QuorumLogRequest;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.server.replica.DeletedLogPage;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoredLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A model of one node's store, across restarts: what it has declared durable, and the writes that
 * are not durable yet. Every restart checks the real store against it.
 */
public final class DiskHistory {
  private record Write(long endOffset, QuorumLogHistory log, ReplicaImage image) {}

  private static final int MAX_LEVEL_5_ENTRY_FORMAT = 4;

  private static final int MAX_LEVEL_6_ENTRY_FORMAT = 5;

  final String nodeId;

  long incarnation;
  boolean isDamagedAfterIncarnation;

  /** The seals or appends of a client in the frame that the node is executing. */
  final List<QuorumLogRequest> clientRequests = new ArrayList<>();

  /** The appends of a client or a relay in the frame that the node is executing. */
  final List<Append> currentAppends = new ArrayList<>();

  private final Oracle oracle;
  private final Host host;
  private final ArrayDeque<Write> pendingWrites = new ArrayDeque<>();

  /**
   * The writes that were not durable and that the last start did not find. A later start may find
   * them until an incarnation is durable, so the node must not serve before that.
   */
  private final List<Write> unrecoveredWrites = new ArrayList<>();

  private final Map<QuorumLogId, ReplicaImage> durableImages = new LinkedHashMap<>();
  private final Map<QuorumLogId, ReplicaState> reportableStates = new HashMap<>();
  private Map<QuorumLogId, ReplicaImage> latestImages = new LinkedHashMap<>();
  private final Set<QuorumLogId> expiredTombstoneIds = new HashSet<>();

  private @Nullable LogStore store;
  private boolean mustDeclareLoss;
  private long readCount;

  /** True if the model was taken from a damaged store while read errors hid some of its records. */
  private boolean mayLackRecords;

  DiskHistory(Oracle oracle, String nodeId, Host host) {
    this.nodeId = nodeId;
    this.oracle = oracle;
    this.host = host;
  }

  /**
   * Compares a store that has just been opened with the model, and continues from its content.
   *
   * @param isDamaged true if an injected fault may have destroyed durable data
   * @param hasReadErrors true if the store may omit records for now, which it must not discard
   * @return true if the store holds every durable state change, even if it lacks records
   */
  public boolean checkRecovery(LogStore openedStore, boolean isDamaged, boolean hasReadErrors) {
    store = null;
    pendingWrites.addAll(unrecoveredWrites);
    List<Write> candidateWrites = List.copyOf(pendingWrites);
    latestImages = new LinkedHashMap<>();
    openedStore
        .listLogs()
        .forEach(log -> latestImages.put(log.getId(), ReplicaImage.fromStoredLog(log)));
    Map<QuorumLogId, ReplicaImage> expected = new LinkedHashMap<>(durableImages);
    List<Write> survivingWrites = new ArrayList<>();
    BiPredicate<ReplicaImage, ReplicaImage> isMatch =
        hasReadErrors && !isDamaged ? ReplicaImage::includesContent : ReplicaImage::matchesContent;
    String difference = findDifference(expected, isMatch);
    boolean hasAllState = findDifference(expected, ReplicaImage::matchesState) == null;
    int recoveredCount = hasAllState ? 0 : candidateWrites.size();
    while (difference != null && !pendingWrites.isEmpty()) {
      Write write = pendingWrites.remove();
      expected.put(write.log.id, write.image);
      survivingWrites.add(write);
      difference = findDifference(expected, isMatch);
      if (findDifference(expected, ReplicaImage::matchesState) == null) {
        hasAllState = true;
        recoveredCount = survivingWrites.size();
      }
    }
    oracle.require(
        isDamaged
            || ((mayLackRecords ? hasAllState : difference == null) && !openedStore.hasLostState()),
        Invariant.STORE_RECOVERY,
        host,
        "recovered no prefix of its writes:",
        difference,
        "hasLostState =",
        openedStore.hasLostState());
    oracle.countPathIf(!pendingWrites.isEmpty(), RarePath.UNSYNCED_WRITES_LOST);
    pendingWrites.clear();
    unrecoveredWrites.clear();
    unrecoveredWrites.addAll(candidateWrites.subList(recoveredCount, candidateWrites.size()));
    mayLackRecords = hasReadErrors && (mayLackRecords || difference != null);
    if (difference == null) {
      latestImages.replaceAll(
          (id, image) ->
              new ReplicaImage(image.state(), expected.getOrDefault(id, image).indexes()));
      oracle.countPathIf(!survivingWrites.isEmpty(), RarePath.UNSYNCED_WRITES_SURVIVED);
      // They may exist only in the page cache until the new incarnation is durable.
      survivingWrites.forEach(write -> pendingWrites.add(new Write(0, write.log, write.image)));
    } else {
      oracle.scheduler.writeTrace(host, "recovers damaged content:", difference);
      acceptDamagedContent();
    }
    return hasAllState;
  }

  /** Sets whether the opened store is damaged or behind its recorded mark (R20). */
  public void setMustDeclareLoss(boolean isRequired) {
    mustDeclareLoss = isRequired;
  }

  /** Returns the number of calls of {@link LogStore#readRecords}. */
  public long getReadCount() {
    return readCount;
  }

  void countRead() {
    readCount++;
  }

  /** Returns a view of {@code openedStore} that checks and records every write. */
  public LogStore observeStore(LogStore openedStore) {
    return new ObservedStore(this, openedStore);
  }

  /** Applies the writes that the store has declared durable since the last call. */
  public void advanceDurability() {
    LogStore currentStore = store;
    if (isIncarnationDurable()) {
      unrecoveredWrites.clear();
    }
    while (currentStore != null
        && !pendingWrites.isEmpty()
        && pendingWrites.element().endOffset <= currentStore.getDurableOffset()) {
      Write write = pendingWrites.remove();
      applyDurableImage(write.log, write.image);
    }
  }

  /** Returns the promise of the node's latest write, which may not be durable. */
  long getLatestPromisedEpoch(QuorumLogId id) {
    return getState(latestImages, id).promisedEpoch();
  }

  /** Returns the state that the node has on disk. */
  ReplicaState getDurableState(QuorumLogId id) {
    advanceDurability();
    return getState(durableImages, id);
  }

  /**
   * Returns the greatest promise and position that have been durable. A response may be older than
   * a deletion in the same group commit.
   */
  ReplicaState getReportableState(QuorumLogId id) {
    requireDurableIncarnation(id);
    advanceDurability();
    return reportableStates.getOrDefault(id, ReplicaState.EMPTY);
  }

  /** Starts to follow the offsets of {@code currentStore}, whose incarnation has just begun. */
  void beginIncarnation(LogStore currentStore, long newIncarnation) {
    incarnation = newIncarnation;
    isDamagedAfterIncarnation = false;
    ClusterState state = oracle.listHeadStates().getFirst();
    boolean isLatest =
        state.nodes().containsKey(nodeId) && state.getNode(nodeId).incarnation() == incarnation;
    for (Membership membership : state.partitions()) {
      Member member = membership.members().get(host.zoneIndex());
      oracle.require(
          !isLatest
              || !member.nodeId().equals(nodeId)
              || member.isLost()
              || (!mustDeclareLoss && !member.isVoter()),
          Invariant.MEMBERSHIP,
          host,
          "restarts with a trusted member:",
          member,
          "hasLostData =",
          mustDeclareLoss);
    }
    store = currentStore;
    for (int count = pendingWrites.size(); count > 0; count--) {
      Write write = pendingWrites.remove();
      pendingWrites.add(new Write(currentStore.getWriteOffset(), write.log, write.image));
    }
  }

  /** Nodes and clients of the previous release must decode every entry until the raise. */
  private void checkEntryFormat(QuorumLogId id, byte[] entry) {
    oracle.require(
        entry.length == 0
            || entry[RecordBatch.RECORD_HEADER_BYTES] <= MAX_LEVEL_5_ENTRY_FORMAT
            || oracle.getMaxFeatureLevel() >= Release.RELEASE_040_FEATURE_LEVEL,
        Invariant.FEATURE_LEVEL,
        host,
        "stores an entry whose format needs feature level 6:",
        id);
    oracle.require(
        entry.length == 0
            || entry[RecordBatch.RECORD_HEADER_BYTES] <= MAX_LEVEL_6_ENTRY_FORMAT
            || oracle.getMaxFeatureLevel() >= Release.RELEASE_041_FEATURE_LEVEL,
        Invariant.FEATURE_LEVEL,
        host,
        "stores an entry whose format needs feature level 7:",
        id);
  }

  /** Records an append that the live path has stored, and returns the state that R4 requires. */
  ReplicaState addLiveAppend(Append append, ReplicaState previous, long endOffset) {
    ReplicaRules.Transition expected = ReplicaRules.applyAppend(previous, append, index -> index);
    oracle.require(
        expected.result() == Result.OK,
        Invariant.PROMISE,
        host,
        "stores",
        append,
        "despite",
        expected);
    addWrite(append.id(), previous, expected.state(), append.records(), endOffset);
    return expected.state();
  }

  void checkLiveState(StoredLog log, ReplicaState expected) {
    oracle.require(
        log.getState().equals(expected),
        Invariant.REPLICA_STATE,
        host,
        "has",
        log,
        "instead of",
        expected);
  }

  void addWrite(StoredLog storedLog, ReplicaState previous, RecordBatch records, long endOffset) {
    addWrite(storedLog.getId(), previous, storedLog.getState(), records, endOffset);
  }

  private void addWrite(
      QuorumLogId id,
      ReplicaState previous,
      ReplicaState state,
      RecordBatch records,
      long endOffset) {
    QuorumLogHistory log = oracle.getQuorumLog(id);
    oracle.scheduler.writeTrace(host, "writes", log.id, state, records);
    requireDurableIncarnation(id);
    oracle.require(
        !expiredTombstoneIds.contains(log.id)
            || clientRequests.stream().noneMatch(request -> request.id().equals(log.id)),
        Invariant.TOMBSTONE,
        host,
        "accepts a request after the segment's tombstone has expired:",
        clientRequests);
    checkTransition(log, previous, state);
    ReplicaState evicted = getState(latestImages, log.id);
    if (!latestImages.containsKey(log.id) && !evicted.equals(ReplicaState.EMPTY)) {
      oracle.countPath(RarePath.DELETED_LOG_RESTORED);
      checkTransition(log, evicted.withCommit(Position.ZERO), state);
    }
    checkPromise(log.id, previous, state, records);
    if (log.id.isMetadataLog()) {
      checkEntryFormat(log.id, state.entry());
      log.checkEntry(state);
    } else if (records.count() > 0 && log.id.isArchive()) {
      log.checkArchive(records);
    } else if (records.count() > 0) {
      log.checkRecords(records);
    }
    ReplicaImage image =
        latestImages
            .getOrDefault(log.id, ReplicaImage.ABSENT)
            .applyWrite(state, records.firstIndex(), records.getEndIndex());
    if (!state.isDeleted() && !log.id.isMetadataLog()) {
      long end = state.position().end();
      oracle.countPathIf(end < previous.position().end(), RarePath.TAIL_SHORTENED);
      oracle.countPathIf(
          image.indexes().nextClearBit((int) previous.position().end()) < end,
          RarePath.REPLICA_SKIPPED);
      oracle.countPathIf(
          records.count() > 0 && records.getEndIndex() <= previous.commit().end(),
          RarePath.RECORD_BACKFILLED);
    }
    latestImages.put(log.id, image);
    pendingWrites.add(new Write(endOffset, log, image));
  }

  /**
   * Returns {@code state} with an owner id that identifies the content after any crash or rollback.
   */
  ReplicaState labelPage(QuorumLogId id, ReplicaState state, RecordBatch record) {
    oracle.pageContents.add(DeletedLogPage.fromRecord(record).decodeStates());
    oracle.scheduler.writeTrace(host, "writes the page", id, oracle.pageContents.getLast());
    return state.withPromise(state.promisedEpoch(), oracle.pageContents.size());
  }

  void addPageWrite(StoredLog page, RecordBatch record, long endOffset) {
    ReplicaImage image =
        ReplicaImage.ABSENT.applyWrite(page.getState(), record.firstIndex(), record.getEndIndex());
    latestImages.put(page.getId(), image);
    pendingWrites.add(new Write(endOffset, oracle.getQuorumLog(page.getId()), image));
  }

  void addRemoval(StoredLog storedLog, ReplicaState state, long endOffset) {
    boolean wasTombstone = state.isDeleted();
    QuorumLogHistory log = oracle.getQuorumLog(storedLog.getId());
    oracle.scheduler.writeTrace(host, "removes", log.id);
    oracle.countPathIf(wasTombstone, RarePath.TOMBSTONE_EXPIRED);
    latestImages.remove(log.id);
    boolean isEviction = log.id.isMetadataLog() && state.equals(getState(latestImages, log.id));
    oracle.countPathIf(isEviction, RarePath.DELETED_LOG_EVICTED);
    if (DeletedLogPage.isPageId(log.id) && holdsProtocolState(log.id)) {
      getPageContent(state)
          .forEach(
              (name, paged) ->
                  checkRetained(new QuorumLogId(name, log.id.partition(), 0, 0), paged));
    }
    oracle.require(
        wasTombstone
            || isEviction
            || DeletedLogPage.isPageId(log.id)
            || !holdsProtocolState(log.id),
        Invariant.REPLICA_STATE,
        host,
        "is a member and forgets",
        log.id);
    if (wasTombstone && holdsProtocolState(log.id)) {
      expiredTombstoneIds.add(log.id);
      log.checkExpiry(
          oracle.listHeadStates().stream()
              .mapToLong(ClusterState::tombstoneGeneration)
              .max()
              .orElseThrow(),
          host);
    }
    log.hasExpiredTombstone |= wasTombstone;
    pendingWrites.add(new Write(endOffset, log, ReplicaImage.ABSENT));
  }

  void checkTransition(QuorumLogId id, ReplicaState previous, ReplicaState state) {
    checkTransition(oracle.getQuorumLog(id), previous, state);
  }

  /** Records a cluster state that the node stores, which it does before any use. */
  void addClusterState(ClusterState state) {
    oracle.maxUsedTombstoneGeneration =
        Math.max(oracle.maxUsedTombstoneGeneration, state.tombstoneGeneration());
  }

  void countDamagedRecords(StoredLog log) {
    oracle.scheduler.writeTrace(host, "finds damaged records in", log.getId());
    oracle.countPath(RarePath.DAMAGED_RECORD_FOUND);
    oracle.countPathIf(DeletedLogPage.isPageId(log.getId()), RarePath.DELETED_LOG_PAGE_DAMAGED);
  }

  private boolean isIncarnationDurable() {
    return store != null && store.getDurableMark().incarnation() == incarnation;
  }

  private void requireDurableIncarnation(QuorumLogId id) {
    oracle.require(
        isIncarnationDurable(),
        Invariant.DURABLE_RESPONSE,
        host,
        "writes or reports a log before its start is durable:",
        id);
  }

  /** Returns the state of a replica, or else of the page of deleted logs that covers it. */
  private ReplicaState getState(Map<QuorumLogId, ReplicaImage> images, QuorumLogId id) {
    ReplicaImage image = images.get(id);
    if (image != null || !id.isMetadataLog() || oracle.pageContents.isEmpty()) {
      return image == null ? ReplicaState.EMPTY : image.state();
    }
    return images.entrySet().stream()
        .filter(page -> DeletedLogPage.isPageId(page.getKey()))
        .filter(
            page -> page.getKey().partition() == id.partition() && page.getKey().compareTo(id) > 0)
        .min(Map.Entry.comparingByKey())
        .map(page -> getPageContent(page.getValue().state()).get(id.name()))
        .orElse(ReplicaState.EMPTY);
  }

  private Map<LogName, ReplicaState> getPageContent(ReplicaState pageState) {
    return oracle.pageContents.get((int) pageState.ownerId() - 1);
  }

  private void checkRetained(QuorumLogId id, ReplicaState paged) {
    oracle.require(
        !paged.position().isAfter(getState(latestImages, id).position()),
        Invariant.REPLICA_STATE,
        host,
        "removes a page and forgets",
        id,
        paged);
  }

  private void checkTransition(QuorumLogHistory log, ReplicaState previous, ReplicaState state) {
    if (state.isDeleted()) {
      log.deletionTombstoneGeneration =
          log.isDeleted
              ? log.deletionTombstoneGeneration
              : oracle.listHeadStates().stream()
                  .mapToLong(ClusterState::tombstoneGeneration)
                  .min()
                  .orElseThrow();
      log.isDeleted = true;
      log.maxLeaseGeneration = Math.min(log.maxLeaseGeneration, oracle.maxUsedTombstoneGeneration);
      oracle.require(!log.id.isMetadataLog(), Invariant.TOMBSTONE, host, "deletes", log.id);
      return;
    }
    oracle.require(!previous.isDeleted(), Invariant.TOMBSTONE, host, "recreates", log.id);
    oracle.require(
        !state.commit().isAfter(state.position())
            && state.position().epoch() <= state.promisedEpoch()
            && (log.id.isMetadataLog()
                ? state.trimIndex() >= previous.trimIndex() || !holdsProtocolState(log.id)
                : state.trimIndex() <= state.commit().end())
            && state.commit().end() <= state.position().end()
            && ((state.promisedEpoch() >= previous.promisedEpoch()
                    && !previous.position().isAfter(state.position()))
                || !holdsProtocolState(log.id))
            // A joiner that is no source replaces its state by that of its sources.
            && (!previous.commit().isAfter(state.commit()) || !holdsProtocolState(log.id)),
        Invariant.REPLICA_STATE,
        host,
        "changes",
        log.id,
        "from",
        previous,
        "to",
        state);
    log.checkStoredCommit(state.commit(), host);
  }

  /** R4. An append below the promise may only make the replica skip to a commit position (R6). */
  private void checkPromise(
      QuorumLogId id, ReplicaState previous, ReplicaState state, RecordBatch records) {
    List<Append> appends =
        currentAppends.stream()
            .filter(append -> append.id().equals(id) && append.epoch() < previous.promisedEpoch())
            .toList();
    if (!appends.isEmpty()) {
      // The frame's watermark may commit an earlier truncation, which checkTransition has verified.
      Position withTruncation =
          Position.mergeCommits(
              previous.position(),
              Position.ofTruncation(id.epoch(), state.commit().truncationIndex()));
      oracle.require(
          records.count() == 0
              && (state.position().equals(previous.position())
                  || (state.commit().truncationIndex() > previous.commit().truncationIndex()
                      && state.position().equals(withTruncation))
                  || appends.stream()
                      .anyMatch(
                          append ->
                              state
                                  .position()
                                  .equals(
                                      Position.max(previous.position(), append.commit())
                                          .truncateBelow(state.commit().truncationIndex())))),
          Invariant.PROMISE,
          host,
          "stores",
          appends,
          "below the promise of",
          previous);
    }
  }

  /** Returns true if this disk belongs to a voter or to a last voter that joins may read. */
  private boolean holdsProtocolState(QuorumLogId id) {
    return oracle.listHeadStates().stream().allMatch(state -> holdsProtocolState(state, id));
  }

  private boolean holdsProtocolState(ClusterState state, QuorumLogId id) {
    Member member = state.getMembership(id.partition()).members().get(host.zoneIndex());
    return member.nodeId().equals(nodeId)
        && !member.isLost()
        && state.getNode(nodeId).incarnation() == incarnation;
  }

  private void applyDurableImage(QuorumLogHistory log, ReplicaImage image) {
    ReplicaImage previous =
        image.equals(ReplicaImage.ABSENT)
            ? durableImages.remove(log.id)
            : durableImages.put(log.id, image);
    if (DeletedLogPage.isPageId(log.id)) {
      return;
    }
    log.addDurableState(nodeId, host.zoneIndex(), image.state());
    if (!image.state().isDeleted()) {
      reportableStates.merge(log.id, image.state(), DiskHistory::mergeMaximum);
    }
    if (log.id.isArchive()) {
      return;
    }
    BitSet changed = (BitSet) (previous == null ? ReplicaImage.ABSENT : previous).indexes().clone();
    changed.xor(image.indexes());
    for (int index = changed.nextSetBit(0); index >= 0; index = changed.nextSetBit(index + 1)) {
      if (!log.hasAppend(index)) {
        oracle.require(
            false,
            Invariant.RECORD_IDENTITY,
            host,
            "has a record that was never written to",
            log.id,
            "index =",
            index);
        return;
      }
      AppendHistory append = log.getAppend(index);
      if (append.segment != log) {
        continue;
      }
      boolean isAdded = image.indexes().get(index);
      append.copyCountByZone[host.zoneIndex()] += isAdded ? 1 : -1;
      if (!isAdded) {
        append.log.checkDurability(append);
      }
    }
  }

  private static ReplicaState mergeMaximum(ReplicaState left, ReplicaState right) {
    return right
        .withPromise(Math.max(left.promisedEpoch(), right.promisedEpoch()), right.ownerId())
        .withPosition(Position.max(left.position(), right.position()), right.entry());
  }

  /** Continues from a damaged disk. The copies that the fault destroyed stay counted. */
  private void acceptDamagedContent() {
    isDamagedAfterIncarnation = true;
    durableImages.clear();
    reportableStates.clear();
    latestImages.forEach((id, image) -> applyDurableImage(oracle.getQuorumLog(id), image));
  }

  private @Nullable String findDifference(
      Map<QuorumLogId, ReplicaImage> expected, BiPredicate<ReplicaImage, ReplicaImage> isMatch) {
    Set<QuorumLogId> ids = new LinkedHashSet<>(expected.keySet());
    ids.addAll(latestImages.keySet());
    for (QuorumLogId id : ids) {
      ReplicaImage expectedImage = expected.getOrDefault(id, ReplicaImage.ABSENT);
      ReplicaImage actualImage = latestImages.getOrDefault(id, ReplicaImage.ABSENT);
      if (!isMatch.test(expectedImage, actualImage)) {
        return id + " expected " + expectedImage + " actual " + actualImage;
      }
    }
    return null;
  }
}
