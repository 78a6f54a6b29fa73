package io.puffinwal.client.internal.writer;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.client.internal.quorum.ReservationCall;
import io.puffinwal.client.internal.quorum.StatusCall;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Commits the changes that a log's owner makes to its metadata entry. At most one entry is in
 * flight, and the changes made meanwhile share the next one. Not thread-safe.
 */
final class MetadataLogWriter {
  private final ClusterView cluster;
  private final Scope scope;
  private final QuorumLogId metadataLogId;
  private final SegmentCleaner cleaner;
  private volatile MetadataEntry committedEntry;
  private Position commit;

  /** The committed entry with all changes so far. */
  private MetadataEntry latestEntry;

  /** The callbacks of the changes that are not in flight yet. */
  private List<Runnable> waitingCallbacks = List.of();

  private List<Runnable> inFlightCallbacks = List.of();

  /** The scope of the entry in flight, if any. */
  private @Nullable Scope inFlightScope;

  /** The entries since the committed one that may have been sent. Only R29 makes them several. */
  private List<MetadataEntry> sentEntries = List.of();

  private boolean isSuspended;
  private boolean hasSeenCloneEntry;
  private boolean mayEntryBeLost;

  /** The end that the last recovery has reserved, or 0. */
  private long reservedEnd;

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
      protected boolean isRefusalFinal(
          Vote<AppendResponse> refusal, List<Vote<AppendResponse>> votes) {
        // An opener, whose epoch has no commit yet, retries above any promise that it meets.
        return commit.epoch() < position.epoch()
            || refusal.response().promisedEpoch() <= position.epoch()
            || isFenced(votes, vote -> vote.response().promisedEpoch() > position.epoch());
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

  boolean hasWaitingChanges() {
    return !waitingCallbacks.isEmpty();
  }

  /** R29: sends nothing more until {@link #resume}, whose entry includes all pending changes. */
  void suspend() {
    isSuspended = true;
    if (inFlightScope != null) {
      inFlightScope.end();
      inFlightScope = null;
      List<Runnable> callbacks = new ArrayList<>(inFlightCallbacks);
      callbacks.addAll(waitingCallbacks);
      waitingCallbacks = callbacks;
      inFlightCallbacks = List.of();
    }
  }

  /**
   * R29: reserves an end, because a clone may have used the next one, and passes it on with the
   * segments that may be open.
   */
  void reserveEnd(Scope callScope, ObjLongConsumer<List<Segment>> onReserved) {
    ReservationCall.reserveEnd(
        cluster,
        callScope,
        metadataLogId,
        commit.epoch(),
        (grants, end) -> {
          if (checkDonor(grants)) {
            onReserved.accept(listUnsettledSegments(StatusCall.selectDonor(grants)), end);
          }
        });
  }

  /** Like {@link #updateEntry}, at an {@code end} from {@link #reserveEnd}. */
  void resume(UnaryOperator<MetadataEntry> change, long end, Runnable onCommit) {
    isSuspended = false;
    reservedEnd = end;
    updateEntry(change, onCommit);
  }

  /** R29: returns true once a donor has had an entry of another process of this epoch. */
  boolean hasSeenCloneEntry() {
    return hasSeenCloneEntry;
  }

  /** Like {@link #hasSeenCloneEntry}, including {@code donor}. */
  boolean hasCloneEntry(ReplicaState donor) {
    hasSeenCloneEntry |=
        donor.position().epoch() == commit.epoch()
            && donor.position().isAfter(commit)
            && findOwnEntry(donor) == null;
    return hasSeenCloneEntry;
  }

  /** R29: returns true if {@code entry} lists a segment that another process of this epoch made. */
  boolean hasCloneSegment(MetadataEntry entry) {
    Segment open = committedEntry.findOpenSegment();
    return open != null
        && entry.segments().stream()
            .filter(segment -> segment.epoch() == open.epoch())
            .filter(segment -> segment.ordinal() > open.ordinal())
            .anyMatch(
                segment ->
                    latestEntry.segments().stream()
                        .noneMatch(
                            own ->
                                own.epoch() == open.epoch() && own.ordinal() == segment.ordinal()));
  }

  private List<Segment> listUnsettledSegments(ReplicaState donor) {
    MetadataEntry donorEntry = findOwnEntry(donor);
    Segment open = (donorEntry == null ? committedEntry : donorEntry).findOpenSegment();
    return open == null
        ? List.of()
        : latestEntry.segments().stream()
            .filter(
                segment -> segment.epoch() == open.epoch() && segment.ordinal() >= open.ordinal())
            .toList();
  }

  private @Nullable MetadataEntry findOwnEntry(ReplicaState donor) {
    byte[] payload = donor.copyEntryPayload();
    return Stream.concat(Stream.of(committedEntry), sentEntries.stream())
        .filter(entry -> Arrays.equals(MetadataEntryCodec.encode(entry), payload))
        .findFirst()
        .orElse(null);
  }

  /** R22: returns the cause that stops this owner if nodes have lost what it has committed. */
  ClosedException createLossFailure() {
    return new ClosedException(
        "Writer stopped, because its log has lost acknowledged writes: logName=%s epoch=%d. Open and replay the log to rebuild the state."
            .formatted(metadataLogId.name(), commit.epoch()));
  }

  /**
   * R26: if the committed entry is lost, the surviving one may need the segments that are obsolete
   * in it. They are therefore kept until the next commit.
   */
  void recordPossibleLoss() {
    mayEntryBeLost = true;
  }

  void deleteObsoleteSegments() {
    if (!mayEntryBeLost) {
      cleaner.deleteSegments(committedEntry);
    }
  }

  /** Sends the waiting changes, if any, unless an entry is in flight. */
  private void sendEntry() {
    if (inFlightScope != null || isSuspended || waitingCallbacks.isEmpty() || scope.isEnded()) {
      return;
    }
    Scope entryScope = scope.createChild();
    inFlightScope = entryScope;
    MetadataEntry entry =
        cleaner.removeDeleted(latestEntry).confirmTruncation(committedEntry.truncationPoint());
    latestEntry = entry;
    inFlightCallbacks = waitingCallbacks;
    waitingCallbacks = List.of();
    sentEntries = Stream.concat(sentEntries.stream(), Stream.of(entry)).toList();
    long end = Math.max(reservedEnd, commit.end() + 1);
    commitEntry(entryScope, entry, end);
  }

  /**
   * R25: the next entry includes every entry of this process, but none of a clone (R29). Returns
   * false after failing the scope if the donor has one of those, or lacks the committed entry
   * (R22).
   */
  private boolean checkDonor(List<Vote<StatusResponse>> grants) {
    ReplicaState donor = StatusCall.selectDonor(grants);
    if (hasCloneEntry(donor)) {
      scope.fail(AppendCall.createFencedException(metadataLogId, commit.epoch(), 0));
    } else if (commit.isAfter(donor.position())
        || (commit.equals(donor.position()) && findOwnEntry(donor) == null)) {
      scope.fail(createLossFailure());
    }
    return !scope.isEnded();
  }

  private void commitEntry(Scope entryScope, MetadataEntry entry, long end) {
    Position position = new Position(commit.epoch(), end);
    appendEntry(
        cluster,
        entryScope,
        metadataLogId,
        entry,
        position,
        commit,
        () -> {
          committedEntry = entry;
          commit = position;
          sentEntries = List.of();
          mayEntryBeLost = false;
          deleteObsoleteSegments();
          inFlightCallbacks.forEach(Runnable::run);
          inFlightCallbacks = List.of();
          inFlightScope = null;
          sendEntry();
        },
        (grants, laterEnd) -> {
          if (checkDonor(grants)) {
            commitEntry(entryScope, entry, laterEnd);
          }
        });
  }
}
