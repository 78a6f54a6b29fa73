package io.puffinwal.cli.node;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.server.replica.ConflictRules;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.engine.OfflineStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * R22: finds replicas of one log that no single history produces. Each comparison returns a
 * description, or null if they agree.
 */
final class ReplicaAgreement {
  record Replica(OfflineStore store, StoredLog log) {}

  private ReplicaAgreement() {}

  static @Nullable String compareStates(Map<QuorumLogId, List<Replica>> replicasById) {
    for (List<Replica> replicas : replicasById.values()) {
      for (Replica left : replicas) {
        for (Replica right : replicas) {
          if (ConflictRules.areContradictory(
              left.log.getId(), left.log.getState(), right.log.getState())) {
            return describePair("states", left, right);
          }
        }
      }
    }
    return null;
  }

  /**
   * Describes each segment of {@code other} that has a retained, committed record which {@code
   * latest} omits.
   */
  static Map<QuorumLogId, String> findOmittedSegments(
      LogName name,
      MetadataEntry latest,
      MetadataEntry other,
      Map<QuorumLogId, List<Replica>> replicasById) {
    Map<QuorumLogId, String> descriptionsById = new HashMap<>();
    for (Segment segment : other.segments()) {
      QuorumLogId id = segment.getId(name);
      for (Replica replica : replicasById.getOrDefault(id, List.of())) {
        long lastSequence = segment.startSequence() + replica.log.getState().commit().end() - 1;
        if (lastSequence < Math.max(segment.startSequence(), latest.retainedSequence())
            || latest.findArchive(archive -> archive.containsSequence(lastSequence)) != null) {
          continue;
        }
        Segment holder = latest.findSegment(lastSequence);
        if (holder == null
            || !holder.getId(name).equals(id)
            || holder.startSequence() != segment.startSequence()) {
          descriptionsById.put(
              id,
              "the entry of epoch=%d omits sequence=%d, which is committed in segment=%s on nodeId=%s"
                  .formatted(latest.epoch(), lastSequence, id, replica.store.getNodeId()));
        }
      }
    }
    return descriptionsById;
  }

  /** Compares {@code records}, which {@code source} returned, with the other intact copies. */
  static @Nullable String compareRecords(
      Replica source, RecordBatch records, List<Replica> replicas) {
    for (Replica other : replicas) {
      long index =
          other.equals(source) ? Long.MAX_VALUE : other.log.findStoredIndex(records.firstIndex());
      while (index < records.getEndIndex()) {
        RecordBatch copy =
            other.store.readRecords(other.log, index).slice(index, records.getEndIndex());
        if (copy.count() > 0
            && !copy.data().equals(records.slice(index, copy.getEndIndex()).data())) {
          return describePair("records from index=" + index, source, other);
        }
        index = other.log.findStoredIndex(copy.getEndIndex());
      }
    }
    return null;
  }

  private static String describePair(String subject, Replica left, Replica right) {
    return "the %s of id=%s differ on nodeIds=[%s, %s]"
        .formatted(subject, left.log.getId(), left.store.getNodeId(), right.store.getNodeId());
  }
}
