package io.puffinwal.server.replica;

import static java.util.Objects.requireNonNullElse;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.runtime.rpc.ArchiveLoader;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R22: compares the epoch ranges of two entries, of which one has archived the last epoch in which
 * the earlier entry has records. Entries that agree on that epoch share all history before it, so
 * older archives are not read. Not thread-safe.
 *
 * @param firstEpoch that epoch, or 0
 */
public record ArchiveComparison(
    QuorumLogId id,
    ReplicaState earlier,
    ReplicaState later,
    MetadataEntry earlierEntry,
    MetadataEntry laterEntry,
    long firstEpoch) {

  /** Returns null if the archives add nothing to {@link ConflictRules#areContradictory}. */
  public static @Nullable ArchiveComparison createIfNeeded(
      QuorumLogId id, ReplicaState earlier, ReplicaState later) {
    if (earlier.position().epoch() >= later.position().epoch()) {
      return null;
    }
    MetadataEntry earlierEntry = MetadataEntries.decodeEntry(earlier);
    return earlierEntry == null ? null : createIfNeeded(id, earlier, earlierEntry, later);
  }

  /** The same with the decoded entry of {@code earlier}, or its {@link #summarizeEarlierEntry}. */
  public static @Nullable ArchiveComparison createIfNeeded(
      QuorumLogId id, ReplicaState earlier, MetadataEntry earlierEntry, ReplicaState later) {
    MetadataEntry laterEntry =
        earlier.position().epoch() < later.position().epoch()
            ? MetadataEntries.decodeEntry(later)
            : null;
    if (laterEntry == null) {
      return null;
    }
    List<Archive> earlierArchives = earlierEntry.history().archives();
    List<Archive> laterArchives = laterEntry.history().archives();
    if (!earlierArchives.isEmpty()
        && !laterArchives.isEmpty()
        && earlierArchives.getLast().getId(id).equals(laterArchives.getLast().getId(id))) {
      return null;
    }
    List<EpochHistory.Range> ranges = earlierEntry.history().ranges();
    long archivedEpoch = earlierArchives.isEmpty() ? 0 : earlierArchives.getLast().lastEpoch();
    long firstEpoch = ranges.isEmpty() ? archivedEpoch : ranges.getLast().epoch();
    var comparison =
        new ArchiveComparison(id, earlier, later, earlierEntry, laterEntry, firstEpoch);
    return earlierArchives.stream().anyMatch(comparison::isRequired)
            || laterArchives.stream().anyMatch(comparison::isRequired)
        ? comparison
        : null;
  }

  /**
   * Returns {@code earlierEntry} in constant size: without segments, and with only its last range
   * and its last archive. The omitted epochs count as forgotten, so they contradict nothing.
   */
  public MetadataEntry summarizeEarlierEntry() {
    EpochHistory history = earlierEntry.history();
    List<Archive> archives = copyLastItem(history.archives());
    List<EpochHistory.Range> ranges = copyLastItem(history.ranges());
    long oldestEpoch =
        ranges.isEmpty() && !archives.isEmpty() ? archives.getLast().firstEpoch() : firstEpoch;
    return earlierEntry
        .withSegments(List.of())
        .withHistory(
            new EpochHistory(
                Math.max(history.oldestResolvableEpoch(), oldestEpoch), archives, ranges));
  }

  private static <T> List<T> copyLastItem(List<T> items) {
    return items.isEmpty() ? List.of() : List.of(items.getLast());
  }

  /** Returns true if {@code loadedLater}, from {@link #compareRanges}, lacks no needed archive. */
  public boolean isComplete(MetadataEntry loadedLater) {
    return loadedLater.findArchive(this::isRequired) == null;
  }

  /**
   * Stops the partition if the ranges contradict each other. Then passes the later entry with its
   * loaded archives to {@code onDone}, possibly during this call. An unavailable archive is not
   * compared. Nodes delete those of a replaced entry, but the caller must repeat a comparison that
   * is not {@link #isComplete}, with a current entry.
   */
  public void compareRanges(NodeContext context, Consumer<MetadataEntry> onDone) {
    // This node may be the only one that stores the archives of its history.
    var loader =
        new ArchiveLoader(
            context.cluster().getState(),
            id.name(),
            nodeId -> context.peers().getChannel(nodeId, TrafficClass.BULK));
    loadEntry(
        loader,
        earlierEntry,
        loadedEarlier ->
            loadEntry(
                loader,
                laterEntry,
                loadedLater -> {
                  if (ConflictRules.areRangesContradictory(loadedEarlier, loadedLater)) {
                    context.table().reportConflict(id, earlier, later);
                  }
                  onDone.accept(loadedLater);
                }));
  }

  private void loadEntry(
      ArchiveLoader loader, MetadataEntry entry, Consumer<MetadataEntry> onDone) {
    loader.loadArchives(
        entry, this::isRequired, loaded -> onDone.accept(requireNonNullElse(loaded, entry)));
  }

  private boolean isRequired(Archive archive) {
    return archive.lastEpoch() >= firstEpoch;
  }
}
