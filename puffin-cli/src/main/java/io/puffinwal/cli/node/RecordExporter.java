package io.puffinwal.cli.node;

import io.puffinwal.cli.node.ReplicaAgreement.Replica;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.server.replica.DeletedLogPage;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.engine.OfflineStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Merges the replicas of stopped nodes into each log's retained records. Single use. */
final class RecordExporter {
  /**
   * One line of an export.
   *
   * @param sequence null if no given directory has a metadata entry that lists the segment
   * @param payloadBase64 null in the only line of a log without records, which has its end sequence
   * @param timestampMillis 0 if the record has none
   * @param index the record's offset in the segment
   * @param committed false if these disks do not prove a commit; it may still have been
   *     acknowledged
   */
  @SuppressWarnings("ArrayRecordComponent") // Only serialized.
  record ExportedRecord(
      String log,
      @Nullable Long sequence,
      long epoch,
      int segmentOrdinal,
      long index,
      boolean committed,
      long timestampMillis,
      byte @Nullable [] payloadBase64) {}

  private final Map<LogName, Map<QuorumLogId, List<Replica>>> replicasByName = new TreeMap<>();
  private final Map<LogName, List<ReplicaState>> metadataStatesByName = new HashMap<>();
  private final Set<String> problems = new LinkedHashSet<>();
  private final Consumer<ExportedRecord> output;
  private long exportedCount;

  RecordExporter(List<OfflineStore> stores, String prefix, Consumer<ExportedRecord> output) {
    this.output = output;
    for (OfflineStore store : stores) {
      for (StoredLog log : store.listLogs()) {
        if (!DeletedLogPage.isPageId(log.getId())
            && log.getId().name().toString().startsWith(prefix)) {
          replicasByName
              .computeIfAbsent(log.getId().name(), _ -> new TreeMap<>())
              .computeIfAbsent(log.getId(), _ -> new ArrayList<>())
              .add(new Replica(store, log));
        }
      }
    }
    for (OfflineStore store : stores) {
      store.listLogs().stream()
          .filter(log -> DeletedLogPage.isPageId(log.getId()))
          .forEach(page -> readDeletedLogs(store, page));
    }
  }

  /** Adds the deletions of the logs that still have a replica, whose records are not exported. */
  private void readDeletedLogs(OfflineStore store, StoredLog page) {
    long index = page.findStoredIndex(0);
    RecordBatch record =
        index == Long.MAX_VALUE ? RecordBatch.createEmpty(0) : store.readRecords(page, index);
    if (record.count() == 0) {
      problems.add(
          "Page of deleted logs is damaged, so deleted records may be exported: id="
              + page.getId());
      return;
    }
    DeletedLogPage.fromRecord(record)
        .decodeStates()
        .forEach(
            (name, state) -> {
              if (replicasByName.containsKey(name)) {
                metadataStatesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(state);
              }
            });
  }

  /**
   * Passes the records to the output by name and sequence, and returns what is known to be missing.
   * A log whose replicas contradict each other is omitted from there on.
   */
  List<String> exportRecords() {
    replicasByName.keySet().removeIf(LogName::isRegister);
    replicasByName.forEach(this::exportLog);
    return List.copyOf(problems);
  }

  private void exportLog(LogName name, Map<QuorumLogId, List<Replica>> replicasById) {
    List<ReplicaState> metadataStates = metadataStatesByName.getOrDefault(name, new ArrayList<>());
    replicasById.values().stream()
        .flatMap(List::stream)
        .filter(replica -> replica.log().getId().isMetadataLog())
        .forEach(replica -> metadataStates.add(replica.log().getState()));
    MetadataEntry entry =
        loadArchives(
            decodeEntry(
                name,
                metadataStates.stream()
                    .max(
                        Comparator.comparing(ReplicaState::position)
                            .thenComparing(ReplicaState::commit))
                    .orElse(ReplicaState.EMPTY)),
            replicasById);
    String contradiction = ReplicaAgreement.compareStates(replicasById);
    for (ReplicaState state : metadataStates) {
      if (contradiction == null) {
        contradiction =
            ReplicaAgreement.compareEntries(name, entry, decodeEntry(name, state), replicasById);
      }
    }
    long initialCount = exportedCount;
    int initialProblemCount = problems.size();
    Map<QuorumLogId, Segment> segmentsById = new HashMap<>();
    entry.segments().forEach(segment -> segmentsById.put(segment.getId(name), segment));
    segmentsById.keySet().forEach(id -> replicasById.putIfAbsent(id, List.of()));
    for (var segmentReplicas : replicasById.entrySet()) {
      QuorumLogId id = segmentReplicas.getKey();
      List<Replica> replicas = segmentReplicas.getValue();
      if (contradiction == null
          && !id.isMetadataLog()
          && !id.isArchive()
          && replicas.stream().noneMatch(replica -> replica.log().getState().isDeleted())
          && (segmentsById.containsKey(id)
              || isNewerThanEntry(id, entry)
              || entry.findArchive(archive -> archive.containsEpoch(id.epoch())) != null)) {
        long truncationPoint = Math.min(entry.committedTruncationPoint(), entry.retainedSequence());
        contradiction = exportSegment(id, segmentsById.get(id), truncationPoint, replicas);
      }
    }
    if (contradiction != null) {
      problems.add(
          "The directories hold two histories of log=%s: %s. Export each history's directories separately."
              .formatted(name, contradiction));
    } else if (exportedCount == initialCount && problems.size() == initialProblemCount) {
      exportEndSequence(name, entry, replicasById);
    }
  }

