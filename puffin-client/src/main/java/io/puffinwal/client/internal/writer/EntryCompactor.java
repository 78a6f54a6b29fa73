package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Trim;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.Segment;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * R27: shortens the first entry of an epoch. The opener does this, because an owner may close at
 * once. It is optional, so a failure or a timeout leaves the rest to the next opener. Single use.
 */
final class EntryCompactor {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** An open asks for released segments if the number of listed ones is a multiple of this. */
  private static final int RELEASE_INTERVAL = 4;

  /**
   * An open waits for its deletions from this number on. A segment that stays listed is deleted
   * again by every open, which recreates its expired tombstone.
   */
  private static final int MIN_AWAITED_DELETION_COUNT = 4;

  /** The largest archive, in entries of the greatest size. It bounds the cost of a merge. */
  private static final int MAX_ARCHIVE_ENTRY_COUNT = 16;

  private final ClusterView cluster;
  private final Scope parentScope;
  private final Scope scope;
  private final QuorumLogId metadataLogId;
  private final long tombstoneGeneration;
  private final SegmentCleaner cleaner;
  private final Consumer<MetadataEntry> onDone;
  private MetadataEntry entry;
  private int pendingCount;

  EntryCompactor(
      ClusterView cluster,
      Scope parentScope,
      QuorumLogId metadataLogId,
      long tombstoneGeneration,
      SegmentCleaner cleaner,
      MetadataEntry entry,
      Consumer<MetadataEntry> onDone) {
    this.cluster = cluster;
    this.parentScope = parentScope;
    this.metadataLogId = metadataLogId;
    this.tombstoneGeneration = tombstoneGeneration;
    this.cleaner = cleaner;
    this.entry = entry;
    this.onDone = onDone;
    scope = parentScope.createChild(failure -> {});
  }

  /** Passes the entry to {@code onDone}, usually during this call. */
  void start() {
    scope.addEndListener(
        () -> {
          if (!parentScope.isEnded()) {
            onDone.accept(cleaner.removeDeleted(entry));
          }
        });
    long retainedSequence = entry.retainedSequence();
    if (entry.segments().size() % RELEASE_INTERVAL == 0
        && retainedSequence < entry.committedTruncationPoint()) {
      loadArchives(archive -> archive.containsSequence(retainedSequence), this::releaseSegments);
    } else {
      selectItems();
    }
    if (!scope.isEnded()) {
      scope.addEndListener(cluster.getLoop().schedule(TIMEOUT.toNanos(), scope::end)::cancel);
    }
  }

  /** Passes the entry itself if an archive is unavailable. */
  private void loadArchives(Predicate<Archive> isRequired, Consumer<MetadataEntry> onLoaded) {
    cluster
        .createArchiveLoader(metadataLogId.name())
        .loadArchives(
            entry,
            isRequired,
            loaded -> {
              if (!scope.isEnded()) {
                onLoaded.accept(loaded == null ? entry : loaded);
              }
            });
  }

  /** R26: a released segment proves that no consumer holds an earlier record. */
  private void releaseSegments(MetadataEntry loaded) {
    long truncationPoint = entry.committedTruncationPoint();
    List<Segment> segments =
        loaded.segments().stream()
            .filter(segment -> !segment.isObsolete(entry.retainedSequence()))
            .filter(segment -> segment.isObsolete(truncationPoint))
            .filter(segment -> cluster.getCallRoute(segment.partition()).hasResponsiveQuorum())
            .limit(2 * RELEASE_INTERVAL)
            .toList();
    pendingCount = segments.size();
    if (segments.isEmpty()) {
      selectItems();
    }
    for (Segment segment : segments) {
      ReleaseTracker.checkRelease(
          cluster,
          scope,
          new Trim(segment.getId(metadataLogId.name()), segment.getCommit(truncationPoint)),
          isReleased -> {
            entry = isReleased ? entry.releaseBelow(segment.endSequence()) : entry;
            if (--pendingCount == 0) {
              selectItems();
            }
          });
    }
  }

  /** Keeps the newest eighth of a full entry, and always the segments of the last two epochs. */
  private void selectItems() {
    List<Segment> segments = entry.segments();
    int maxItemCount = cluster.getSettings().maxEntryItemCount();
    if (segments.size() + entry.history().ranges().size() <= maxItemCount) {
      // Only here, so that unanswered deletions cannot use up the timeout of an archive.
      cleaner.waitForDeletions(MIN_AWAITED_DELETION_COUNT, scope::end);
      return;
    }
    long[] epochs =
        LongStream.concat(
                segments.stream().mapToLong(Segment::epoch),
                entry.history().ranges().stream().mapToLong(EpochHistory.Range::epoch))
            .sorted()
            .toArray();
    int maxArchiveItemCount = MAX_ARCHIVE_ENTRY_COUNT * maxItemCount;
    long lastEpoch =
        Math.min(
            epochs[Math.min(epochs.length - maxItemCount / 8, maxArchiveItemCount) - 1],
            segments.get(Math.max(0, segments.size() - 2)).epoch() - 1);
    // Merging with every archive that is less than twice as large keeps their number logarithmic.
    Set<Archive> merged = new HashSet<>();
    int itemCount = entry.selectContent(lastEpoch).countItems();
    List<Archive> archives = entry.history().archives();
    for (int index = archives.size() - 1; index >= 0; index--) {
      Archive archive = archives.get(index);
      if (archive.countItems() >= 2 * itemCount
          || archive.countItems() + itemCount > maxArchiveItemCount) {
        break;
      }
      merged.add(archive);
      itemCount += archive.countItems();
    }
    loadArchives(merged::contains, loaded -> writeArchive(loaded, lastEpoch));
  }

  private void writeArchive(MetadataEntry loaded, long lastEpoch) {
    Archive.Content content = loaded.selectContent(lastEpoch);
    if (content.countItems() == 0) {
      entry = loaded.addArchive(lastEpoch, null);
      scope.end();
      return;
    }
    // Two histories (R22) can grant one epoch, and must not store different archives under one id.
    int ordinal =
        QuorumLogId.FIRST_ARCHIVE_ORDINAL + cluster.getLoop().getRandom().nextInt(1 << 28);
    Archive reference = content.createReference(entry.epoch(), ordinal);
    // A deletion may have postponed the expiry of an absorbed archive.
    long expirySeconds =
        entry.history().archives().stream()
            .filter(absorbed -> !loaded.history().archives().contains(absorbed))
            .mapToLong(Archive::expirySeconds)
            .reduce(reference.expirySeconds(), Math::max);
    Archive archive = reference.withExpirySeconds(expirySeconds);
    QuorumLogId id = archive.getId(metadataLogId);
    RecordBatch record =
        RecordBatch.create(id, 0, List.of(MetadataEntryCodec.encodeArchive(content)));
    Append append = new Append(id, id.epoch(), Position.ZERO, tombstoneGeneration, record);
    Runnable onCommit =
        () -> {
          entry = loaded.addArchive(lastEpoch, archive);
          scope.end();
        };
    new AppendCall(cluster, scope, id, archive.getCommit(), onCommit) {
      @Override
      protected Message createRequest(int zoneIndex) {
        return append;
      }
    }.start();
  }
}
