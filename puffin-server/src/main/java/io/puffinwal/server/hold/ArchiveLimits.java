package io.puffinwal.server.hold;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.server.replica.MetadataEntries;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Replica;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * R26, R27: computes how far a cursor releases the segments of an archive. Segments ascend, so it
 * keeps only the one at the cursor, and a stopped consumer causes one read. Not thread-safe.
 */
final class ArchiveLimits {
  /** The first segment of {@code archive} that ends after {@code sequence}. */
  private record Boundary(Archive archive, long sequence, Segment segment) {
    boolean appliesTo(Archive queriedArchive, long cursor) {
      return archive.equals(queriedArchive) && sequence <= cursor && cursor < segment.endSequence();
    }
  }

  private final NodeContext context;
  private final Map<Replica, Boundary> boundariesByMetadataLog = new WeakHashMap<>();
  private final Set<Replica> loadingMetadataLogs = new HashSet<>();

  ArchiveLimits(NodeContext context) {
    this.context = context;
  }

  /** Returns the index below which {@code id} is released, or -1 until the archive is read. */
  long computeLimit(
      Replica metadataLog, MetadataEntry entry, Archive archive, QuorumLogId id, long cursor) {
    if (cursor >= archive.endSequence()) {
      return Long.MAX_VALUE;
    }
    if (cursor <= archive.startSequence()) {
      return 0;
    }
    Boundary boundary = boundariesByMetadataLog.get(metadataLog);
    if (boundary == null || !boundary.appliesTo(archive, cursor)) {
      if (loadingMetadataLogs.add(metadataLog)) {
        loadBoundary(metadataLog, entry, archive, cursor);
      }
      return -1;
    }
    Segment segment = boundary.segment;
    long order =
        id.epoch() == segment.epoch()
            ? id.ordinal() - segment.ordinal()
            : id.epoch() - segment.epoch();
    return order < 0
        ? Long.MAX_VALUE
        : order == 0 ? Math.max(0, cursor - segment.startSequence()) : 0;
  }

  private void loadBoundary(
      Replica metadataLog, MetadataEntry entry, Archive archive, long cursor) {
    MetadataEntries.createArchiveLoader(context, metadataLog.getId().name())
        .loadArchives(
            entry,
            archive::equals,
            loaded -> {
              loadingMetadataLogs.remove(metadataLog);
              if (loaded != null) {
                loaded.segments().stream()
                    .filter(segment -> archive.containsEpoch(segment.epoch()))
                    .filter(segment -> segment.endSequence() > cursor)
                    .findFirst()
                    .map(segment -> new Boundary(archive, cursor, segment))
                    .ifPresent(boundary -> boundariesByMetadataLog.put(metadataLog, boundary));
              }
            });
  }
}
