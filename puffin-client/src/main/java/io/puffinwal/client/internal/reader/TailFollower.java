package io.puffinwal.client.internal.reader;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.client.internal.quorum.EntryDecoder;
import io.puffinwal.client.internal.quorum.PushSubscription;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.rpc.NodeChannel;
import org.jspecify.annotations.Nullable;

/**
 * The push side of a tailing stream: one subscription to the metadata log, which announces
 * takeovers and rolls, and one to the open segment. Not thread-safe.
 *
 * <p>A replica that is cut off from the writer pushes nothing and reports no error. So a silent
 * stream queries a quorum, at growing intervals, and changes replicas if it has missed anything.
 */
final class TailFollower implements Watcher {
  private static final int MIN_SILENT_TICKS = 20;
  private static final int MAX_SILENT_TICKS = 160;
  private static final int MAX_RENEWAL_DELAY_TICKS = 100;

  /** The share of the read-ahead that a node may push; a process may tail thousands of logs. */
  private static final int CREDIT_DIVISOR = 8;

  private final ReadService service;
  private final ClusterView cluster;
  private final LogName name;
  private final Scope scope;
  private final RecordStream stream;
  private final int creditBytes;
  private @Nullable PushSubscription metadataLogSubscription;
  private @Nullable PushSubscription segmentSubscription;
  private int zoneOffset;
  private int usedCreditBytes;
  private long subscribedTombstoneGeneration;
  private int silentTicks;
  private int maxSilentTicks = MIN_SILENT_TICKS;
  private long renewalTick = Long.MAX_VALUE;
  private long nextSubscribeTick;
  private boolean isWatching;

  TailFollower(ReadService service, LogName name, Scope scope, RecordStream stream) {
    this.service = service;
    this.name = name;
    this.scope = scope;
    this.stream = stream;
    cluster = service.getCluster();
    creditBytes = Math.max(1, cluster.getSettings().readAheadBytes() / CREDIT_DIVISOR);
  }

  boolean receivesPushes() {
    return segmentSubscription != null;
  }

  /** Returns true if pushes are flowing, so that {@code result} may merely have overtaken them. */
  boolean mayStillReceive(LogView result) {
    return !result.isDeleted() && receivesPushes() && silentTicks < MIN_SILENT_TICKS;
  }

  /** Returns the newer of the views, and leaves a replica that has failed to push something. */
  LogView mergeQueryResult(@Nullable LogView previous, LogView result) {
    if (previous == null) {
      return result;
    }
    boolean isNewer = !previous.metadataLogCommit().isAfter(result.metadataLogCommit());
    LogView merged = isNewer ? result.withEnd(previous.endSequence(), false) : previous;
    if (silentTicks >= MIN_SILENT_TICKS
        && receivesPushes()
        && merged.endSequence() > stream.getNextSequence()) {
      zoneOffset++;
      cancelSubscriptions();
    }
    checkSubscribedSegment(merged);
    return merged;
  }

  /** Subscribes from the stream's next sequence, which is at or after the known end. */
  void subscribe() {
    if (!isWatching) {
      isWatching = true;
      cluster.addWatcher(this);
    }
    LogView view = stream.getView();
    Segment segment = view.entry().findOpenSegment();
    subscribeToMetadataLog(view);
    if (segment == null || cluster.getTick() < nextSubscribeTick) {
      return;
    }
    long startIndex = stream.getNextSequence() - segment.startSequence();
    usedCreditBytes = 0;
    subscribedTombstoneGeneration = view.confirmedTombstoneGeneration();
    segmentSubscription =
        PushSubscription.subscribe(
            cluster,
            new Subscribe(
                segment.getId(name), startIndex, subscribedTombstoneGeneration, creditBytes),
            zoneOffset,
            new SegmentListener(segment));
  }

  /** Returns the credit of the delivered pushes. The stream has no undelivered records. */
  void continuePushes() {
    long tombstoneGeneration = stream.getView().confirmedTombstoneGeneration();
    if (segmentSubscription != null
        && (usedCreditBytes > creditBytes / 2
            || tombstoneGeneration > subscribedTombstoneGeneration)) {
      int grantedBytes = usedCreditBytes;
      usedCreditBytes = 0;
      subscribedTombstoneGeneration = tombstoneGeneration;
      segmentSubscription.grantCredit(grantedBytes, tombstoneGeneration);
    }
  }

  void close() {
    cluster.removeWatcher(this);
    cancelSubscriptions();
  }

