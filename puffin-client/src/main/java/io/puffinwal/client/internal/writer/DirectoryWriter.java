package io.puffinwal.client.internal.writer;

import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.client.internal.quorum.EraLease;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.metadatalog.DirectoryEntry;
import io.puffinwal.protocol.metadatalog.DirectoryEntryCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Commits the changes that a log's owner makes to its directory entry. At most one entry is in
 * flight, and the changes made meanwhile share the next one. Not thread-safe.
 */
final class DirectoryWriter {
  private final ClusterView cluster;
  private final Scope scope;
  private final QuorumLogId directoryId;
  private final EraLease lease;
  private final SegmentCleaner cleaner;
  private DirectoryEntry committedEntry;
  private Position commit;

  /** The committed entry with all changes so far. */
  private DirectoryEntry latestEntry;

  /** The callbacks of the changes that are not in flight yet. */
  private List<Runnable> waitingCallbacks = List.of();

  private boolean isInFlight;

  DirectoryWriter(ClusterView cluster, Scope scope, LogOpener.OpenedLog log, EraLease lease) {
    this.cluster = cluster;
    this.scope = scope;
    this.lease = lease;
    directoryId = log.directoryId();
    cleaner = new SegmentCleaner(cluster, directoryId.name());
    committedEntry = log.entry();
    latestEntry = log.entry();
    commit = log.position();
  }

  /** Commits {@code entry} at {@code position}, or fails {@code scope}. */
  static void appendEntry(
      ClusterView cluster,
      Scope scope,
      QuorumLogId directoryId,
      DirectoryEntry entry,
      Position position,
      Position commit,
      Runnable onCommit) {
    byte[] payload = DirectoryEntryCodec.encode(entry);
    if (payload.length > Limits.MAX_RECORD_BYTES) {
      scope.fail(
          new RequestRefusedException(
              "Log has too many retained segments: log=%s segmentCount=%d entryBytes=%d limit=%d"
                  .formatted(
                      directoryId.name(),
                      entry.segments().size(),
                      payload.length,
                      Limits.MAX_RECORD_BYTES)));
      return;
    }
    RecordBatch record = RecordBatch.create(directoryId, position.end() - 1, List.of(payload));
    Append append = new Append(directoryId, position.epoch(), commit, 0, record);
    new AppendCall(cluster, scope, directoryId, position, zoneIndex -> append, onCommit).start();
  }

  DirectoryEntry getCommittedEntry() {
    return committedEntry;
  }

  /** Applies {@code change}, and runs {@code onCommit} once an entry with it is committed. */
  void updateEntry(UnaryOperator<DirectoryEntry> change, Runnable onCommit) {
    addChange(change, onCommit);
    sendEntry();
  }

  /** Like {@link #updateEntry}, but leaves the change for the next {@link #sendEntry}. */
  void addChange(UnaryOperator<DirectoryEntry> change, Runnable onCommit) {
    latestEntry = change.apply(latestEntry);
    if (waitingCallbacks.isEmpty()) {
      waitingCallbacks = new ArrayList<>();
    }
    waitingCallbacks.add(onCommit);
  }

  /** R14: trims and deletes what the committed entry allows and is not done or in progress. */
  void cleanSegments() {
    cleaner.deleteSegments(committedEntry);
    cleaner.trimSegment(committedEntry);
  }

  /** Sends the waiting changes, if any, unless an entry is in flight. */
  void sendEntry() {
    if (isInFlight || waitingCallbacks.isEmpty() || scope.isEnded()) {
      return;
    }
    isInFlight = true;
    DirectoryEntry entry =
        cleaner.removeDeleted(latestEntry).confirmTruncation(committedEntry.truncationPoint());
    latestEntry = entry;
    List<Runnable> callbacks = waitingCallbacks;
    waitingCallbacks = List.of();
    Position position = new Position(commit.epoch(), commit.end() + 1);
    long era = cluster.getState().era();
    appendEntry(
        cluster,
        scope,
        directoryId,
        entry,
        position,
        commit,
        () -> {
          committedEntry = entry;
          commit = position;
          lease.confirm(era);
          cleanSegments();
          callbacks.forEach(Runnable::run);
          isInFlight = false;
          sendEntry();
        });
  }
}
