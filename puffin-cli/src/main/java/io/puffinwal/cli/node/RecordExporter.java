package io.puffinwal.cli.node;

import static java.util.Objects.requireNonNull;

import io.puffinwal.cli.export.ExportLine.RecordLine;
import io.puffinwal.cli.node.ReplicaAgreement.Replica;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.Reservation;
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
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the replicas of stopped nodes into each log's retained records and cursors. Single use.
 */
final class RecordExporter {
  private final Map<LogName, Map<QuorumLogId, List<Replica>>> replicasByName = new TreeMap<>();
  private final Map<LogName, List<ReplicaState>> metadataStatesByName = new HashMap<>();

  /** The end sequence, the last epoch and the token offset of a deleted log. */
  private record Deletion(long endSequence, long epoch, long tokenOffset) {
    Deletion(MetadataEntry entry) {
      this(entry.truncationPoint(), Reservation.getLastEpoch(entry), entry.tokenOffset());
    }

    Deletion selectLater(Deletion other) {
      Deletion later = other.epoch > epoch ? other : this;
      return new Deletion(Math.max(endSequence, other.endSequence), later.epoch, later.tokenOffset);
    }
  }

  /** The deleted logs that only pages list, which can be millions. */
  private final Map<LogName, Deletion> deletionByName = new TreeMap<>();

  private final Set<String> problems = new LinkedHashSet<>();
  private final Consumer<? super RecordLine> output;
  private final ConsumerExporter consumers;
  private final BiPredicate<OfflineStore, Integer> isSource;
  private long readableCount;

