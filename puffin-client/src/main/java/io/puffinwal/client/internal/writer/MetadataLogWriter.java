package io.puffinwal.client.internal.writer;

import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.client.internal.quorum.ReservationCall;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;

/**
 * Commits the changes that a log's owner makes to its metadata entry. At most one entry is in
 * flight, and the changes made meanwhile share the next one. Not thread-safe.
 */
final class MetadataLogWriter {
  private final ClusterView cluster;
  private final Scope scope;
  private final QuorumLogId metadataLogId;
  private final SegmentCleaner cleaner;
  private MetadataEntry committedEntry;
  private Position commit;

  /** The committed entry with all changes so far. */
  private MetadataEntry latestEntry;

  /** The callbacks of the changes that are not in flight yet. */
  private List<Runnable> waitingCallbacks = List.of();

  private boolean isInFlight;

  /** {@code onCleanupDue} requests a later call of {@link #deleteObsoleteSegments}. */
  MetadataLogWriter(ClusterView cluster, Scope scope, OpenedLog log, Runnable onCleanupDue) {
    this.cluster = cluster;
    this.scope = scope;
    metadataLogId = log.metadataLogId();
    cleaner = new SegmentCleaner(cluster, metadataLogId.name(), onCleanupDue);
    committedEntry = log.entry();
    latestEntry = log.entry();
    commit = log.position();
  }

  /**
   * Commits {@code entry} at {@code position}, or fails {@code scope}.
   *
   * @param onReserved if a node's recovery has reserved a later end (R25), receives the grants of a
   *     new reservation and its end, and {@code onCommit} does not run
   */
  static void appendEntry(
      ClusterView cluster,
      Scope scope,
      QuorumLogId metadataLogId,
      MetadataEntry entry,
      Position position,
      Position commit,
      Runnable onCommit,
      ObjLongConsumer<List<Vote<StatusResponse>>> onReserved) {
    byte[] payload = MetadataEntryCodec.encode(entry);
    if (payload.length > Limits.MAX_RECORD_BYTES) {
      scope.fail(
          new RequestRefusedException(
              "Log has too many retained segments: log=%s segmentCount=%d entryBytes=%d limit=%d"
                  .formatted(
                      metadataLogId.name(),
                      entry.segments().size(),
                      payload.length,
                      Limits.MAX_RECORD_BYTES)));
      return;
    }
    RecordBatch record = RecordBatch.create(metadataLogId, position.end() - 1, List.of(payload));
    Append append = new Append(metadataLogId, position.epoch(), commit, 0, record);
    new AppendCall(cluster, scope, metadataLogId, position, onCommit) {
      @Override
      protected Message createRequest(int zoneIndex) {
        return append;
      }

      @Override
      protected void handleRefusal(long promise) {
        if (promise > position.epoch()) {
          super.handleRefusal(promise);
        } else {
          finish();
          ReservationCall.reserveEnd(cluster, scope, metadataLogId, position.epoch(), onReserved);
        }
      }
    }.start();
  }

  MetadataEntry getCommittedEntry() {
    return committedEntry;
  }

  /** Applies {@code change}, and runs {@code onCommit} once an entry with it is committed. */
  void updateEntry(UnaryOperator<MetadataEntry> change, Runnable onCommit) {

    latestEntry = change.apply(latestEntry);
    if (waitingCallbacks.isEmpty()) {
      waitingCallbacks = new ArrayList<>(1);
    }
    waitingCallbacks.add(onCommit);
    sendEntry();
  }

  void deleteObsoleteSegments() {
    cleaner.deleteSegments(committedEntry);
  }

  /** Sends the waiting changes, if any, unless an entry is in flight. */
  private void sendEntry() {
    if (isInFlight || waitingCallbacks.isEmpty() || scope.isEnded()) {
      return;
    }
    isInFlight = true;
    MetadataEntry entry =
        cleaner.removeDeleted(latestEntry).confirmTruncation(committedEntry.truncationPoint());
    latestEntry = entry;
    List<Runnable> callbacks = waitingCallbacks;
    waitingCallbacks = List.of();
    commitEntry(entry, commit.end() + 1, callbacks);
  }

  /**
   * A recovery can only have chosen an entry of this owner, and {@code entry} includes them all.
   */
  private void commitEntry(MetadataEntry entry, long end, List<Runnable> callbacks) {
    Position position = new Position(commit.epoch(), end);
    appendEntry(
        cluster,
        scope,
        metadataLogId,
        entry,
        position,
        commit,
        () -> {
          committedEntry = entry;
          commit = position;
          deleteObsoleteSegments();
          callbacks.forEach(Runnable::run);
          isInFlight = false;
          sendEntry();
        },
        (grants, reservedEnd) -> commitEntry(entry, reservedEnd, callbacks));
  }
}