  /** Lets an import continue the sequences of a log whose records are all truncated. */
  private void exportEndSequence(
      LogName name, MetadataEntry entry, Map<QuorumLogId, List<Replica>> replicasById) {
    Segment segment = entry.findOpenSegment();
    if (segment != null) {
      long index = entry.getKnownEndSequence() - segment.startSequence();
      for (Replica replica : replicasById.getOrDefault(segment.getId(name), List.of())) {
        index = Math.max(index, replica.log().getState().commit().end());
      }
      output.accept(
          new ExportedRecord(
              name.toString(),
              segment.startSequence() + index,
              segment.epoch(),
              segment.ordinal(),
              index,
              true,
              0,
              null));
    }
  }

  private MetadataEntry decodeEntry(LogName name, ReplicaState state) {
    RecordBatch record = state.getEntryBatch();
    if (record.count() == 0) {
      return MetadataEntry.NONE;
    }
    try {
      MetadataEntry entry = MetadataEntryCodec.decode(record.copyPayloads().getFirst());
      return state.commit().equals(state.position())
          ? entry.confirmTruncation(entry.truncationPoint())
          : entry;
    } catch (MalformedDataException e) {
      problems.add("Metadata entry is invalid: log=%s. %s".formatted(name, e.getMessage()));
      return MetadataEntry.NONE;
    }
  }

  /** Leaves an archive unloaded if no directory has it. Its segments then lack their sequences. */
  private MetadataEntry loadArchives(
      MetadataEntry entry, Map<QuorumLogId, List<Replica>> replicasById) {
    MetadataEntry loaded = entry;
    for (Archive archive : entry.history().archives()) {
      Archive.Content content = readArchive(archive, replicasById);
      if (content != null) {
        loaded = loaded.loadArchive(archive, content);
      } else if (archive.hasSegmentsFrom(entry.retainedSequence())) {
        problems.add(
            "No given directory lists the segments of log=%s sequences=[%d,%d)"
                .formatted(
                    replicasById.keySet().iterator().next().name(),
                    archive.startSequence(),
                    archive.endSequence()));
      }
    }
    return loaded;
  }

  private Archive.@Nullable Content readArchive(
      Archive archive, Map<QuorumLogId, List<Replica>> replicasById) {
    for (var replicas : replicasById.entrySet()) {
      QuorumLogId id = replicas.getKey();
      if (id.epoch() != archive.epoch() || id.ordinal() != archive.ordinal()) {
        continue;
      }
      for (Replica replica : replicas.getValue()) {
        RecordBatch record =
            replica.log().findStoredIndex(0) == 0
                ? replica.store().readRecords(replica.log(), 0)
                : RecordBatch.createEmpty(0);
        try {
          if (record.count() > 0) {
            return MetadataEntryCodec.decodeArchive(archive, record.copyPayloads().getFirst());
          }
        } catch (MalformedDataException e) {
          problems.add("Metadata archive is invalid: id=%s. %s".formatted(id, e.getMessage()));
        }
      }
    }
    return null;
  }

  /** An unlisted segment that is not newer has been truncated, or was never part of the log. */
  private static boolean isNewerThanEntry(QuorumLogId id, MetadataEntry entry) {
    Segment openSegment = entry.findOpenSegment();
    return id.epoch() > entry.epoch()
        || (id.epoch() == entry.epoch()
            && openSegment != null
            && id.ordinal() > openSegment.ordinal());
  }

  /** Returns the contradiction at which the export stopped, or null. */
  private @Nullable String exportSegment(
      QuorumLogId id, @Nullable Segment segment, long truncationPoint, List<Replica> replicas) {
    long index = segment == null ? 0 : Math.max(0, truncationPoint - segment.startSequence());
    Position commit = segment == null ? Position.ZERO : segment.getCommit(truncationPoint);
    Position tail = commit;
    for (Replica replica : replicas) {
      index = Math.max(index, replica.log().getState().trimIndex());
      commit = Position.max(commit, replica.log().getState().commit());
      tail = Position.max(tail, replica.log().getState().position());
    }
    if (segment == null && tail.end() > index) {
      problems.add("No given directory has the sequences of segment=" + id);
    }
    // A record beyond a settled end is absent, although a replica may still store it.
    boolean isSettled = commit.epoch() > id.epoch() || (segment != null && segment.isClosed());
    long endIndex = isSettled ? commit.end() : Long.MAX_VALUE;
    // A record after the known commit position may have been acknowledged too.
    long requiredEndIndex = isSettled ? commit.end() : tail.end();
    while (index < endIndex) {
      long startIndex = index;
      Replica source =
          replicas.stream()
              .min(Comparator.comparingLong(replica -> replica.log().findStoredIndex(startIndex)))
              .orElse(null);
      index = source == null ? Long.MAX_VALUE : source.log().findStoredIndex(startIndex);
      if (startIndex < Math.min(index, requiredEndIndex)) {
        problems.add(
            "Records are in no given directory: segment=%s indexes=[%d,%d)"
                .formatted(id, startIndex, Math.min(index, requiredEndIndex)));
      }
      if (source == null || index >= endIndex) {
        break;
      }
      RecordBatch records = source.store().readRecords(source.log(), index);
      String contradiction = ReplicaAgreement.compareRecords(source, records, replicas);
      if (contradiction != null) {
        return contradiction;
      }
      long commitEnd = commit.end();
      records
          .slice(index, endIndex)
          .copyRecords(
              id.getTimestampBytes(),
              (recordIndex, payload, timestampMillis) -> {
                exportedCount++;
                output.accept(
                    new ExportedRecord(
                        id.name().toString(),
                        segment == null ? null : segment.startSequence() + recordIndex,
                        id.epoch(),
                        id.ordinal(),
                        recordIndex,
                        recordIndex < commitEnd,
                        timestampMillis,
                        payload));
              });
      index += records.count();
    }
    return null;
  }
}