  /**
   * @param isSource whether a store's uncommitted state counts in a partition, as it would in a
   *     join
   */
  RecordExporter(
      List<OfflineStore> stores,
      BiPredicate<OfflineStore, Integer> isSource,
      String prefix,
      ConsumerExporter consumers,
      Consumer<? super RecordLine> output) {
    this.consumers = consumers;
    this.isSource = isSource;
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
          .forEach(page -> readDeletedLogs(store, page, prefix));
    }
  }

  /** A page's state competes with those of the log's replicas, if any remain. */
  private void readDeletedLogs(OfflineStore store, StoredLog page, String prefix) {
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
              } else if (name.toString().startsWith(prefix) && !name.isRegister()) {
                deletionByName.merge(
                    name, new Deletion(decodeEntry(name, state)), Deletion::selectLater);
              }
            });
  }

  /**
   * Passes the records to the output by name and sequence, and returns what is known to be missing.
   * A log whose replicas contradict each other is omitted from there on.
   */
  List<String> exportRecords() {
    replicasByName.keySet().removeIf(LogName::isRegister);
    Stream.concat(replicasByName.keySet().stream(), deletionByName.keySet().stream())
        .sorted()
        .forEach(
            name -> {
              Map<QuorumLogId, List<Replica>> replicasById = replicasByName.get(name);
              if (replicasById != null) {
                exportLog(name, replicasById);
              } else {
                exportDeletion(name, requireNonNull(deletionByName.get(name)));
              }
            });
    return List.copyOf(problems);
  }

  private void exportLog(LogName name, Map<QuorumLogId, List<Replica>> replicasById) {
    List<ReplicaState> metadataStates = metadataStatesByName.getOrDefault(name, new ArrayList<>());
    replicasById.values().stream()
        .flatMap(List::stream)
        .filter(replica -> replica.log().getId().isMetadataLog())
        .filter(replica -> getPosition(replica).equals(replica.log().getState().position()))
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
    Map<QuorumLogId, String> omissionsById = new TreeMap<>();
    for (ReplicaState state : metadataStates) {
      omissionsById.putAll(
          ReplicaAgreement.findOmittedSegments(
              name, entry, decodeEntry(name, state), replicasById));
    }
    long initialCount = readableCount;
    int initialProblemCount = problems.size();
    Map<QuorumLogId, Segment> segmentsById = new HashMap<>();
    entry.segments().forEach(segment -> segmentsById.put(segment.getId(name), segment));
    segmentsById.keySet().forEach(id -> replicasById.putIfAbsent(id, List.of()));

    long releasedSequence = computeReleasedSequence(name, entry, replicasById);
    long startSequence =
        Math.max(releasedSequence, computeTruncationPoint(name, entry, replicasById));
    for (var segmentReplicas : replicasById.entrySet()) {
      QuorumLogId id = segmentReplicas.getKey();
      List<Replica> replicas = segmentReplicas.getValue();
      if (contradiction == null
          && !id.isMetadataLog()
          && !id.isArchive()
          && !hasTombstone(replicas)
          && (segmentsById.containsKey(id) || !omissionsById.containsKey(id))
          && (segmentsById.containsKey(id)
              || isNewerThanEntry(id, entry)
              || replicas.stream()
                  .anyMatch(
                      replica ->
                          ForeignSegments.isForeign(
                              id, replica.log().getState(), entry, releasedSequence))
              || entry.findArchive(
                      archive ->
                          archive.containsEpoch(id.epoch())
                              && archive.hasSegmentsFrom(releasedSequence))
                  != null)) {
        Segment segment = segmentsById.get(id);
        contradiction =
            exportSegment(
                id,
                segment,
                entry,
                segment == null ? 0 : Math.max(0, releasedSequence - segment.startSequence()),
                startSequence,
                replicas);
      }
    }
    if (contradiction != null) {
      problems.add(
          "The directories hold two histories of log=%s: %s. Export each history's directories separately."
              .formatted(name, contradiction));
      return;
    }
    if (readableCount == initialCount && problems.size() == initialProblemCount) {
      exportEndSequence(name, entry, startSequence);
    }
    omissionsById.forEach(
        (id, omission) ->
            exportOmittedRecords(id, omission, entry, requireNonNull(replicasById.get(id))));
    consumers.exportCursors(name, entry, mergeCursors(replicasById));
  }

  /**
   * R15: a deleted segment that was recreated can commit a fenced writer's records. These disks do
   * not distinguish them from the acknowledged records of another history.
   */
  private void exportOmittedRecords(
      QuorumLogId id, String omission, MetadataEntry entry, List<Replica> replicas) {
    long listedCount =
        entry.segments().stream()
            .filter(segment -> segment.getId(id.name()).equals(id))
            .mapToLong(segment -> segment.endSequence() - segment.startSequence())
            .sum();
    String contradiction = exportSegment(id, null, entry, listedCount, 0, replicas);
    problems.add(
        "Records that log=%s omits are from a fenced writer or from another history: %s."
            .formatted(
                id.name(), contradiction == null ? omission : omission + ", and " + contradiction));
  }

  /** R26: a cursor only grows, and counts only records that its consumer has processed. */
  private static Cursors mergeCursors(Map<QuorumLogId, List<Replica>> replicasById) {
    return replicasById.values().stream()
        .flatMap(List::stream)
        .map(replica -> replica.log().getState().cursors())
        .reduce(Cursors.NONE, Cursors::mergeWith);
  }

  /** R20: a lost or former member's position counts only as far as it is committed. */
  private Position getPosition(Replica replica) {
    ReplicaState state = replica.log().getState();
    return isSource.test(replica.store(), replica.log().getId().partition())
        ? state.position()
        : state.commit();
  }

  /** R3 and R18: returns the position that a restart of the cluster would commit. */
  private Position computeTail(List<Replica> replicas) {
    return replicas.stream().map(this::getPosition).reduce(Position.ZERO, Position::max);
  }

  /** R14: the greater of the entry's truncation point and the open segment's. */
  private long computeTruncationPoint(
      LogName name, MetadataEntry entry, Map<QuorumLogId, List<Replica>> replicasById) {
    Segment segment = entry.findOpenSegment();
    if (segment == null) {
      return entry.truncationPoint();
    }
    List<Replica> replicas = replicasById.getOrDefault(segment.getId(name), List.of());
    if (hasTombstone(replicas)) {
      problems.add(
          "No given directory has the metadata entry that follows segment=" + segment.getId(name));
    }
    return Math.max(
        entry.truncationPoint(),
        segment.getTruncationPoint(computeTail(replicas).truncationIndex()));
  }

  /**
   * R26: segments are trimmed and deleted in any order, so one released record proves that no
   * consumer needs an earlier one.
   */
  private static long computeReleasedSequence(
      LogName name, MetadataEntry entry, Map<QuorumLogId, List<Replica>> replicasById) {
    long sequence = entry.retainedSequence();
    for (Segment segment : entry.segments()) {
      for (Replica replica : replicasById.getOrDefault(segment.getId(name), List.of())) {
        ReplicaState state = replica.log().getState();
        long releasedCount =
            state.isDeleted() ? segment.endSequence() - segment.startSequence() : state.trimIndex();
        if (releasedCount > 0) {
          sequence = Math.max(sequence, segment.startSequence() + releasedCount);
        }
      }
    }
    return sequence;
  }

  private static boolean hasTombstone(List<Replica> replicas) {
    return replicas.stream().anyMatch(replica -> replica.log().getState().isDeleted());
  }

  /** Lets an import continue the sequences of a log whose records are all truncated. */
  private void exportEndSequence(LogName name, MetadataEntry entry, long endSequence) {
    Segment segment = entry.findOpenSegment();
    if (segment != null) {
      long lastEpoch = Reservation.getLastEpoch(entry);
      output.accept(
          new RecordLine(
              name.toString(),
              endSequence,
              /* epoch= */ lastEpoch,
              lastEpoch,
              entry.tokenOffset(),
              segment.ordinal(),
              endSequence - segment.startSequence(),
              /* committed= */ true,
              /* truncated= */ false,
              /* deleted= */ false,
              0,
              /* batchIndex= */ 0,
              /* batchSize= */ 0,
              null));
    } else {
      exportDeletion(name, new Deletion(entry));
    }
  }

  /** R24: a log that is created again continues its sequences and its epochs. */
  private void exportDeletion(LogName name, Deletion deletion) {
    if (deletion.epoch > 0) {
      output.accept(
          new RecordLine(
              name.toString(),
              deletion.endSequence,
              deletion.epoch,
              /* lastEpoch= */ deletion.epoch,
              deletion.tokenOffset,
              /* segmentOrdinal= */ 0,
              /* index= */ 0,
              /* committed= */ true,
              /* truncated= */ false,
              /* deleted= */ true,
              0,
              /* batchIndex= */ 0,
              /* batchSize= */ 0,
              null));
    }
  }

  private MetadataEntry decodeEntry(LogName name, ReplicaState state) {
    RecordBatch record = state.getEntryBatch();
    if (record.count() == 0) {
      return MetadataEntry.NONE;
    }
    try {
      return MetadataEntryCodec.decode(record.copyPayloads().getFirst());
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

  /**
   * An unlisted segment that is not newer has been truncated, was never part of the log, or is
   * foreign.
   */
  private static boolean isNewerThanEntry(QuorumLogId id, MetadataEntry entry) {
    Segment openSegment = entry.findOpenSegment();
    return id.epoch() > entry.epoch()
        || (id.epoch() == entry.epoch()
            && openSegment != null
            && id.ordinal() > openSegment.ordinal());
  }

  /** Returns the contradiction at which the export stopped, or null. */
  private @Nullable String exportSegment(
      QuorumLogId id,
      @Nullable Segment segment,
      MetadataEntry entry,
      long minIndex,
      long startSequence,
      List<Replica> replicas) {
    long index = minIndex;
    Position commit = segment == null ? Position.ZERO : segment.getCommit(0);
    for (Replica replica : replicas) {
      index = Math.max(index, replica.log().getState().trimIndex());
      commit = Position.max(commit, replica.log().getState().commit());
    }
    // A record after the known commit position may have been acknowledged too. One beyond a later
    // epoch's marker is absent, although a replica may still store it.
    long endIndex = Position.max(commit, computeTail(replicas)).end();
    if (segment == null && endIndex > index) {
      problems.add("No given directory has the sequences of segment=" + id);
    }
    var batches =
        new WholeBatchFilter(
            line -> {
              readableCount += line.truncated() ? 0 : 1;
              output.accept(line);
            });
    while (index < endIndex) {
      long startIndex = index;
      Replica source =
          replicas.stream()
              .min(Comparator.comparingLong(replica -> replica.log().findStoredIndex(startIndex)))
              .orElse(null);
      index = source == null ? Long.MAX_VALUE : source.log().findStoredIndex(startIndex);
      if (startIndex < Math.min(index, endIndex)) {
        problems.add(
            "Records are in no given directory: segment=%s indexes=[%d,%d)"
                .formatted(id, startIndex, Math.min(index, endIndex)));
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
              (recordIndex, payload, timestampMillis, batchIndex, batchSize) -> {
                boolean isTruncated =
                    segment != null && segment.startSequence() + recordIndex < startSequence;
                batches.addLine(
                    new RecordLine(
                        id.name().toString(),
                        segment == null ? null : segment.startSequence() + recordIndex,
                        id.epoch(),
                        Reservation.getLastEpoch(entry),
                        entry.tokenOffset(),
                        id.ordinal(),
                        recordIndex,
                        recordIndex < commitEnd,
                        isTruncated,
                        /* deleted= */ false,
                        timestampMillis,
                        batchIndex,
                        batchSize == 1 ? 0 : batchSize,
                        payload));
              });
      index += records.count();
    }
    if (batches.getOmittedCount() > 0) {
      problems.add(
          "Records of incomplete batches are omitted: segment=%s recordCount=%d"
              .formatted(id, batches.getOmittedCount()));
    }
    return null;
  }
}