  @Override
  public void handleTick() {
    if (scope.isEnded()) {
      return;
    }
    if (metadataLogSubscription != null && !metadataLogSubscription.checkChannel()) {
      cancelMetadataLogSubscription();
    }
    subscribeToMetadataLog(stream.getView());
    // Another voter continues at the next sequence without a query, usually from its cache.
    if (segmentSubscription != null && !segmentSubscription.checkChannel()) {
      // A non-zero offset makes renewTombstoneGeneration return to the preferred zone.
      zoneOffset = Math.max(zoneOffset, 1);
      cancelSegmentSubscription();
    }
    if (segmentSubscription == null) {
      stream.advance();
    }
    if (++silentTicks % maxSilentTicks == 0) {
      maxSilentTicks = Math.min(MAX_SILENT_TICKS, 2 * maxSilentTicks);
      stream.refreshView();
    }
    renewTombstoneGeneration();
  }

  @Override
  public void handleReconnect(NodeChannel channel) {
    if (metadataLogSubscription != null) {
      metadataLogSubscription.handleReconnect(channel);
    }
    if (segmentSubscription != null) {
      segmentSubscription.handleReconnect(channel);
    }
  }

  private void renewTombstoneGeneration() {
    if (stream.getView().confirmedTombstoneGeneration()
        >= cluster.getState().tombstoneGeneration()) {
      renewalTick = Long.MAX_VALUE;
    } else if (renewalTick == Long.MAX_VALUE) {
      renewalTick =
          cluster.getTick() + cluster.getLoop().getRandom().nextInt(MAX_RENEWAL_DELAY_TICKS);
    } else if (cluster.getTick() >= renewalTick) {
      stream.refreshView();
      if (zoneOffset != 0) {
        // The preferred zone may have recovered since the stream left it.
        zoneOffset = 0;
        cancelSubscriptions();
      }
    }
  }

  private void subscribeToMetadataLog(LogView view) {
    if (metadataLogSubscription == null) {
      QuorumLogId id = cluster.getState().getMetadataLogId(name);
      Subscribe request = new Subscribe(id, view.metadataLogCommit().end(), 0, 0);
      metadataLogSubscription =
          PushSubscription.subscribe(cluster, request, zoneOffset, new MetadataLogListener());
    }
  }

  private void checkSubscribedSegment(LogView view) {
    Segment segment = view.entry().findOpenSegment();
    if (segmentSubscription != null
        && (segment == null || !segment.getId(name).equals(segmentSubscription.getId()))) {
      cancelSegmentSubscription();
    }
  }

  private void cancelSubscriptions() {
    cancelMetadataLogSubscription();
    cancelSegmentSubscription();
  }

  private void cancelMetadataLogSubscription() {
    if (metadataLogSubscription != null) {
      metadataLogSubscription.cancel();
      metadataLogSubscription = null;
    }
  }

  private void cancelSegmentSubscription() {
    if (segmentSubscription != null) {
      segmentSubscription.cancel();
      segmentSubscription = null;
    }
  }

  private final class MetadataLogListener implements PushSubscription.Listener {
    @Override
    public void handlePush(RecordBatch records) {
      MetadataEntry entry = EntryDecoder.decodeOrFail(records, cluster, scope);
      if (entry == null) {
        return;
      }
      LogView view = stream.getView();
      Position position = new Position(entry.epoch(), records.getEndIndex());
      // A lagging replica may push an entry that precedes the view's unproven one.
      boolean isOlder =
          entry.epoch() < view.entry().epoch()
              || entry.getKnownEndSequence() < view.entry().getKnownEndSequence();
      if (position.isAfter(view.metadataLogCommit()) && !isOlder) {
        LogView newView = view.withCommittedEntry(entry, position);
        checkSubscribedSegment(newView);
        stream.setView(newView);
      }
    }

    @Override
    public void handleEnd() {
      metadataLogSubscription = null;
    }
  }

  private final class SegmentListener implements PushSubscription.Listener {
    private final Segment segment;

    SegmentListener(Segment segment) {
      this.segment = segment;
    }

    @Override
    public void handlePush(RecordBatch records) {
      silentTicks = 0;
      maxSilentTicks = MIN_SILENT_TICKS;
      usedCreditBytes += records.getSizeBytes();
      stream.addRecords(service.convertRecords(segment, records));
      stream.advance();
    }

    /** The query finds a deletion, a truncation, or records that only other replicas store. */
    @Override
    public void handleEnd() {
      segmentSubscription = null;
      nextSubscribeTick = cluster.getTick() + 1;
      stream.refreshView();
    }
  }
}
