package io.puffinwal.simulation;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.DeletedLogPage;
import io.puffinwal.server.replica.MetadataEntries;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares the nodes' stores with what a fully repaired cluster holds, no more and no less. */
final class ConvergenceChecker {
  private final SimulatedCluster cluster;
  private int pendingReadCount;

  ConvergenceChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Describes one piece of unfinished repair or cleanup, or returns null. */
  @Nullable String findIncompleteRepair() {
    ClusterState state = cluster.getState();
    for (Membership membership : state.partitions()) {
      if (membership.countVoters() < state.zones().size()
          || !membership.formerNodeIds().isEmpty()) {
        return "A partition has a vacancy or a former member: " + membership;
      }
    }
    if (!cluster.getOperator().listObsoleteNodes().isEmpty()) {
      return "Nodes cannot be removed: " + cluster.getOperator().listObsoleteNodes();
    }
    Map<QuorumLogId, List<AppendHistory>> retainedBySegment = groupRetainedRecords();
    for (SimulatedNode node : cluster.listNodes()) {
      String problem = node.isUp() ? compareStore(node, retainedBySegment) : "is down";
      if (problem != null) {
        return node + " " + problem;
      }
    }
    return null;
  }

  /**
   * Reads every retained record that a running store lists. Only latent damage, which no check
   * short of a scrub can find, may make one unreadable once the cluster reports itself healthy.
   */
  void checkRecordsAreReadable() {
    Map<QuorumLogId, List<AppendHistory>> retainedBySegment = groupRetainedRecords();
    for (SimulatedNode node : cluster.listNodes()) {
      if (node.isUp() && !node.getDiskCondition().hasLatentDamage()) {
        for (StoredLog log : node.getStore().listLogs()) {
          readRecords(node, log, retainedBySegment.getOrDefault(log.getId(), List.of()));
        }
      }
    }
    cluster
        .getScheduler()
        .pollUntilResolved(
            () ->
                pendingReadCount == 0
                    ? null
                    : "Store reads do not complete: count=" + pendingReadCount,
            Duration.ofMillis(5),
            Duration.ofSeconds(90));
  }

  private void readRecords(SimulatedNode node, StoredLog log, List<AppendHistory> expected) {
    if (expected.isEmpty()) {
      return;
    }
    pendingReadCount++;
    node.getStore()
        .readRecords(
            log,
            expected.getFirst().getIndex(),
            expected.getLast().getIndex() + 1,
            1 << 20,
            SchedulingGroup.RECOVERY,
            new RequestScope(),
            records -> {
              pendingReadCount--;
              List<byte[]> payloads = new ArrayList<>();
              records.copyRecords(
                  log.getId().getTimestampBytes(), (_, payload, _, _, _) -> payloads.add(payload));
              if (!payloads.isEmpty()
                  && IntStream.range(0, payloads.size())
                      .allMatch(
                          index ->
                              Arrays.equals(
                                  payloads.get(index), expected.get(index).getPayload()))) {
                readRecords(node, log, expected.subList(payloads.size(), expected.size()));
              } else {
                cluster
                    .getScheduler()
                    .reportViolation(
                        Invariant.STORE_RECOVERY,
                        "The cluster is healthy, but %s cannot read the records from %s"
                            .formatted(node, expected.getFirst()));
              }
            });
  }

  private Map<QuorumLogId, List<AppendHistory>> groupRetainedRecords() {
    Map<QuorumLogId, List<AppendHistory>> retainedBySegment = new LinkedHashMap<>();
    for (LogHistory log : cluster.getOracle().listLogs()) {
      LogHistory.Bounds bounds = log.getBounds();
      for (long sequence = bounds.startSequence(); sequence < bounds.endSequence(); sequence++) {
        AppendHistory append = log.getCommittedAppend(sequence);
        retainedBySegment
            .computeIfAbsent(Objects.requireNonNull(append.getSegmentId()), id -> new ArrayList<>())
            .add(append);
      }
    }
    return retainedBySegment;
  }

  private @Nullable String compareStore(
      SimulatedNode node, Map<QuorumLogId, List<AppendHistory>> retainedBySegment) {
    Set<QuorumLogId> storedIds = new HashSet<>();
    Set<QuorumLogId> archiveIds = listArchiveIds(node);
    for (StoredLog log : node.getStore().listLogs()) {
      QuorumLogId id = log.getId();
      storedIds.add(id);
      String problem =
          !isVoter(node, id)
              ? "is outside its partitions"
              : id.isArchive()
                  ? compareArchive(log, archiveIds.remove(id))
                  : compareReplica(log, retainedBySegment.getOrDefault(id, List.of()));
      if (problem != null) {
        return "has a replica that " + problem + ": " + id + " " + log.getState();
      }
    }
    for (QuorumLogId id : retainedBySegment.keySet()) {
      if (isVoter(node, id) && !storedIds.contains(id)) {
        return "lacks " + id;
      }
    }
    return archiveIds.isEmpty() ? null : "lacks " + archiveIds;
  }

  /** R27: returns the archives that the node's own metadata entries list. */
  private static Set<QuorumLogId> listArchiveIds(SimulatedNode node) {
    Set<QuorumLogId> ids = new LinkedHashSet<>();
    for (StoredLog log : node.getStore().listLogs()) {
      MetadataEntry entry =
          log.getId().isMetadataLog() ? MetadataEntries.decodeEntry(log.getState()) : null;
      if (entry != null) {
        entry.history().archives().forEach(archive -> ids.add(archive.getId(log.getId())));
      }
    }
    return ids;
  }

  private static @Nullable String compareArchive(StoredLog log, boolean isListed) {
    if (!isListed) {
      return "is an unlisted archive";
    }
    return log.findStoredIndex(0) == 0 ? null : "is an archive without its record";
  }

  private @Nullable String compareReplica(StoredLog log, List<AppendHistory> retained) {
    QuorumLogId id = log.getId();
    if (DeletedLogPage.isPageId(id)) {
      return log.findStoredIndex(0) == Long.MAX_VALUE ? "is an unreadable page" : null;
    }
    if (log.getState().isDeleted()) {
      return "is an unexpired tombstone";
    }
    if (id.isMetadataLog()) {
      return null;
    }
    if (retained.isEmpty()) {
      long currentEpoch = cluster.getOracle().getLog(id.name().toString()).getBounds().epoch();
      return id.epoch() == currentEpoch ? null : "has no retained record";
    }
    long startIndex = retained.getFirst().getIndex();
    if (log.findMissingIndex(startIndex) <= retained.getLast().getIndex()) {
      return "lacks index " + log.findMissingIndex(startIndex);
    }
    return log.findStoredIndex(0) < startIndex ? "is not trimmed to index " + startIndex : null;
  }

  private boolean isVoter(SimulatedNode node, QuorumLogId id) {
    Membership membership = cluster.getState().getMembership(id.partition());
    return membership.members().get(node.getHost().zoneIndex()).nodeId().equals(node.getId());
  }
}
