package io.puffinwal.server.hold;

import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.quorum.QuorumRequest;
import io.puffinwal.server.replica.MetadataEntries;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.storage.MeasurementPrecision;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures what each consumer would hold, if it were the only one, in this node's segments of one
 * log. It reads the cursors from a quorum, after the truncation indexes were taken, so a record
 * that was committed before its truncation never counts. Neither does anything that it cannot
 * confirm. Single use.
 */
final class HeldLogMeasurement {
  private final NodeContext context;
  private final LogName name;
  private final List<HeldSegment> segments;
  private final Iterator<HeldSegment> remainingSegments;
  private final MeasurementPrecision precision;
  private final BiConsumer<ConsumerRegistration, HeldSpace> onHeldSpace;
  private final Runnable onDone;
  private final List<ConsumerRegistration> consumers;

  /** For each of {@link #consumers}, the first sequence that it holds once it is truncated. */
  private final long[] startSequences;

  HeldLogMeasurement(
      NodeContext context,
      List<HeldSegment> segments,
      MeasurementPrecision precision,
      BiConsumer<ConsumerRegistration, HeldSpace> onHeldSpace,
      Runnable onDone) {
    this.context = context;
    this.segments = segments;
    this.precision = precision;
    this.onHeldSpace = onHeldSpace;
    this.onDone = onDone;
    name = segments.getFirst().replica.getId().name();
    remainingSegments = segments.iterator();
    // The metadata log lacks the cursors of format 2 until they are migrated.
    consumers =
        context.cluster().getState().consumers().listByLog(name).stream()
            .filter(consumer -> consumer.format2Id() == 0)
            .toList();
    startSequences = new long[consumers.size()];
  }

  /** {@code onDone} runs in a later task. */
  void start() {
    QuorumRequest.readState(
        context,
        context.cluster().getState().getMetadataLogId(name),
        TrafficClass.CONTROL,
        this::handleMetadataLog);
  }

  private void handleMetadataLog(@Nullable ReplicaState metadataLog) {
    MetadataEntry entry = metadataLog == null ? null : MetadataEntries.decodeEntry(metadataLog);
    if (metadataLog == null || entry == null) {
      onDone.run();
      return;
    }
    Cursors cursors = metadataLog.cursors();
    Arrays.setAll(
        startSequences,
        index ->
            Math.max(
                entry.retainedSequence(),
                entry.findMaxCommonEnd(cursors.getPosition(consumers.get(index).ids()))));
    MetadataEntries.createArchiveLoader(context, name)
        .loadArchives(
            entry,
            archive -> archive.hasSegmentsFrom(entry.retainedSequence()) && isRequired(archive),
            loaded -> {
              updateMetadata(loaded == null ? entry : loaded);
              measureNextSegment();
            });
  }

  private boolean isRequired(Archive archive) {
    return segments.stream()
        .anyMatch(held -> !held.isClosed() && archive.containsEpoch(held.replica.getId().epoch()));
  }

  private void updateMetadata(MetadataEntry entry) {
    Map<QuorumLogId, Segment> metadataById = new HashMap<>();
    entry.segments().forEach(segment -> metadataById.put(segment.getId(name), segment));
    for (HeldSegment held : segments) {
      if (!held.isClosed()) {
        held.metadata = metadataById.get(held.replica.getId());
      }
    }
  }

  private void measureNextSegment() {
    if (!remainingSegments.hasNext()) {
      onDone.run();
      return;
    }
    HeldSegment held = remainingSegments.next();
    if (precision == MeasurementPrecision.EXACT) {
      // A new consumer has no cursor, and does not hold what the other voters have released.
      QuorumRequest.readState(
          context,
          held.replica.getId(),
          TrafficClass.CONTROL,
          quorumState -> measureSegment(held, quorumState));
    } else {
      context
          .loop()
          .executeInGroup(
              SchedulingGroup.MAINTENANCE, () -> measureSegment(held, held.replica.getState()));
    }
  }

  /** A former member trims nothing, so no consumer is the cause of its records. */
  private void measureSegment(HeldSegment held, @Nullable ReplicaState segmentState) {
    Segment metadata = held.metadata;
    if (metadata == null
        || segmentState == null
        || segmentState.isDeleted()
        || held.replica.isRemoved()
        || !held.replica.getPartition().isVoter()) {
      measureNextSegment();
      return;
    }
    long trimIndex = Math.max(segmentState.trimIndex(), held.replica.getState().trimIndex());
    long endIndex = held.truncationIndex;
    long commitEndIndex = held.replica.getState().commit().end();
    long[] startIndexes =
        LongStream.of(startSequences)
            .map(sequence -> Math.max(trimIndex, sequence - metadata.startSequence()))
            .toArray();
    long[] indexes =
        LongStream.concat(LongStream.of(startIndexes), LongStream.of(endIndex))
            .filter(index -> index <= endIndex)
            .sorted()
            .distinct()
            .toArray();
    int segmentCount = metadata.isObsolete(metadata.getTruncationPoint(endIndex)) ? 1 : 0;
    held.measureSuffixes(
        context.store(),
        indexes,
        precision,
        sizesBytes -> {
          for (int position = 0; position < startIndexes.length; position++) {
            long startIndex = startIndexes[position];
            if (startIndex < endIndex) {
              onHeldSpace.accept(
                  consumers.get(position),
                  new HeldSpace(
                      segmentCount,
                      endIndex - startIndex,
                      sizesBytes[Arrays.binarySearch(indexes, startIndex)],
                      commitEndIndex - startIndex));
            }
          }
          measureNextSegment();
        });
  }
}
