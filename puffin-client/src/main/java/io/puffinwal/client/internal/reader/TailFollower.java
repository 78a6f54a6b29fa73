package io.puffinwal.client.internal.reader;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.EntryDecoder;
import io.puffinwal.client.internal.quorum.PushSubscription;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The push side of a tailing stream: one subscription to the metadata log, which announces
 * takeovers and rolls, and one to the open segment. Not thread-safe.
 *
 * <p>While both exist it has no timer and sends nothing. A replica that is cut off from the writer
 * learns the commits from its peers (R19), and one that is cut off from those ends its
 * subscriptions.
 *
 * <p>A push ends the segment's subscription unless the stream {@link RecordStream#needsPushes}.
 */
final class TailFollower {
  /** Subscriptions that last this long reset the backoff. */
  private static final int STABLE_TICKS = 20;

  /** Spreads the renewals of busy tails, and the returns of tails that have left their zone. */
  private static final int MAX_RENEWAL_DELAY_TICKS = 100;

  /** The share of the read-ahead that a node may push; a process may tail thousands of logs. */
  private static final int CREDIT_DIVISOR = 8;

  /** The steps in which a tail leaves a voter whose connection stays saturated. */
  private enum RotationState {
    NONE,
    /** No credit is granted, so that the next voter repeats no push that is in flight. */
    DRAINING,
    /** The credit has outlasted the return interval, so the next push is the last one. */
    OVERDUE
  }

  private final ReadService service;
  private final ClusterView cluster;
  private final LogName name;
  private final Scope scope;
  private final RecordStream stream;
  private final int creditBytes;
  private final Backoff backoff = new Backoff(NodeChannel.TICK, Duration.ofSeconds(1));
  private @Nullable PushSubscription metadataLogSubscription;
  private @Nullable PushSubscription segmentSubscription;
  private int zoneOffset;
  private RotationState rotationState = RotationState.NONE;
  private long lastRetryTick;

  /** When a push is to renew the outdated tombstone generation, or 0. */
  private long renewalTick;

  private int usedCreditBytes;
  private long subscribedTombstoneGeneration;
  private EventLoop.@Nullable Timer retryTimer;
  private EventLoop.@Nullable Timer returnTimer;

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
    return !result.isDeleted() && receivesPushes();
  }

  /** Returns the newer of the views. */
  LogView mergeQueryResult(@Nullable LogView previous, LogView result) {
    if (previous == null) {
      return result;
    }
    boolean isNewer = !previous.metadataLogCommit().isAfter(result.metadataLogCommit());
    LogView merged =
        isNewer ? result.withEnd(previous.endSequence(), false) : previous.withConfirmation(result);
    checkSubscribedSegment(merged);
    return merged;
  }

  /** Subscribes from the stream's next sequence, which is in the open segment if there is one. */
  void subscribe() {
    if (retryTimer != null) {
      return;
    }

    LogView view = stream.getView();
    Segment segment = view.entry().findOpenSegment();
    subscribeToMetadataLog(view);
    if (segment == null) {
      // Only a query can prove the deletion, and one that was running may have missed it.
      scheduleRetry();
      return;
    }
    long startIndex = stream.getNextSequence() - segment.startSequence();
    usedCreditBytes = 0;
    rotationState = RotationState.NONE;
    if (!stream.needsPushes()) {
      return;
    }
    subscribedTombstoneGeneration = view.confirmedTombstoneGeneration();
    segmentSubscription =
        PushSubscription.subscribe(
            cluster,
            service.getSubscriptions(),
            new Subscribe(
                segment.getId(name),
                startIndex,
                subscribedTombstoneGeneration,
                creditBytes,
                stream.isCoalesced()),
            zoneOffset,
            new SegmentListener(segment));
    if (segmentSubscription == null) {
      scheduleRetry();
    }
  }

  /** Returns the credit of the delivered pushes. The stream has no undelivered records. */
  void continuePushes() {
    long tombstoneGeneration = stream.getView().confirmedTombstoneGeneration();
    boolean isDraining = rotationState == RotationState.DRAINING;
    int grantedBytes = isDraining ? 0 : usedCreditBytes;
    if (isDraining && usedCreditBytes >= creditBytes) {
      rotateVoter();
    } else if (segmentSubscription != null
        && (grantedBytes > creditBytes / 2
            || tombstoneGeneration > subscribedTombstoneGeneration)) {
      usedCreditBytes -= grantedBytes;
      subscribedTombstoneGeneration = tombstoneGeneration;
      segmentSubscription.grantCredit(grantedBytes, tombstoneGeneration);
    }
  }

  void close() {

    if (retryTimer != null) {
      retryTimer.cancel();
    }
    if (returnTimer != null) {
      returnTimer.cancel();
    }
    cancelSubscriptions();
  }

  /** R15. An idle tail lets its generation expire, and queries again when a record commits. */
  private void renewTombstoneGeneration() {
    if (stream.getView().confirmedTombstoneGeneration()
        >= cluster.getState().tombstoneGeneration()) {
      renewalTick = 0;
    } else if (renewalTick == 0) {
      renewalTick = cluster.getTick() + drawRenewalDelayTicks();
    } else if (cluster.getTick() >= renewalTick && !scope.isEnded()) {
      stream.renewView();
    }
  }

  /**
   * Returns to the preferred zone once its voter is responsive. While the current connection is
   * saturated, rotates through the voters instead, because another path may have recovered.
   */
  private void scheduleReturn() {
    returnTimer =
        cluster
            .getLoop()
            .schedule(
                (MAX_RENEWAL_DELAY_TICKS + drawRenewalDelayTicks()) * NodeChannel.TICK.toNanos(),
                this::tryReturn);
  }

  private void tryReturn() {
    Segment segment = stream.getView().entry().findOpenSegment();
    boolean isPreferredVoterSilent =
        segment != null
            && (cluster.getControlRoute(segment.partition()).getResponsiveZones()
                    & 1 << cluster.getPreferredZoneIndex(segment.getId(name)))
                == 0;
    // A push that is cancelled while it arrives would be sent again.
    boolean isReceiving = segmentSubscription != null && segmentSubscription.isReceivingMessage();
    if (!isPreferredVoterSilent && !isReceiving) {
      returnTimer = null;
      zoneOffset = 0;
      // No query runs until every voter has been tried again.
      backoff.resetDelay();
      cancelSubscriptions();
      scheduleRetry();
      return;
    }

    scheduleReturn();
    if (isReceiving && rotationState == RotationState.NONE) {
      rotationState = RotationState.DRAINING;
    } else if (rotationState != RotationState.NONE) {
      rotationState = isReceiving ? RotationState.OVERDUE : RotationState.NONE;
      // Grants the withheld credit.
      stream.advance();
    }
  }

  /** Subscribes at once, even below the known end: hedged page reads would duplicate records. */
  private void rotateVoter() {
    zoneOffset++;
    cancelSubscriptions();
    subscribe();
  }

  private int drawRenewalDelayTicks() {
    return 1 + cluster.getLoop().getRandom().nextInt(MAX_RENEWAL_DELAY_TICKS);
  }

  private void handleSubscriptionEnd(PushSubscription.EndCause cause) {
    if (cause != PushSubscription.EndCause.VIEW_OUTDATED && retryTimer == null) {
      zoneOffset++;
      if (returnTimer == null) {
        scheduleReturn();
      }
    }
    // An untried voter continues at the next sequence without a query, usually from its cache.
    boolean hasUntriedVoter = zoneOffset < cluster.getState().zones().size();
    if (cause != PushSubscription.EndCause.NODE_UNAVAILABLE || !hasUntriedVoter) {
      // The query finds a deletion, a truncation, or records that no replica pushes.
      stream.refreshView();
    }
    scheduleRetry();
  }

  private void scheduleRetry() {
    if (retryTimer == null && !scope.isEnded()) {
      if (cluster.getTick() - lastRetryTick >= STABLE_TICKS) {
        backoff.resetDelay();
      }
      retryTimer = backoff.scheduleRetry(cluster.getLoop(), this::retrySubscriptions);
    }
  }

  private void retrySubscriptions() {
    retryTimer = null;
    lastRetryTick = cluster.getTick();
    if (stream.getView().entry().isDeleted()) {
      stream.refreshView();
    }
    subscribeToMetadataLog(stream.getView());
    stream.advance();
  }

  private void subscribeToMetadataLog(LogView view) {
    if (metadataLogSubscription == null) {
      QuorumLogId id = cluster.getState().getMetadataLogId(name);
      Subscribe request = new Subscribe(id, view.metadataLogCommit().end(), 0, 0);
      metadataLogSubscription =
          PushSubscription.subscribe(
              cluster, service.getSubscriptions(), request, zoneOffset, new MetadataLogListener());
      if (metadataLogSubscription == null) {
        scheduleRetry();
      }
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

  void cancelSegmentSubscription() {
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
    public void handleEnd(PushSubscription.EndCause cause) {
      metadataLogSubscription = null;
      handleSubscriptionEnd(cause);
    }
  }

  private final class SegmentListener implements PushSubscription.Listener {
    private final Segment segment;

    SegmentListener(Segment segment) {
      this.segment = segment;
    }

    @Override
    public void handlePush(RecordBatch records) {
      PageCharge charge = stream.tryAdmitPush(records.getSizeBytes());
      if (charge == null) {
        cancelSegmentSubscription();
        stream.setView(
            stream.getView().withEnd(segment.startSequence() + records.getEndIndex(), false));
        return;
      }
      usedCreditBytes += records.getSizeBytes();
      stream.addRecords(
          service.convertRecords(name, stream.getLatestEntry(), segment, records), charge);
      if (!stream.needsPushes()) {
        cancelSegmentSubscription();
      } else if (rotationState == RotationState.OVERDUE) {
        rotateVoter();
      }
      stream.advance();
      renewTombstoneGeneration();
    }

    @Override
    public void handleEnd(PushSubscription.EndCause cause) {
      segmentSubscription = null;
      handleSubscriptionEnd(cause);
    }
  }
}
