package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.StreamTable;
import io.puffinwal.client.internal.placement.LagMonitor;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.client.internal.quorum.TombstoneGenerationLease;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.CommitTracker;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.TombstoneGenerations;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.runtime.rpc.NodeChannel;
import org.jspecify.annotations.Nullable;

/**
 * R4, R5 and R10: sends a log's queued records to the voters of its open segment and counts their
 * acknowledgements. It retains nothing for a replica: one that lags receives the commit position
 * and the uncommitted records, and skips the rest (R6). Not thread-safe.
 */
final class SegmentAppender implements StreamTable.Handler {
  private final AppendScheduler scheduler;

  private final ClusterView cluster;
  private final Scope scope;
  private final AppendQueue queue;
  private final TombstoneGenerationLease lease;
  private final long epoch;

  private final long startSequence;
  private final Route route;
  private final CommitTracker tracker;
  private final SegmentStream stream;
  private final Retransmitter retransmitter;
  private final CommitAnnouncer.Entry announcement = new CommitAnnouncer.Entry(this);

  /** The membership that the records in flight were last evaluated under. */
  private Membership membership;

  private long commitIndex;
  private int unannouncedZones;
  private int subscribedZones;

  private @Nullable Runnable onDrained;
  private boolean isSendRequested;

  private boolean isWatched;
  private boolean isClosed;

  SegmentAppender(
      AppendScheduler scheduler,
      Scope scope,
      AppendQueue queue,
      TombstoneGenerationLease lease,
      QuorumLogId id,
      long startSequence) {
    this.scheduler = scheduler;
    this.scope = scope;
    this.queue = queue;
    this.lease = lease;

    epoch = id.epoch();

    this.startSequence = startSequence;

    cluster = scheduler.getCluster();
    route = cluster.getAppendRoute(id.partition());
    membership = route.getMembership();
    tracker = new CommitTracker(route.getZoneCount());
    long streamId = cluster.getStreams().register(this);
    stream = new SegmentStream(scheduler.getSender(), route, lease, id, streamId);
    retransmitter = new Retransmitter(this, stream, cluster, scope, queue, lease);
  }

  Route getRoute() {
    return route;
  }

  Retransmitter getRetransmitter() {
    return retransmitter;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /** Returns the index after the last sent record. */
  long getSentIndex() {
    return queue.getSentEnd() - startSequence;
  }

  boolean hasRecordsInFlight() {
    return getSentIndex() > commitIndex;
  }

  /**
   * Returns a mask of the zones whose voters have not acknowledged all records below {@code index}.
   */
  int findZonesBehind(long index) {
    return tracker.findZonesBehind(route.getMembership(), index);
  }

  long getEpoch() {
    return epoch;
  }

  /** Reads what sending a record reads; see {@link AppendPrefetcher}. */
  long prefetchForSend() {
    return commitIndex + stream.prefetchForSend() + retransmitter.prefetchFields();
  }

  /** Reads what a commit reads; see {@link AppendPrefetcher}. */
  long prefetchForCommit() {
    return commitIndex
        + tracker.prefetchFields()
        + retransmitter.prefetchFields()
        + announcement.prefetchFields()
        + queue.prefetchForCommit();
  }

  /** Asks the scheduler to call {@link #sendRecords}. */
  void requestSend() {
    if (!isSendRequested) {
      isSendRequested = true;
      scheduler.scheduleSend(this);
    }
  }

  /** Stops sending new records, and runs {@code callback} once all sent ones are committed. */
  void drain(Runnable callback) {
    onDrained = callback;
    checkDrained();
  }

  /** Announces the last commit position and ignores all further responses. */
  void close() {
    announceCommit(AppendSender.ALL_ZONES);
    isClosed = true;
    cluster.getStreams().unregister(stream.getStreamId());
  }

  /** Sends retransmissions and new records. The scheduler has checked the route's capacity. */
  void sendRecords() {
    isSendRequested = false;
    if (isClosed) {
      return;
    }
    if (TombstoneGenerations.isExpired(
        lease.getConfirmedTombstoneGeneration(), cluster.getState().tombstoneGeneration())) {
      lease.renew();
      return;
    }
    retransmitter.sendRetransmissions();
    if (onDrained == null) {
      sendNewRecords();
    }
  }

  /** Sends the commit position to the zones in {@code zoneMask} that have not received it. */
  void announceCommit(int zoneMask) {
    if ((unannouncedZones & zoneMask) != 0 && !isClosed) {
      stream.sendCommit(unannouncedZones & zoneMask, commitIndex);
      unannouncedZones &= ~zoneMask;
    }
  }

  /** Sends the commit position to all zones. The caller flushes the sender's batch. */
  void announceCommitInBatch() {
    if (unannouncedZones != 0 && !isClosed && stream.tryBatchCommit(commitIndex)) {
      unannouncedZones = 0;
    } else {
      announceCommit(AppendSender.ALL_ZONES);
    }
  }

  /**
   * Probes the voters if the commit position has stalled. Returns false once nothing is in flight.
   */
  boolean handleTick() {
    isWatched = !isClosed && hasRecordsInFlight();
    if (isWatched) {
      retransmitter.handleTick();
    }
    return isWatched;
  }

  /** Offers a sample for each voter that trails the others. */
  void offerLagSamples(LagMonitor monitor) {
    // Without a spare voter the commit position follows the slowest one, so compare with the
    // fastest.
    boolean hasSpareVoter = Integer.bitCount(route.getResponsiveZones()) > route.getQuorumSize();
    long index =
        hasSpareVoter
            ? commitIndex
            : Math.max(commitIndex, tracker.computeMaxAcknowledgedEnd(route.getMembership()));
    for (int zoneIndex = 0; zoneIndex < route.getZoneCount(); zoneIndex++) {
      NodeChannel channel = route.getChannel(zoneIndex);
      if (channel != null && !isClosed && isLagging(channel, index)) {
        monitor.offerSample(channel.getNodeId(), () -> isClosed || !isLagging(channel, index));
      }
    }
  }

  /** R17: counts the responses that were ahead of the old state, and catches up new voters. */
  void handleStateChange() {
    Membership previous = membership;
    membership = route.getMembership();
    if (isClosed || previous.generation() == membership.generation()) {
      return;
    }
    int changedZones = 0;
    for (int zoneIndex = 0; zoneIndex < route.getZoneCount(); zoneIndex++) {
      boolean isSame =
          previous.members().get(zoneIndex).equals(membership.members().get(zoneIndex));
      changedZones |= isSame ? 0 : 1 << zoneIndex;
    }
    advanceCommit();
    retransmitter.handleChangedMembers(changedZones);
  }

  @Override
  public void handleStreamMessage(NodeChannel channel, Message message) {
    int zoneIndex = route.findZoneIndex(channel);
    if (zoneIndex < 0) {
      return;
    }
    if (message instanceof AppendResponse response) {
      int zoneBit = 1 << zoneIndex;
      subscribedZones =
          response.hasSubscribers() ? subscribedZones | zoneBit : subscribedZones & ~zoneBit;
      Position acknowledged = response.acknowledged();
      if (acknowledged.epoch() == epoch) {
        tracker.recordAcknowledgement(
            zoneIndex, response.memberId(), response.generation(), acknowledged);
        if (acknowledged.end() > commitIndex) {
          advanceCommit();
        }
      }
      if (response.hasSubscribers() && (unannouncedZones & zoneBit) != 0) {
        scheduler.getAnnouncer().announceSoon(announcement, zoneBit);
      }
      handleResult(zoneBit, response);
    } else if (message instanceof Failure failure) {
      retransmitter.handleFailure(1 << zoneIndex, failure);
    }
  }

  private void handleResult(int zoneBit, AppendResponse response) {
    if (response.result() != Result.FENCED && response.result() != Result.DELETED) {
      retransmitter.handleResult(zoneBit, response.result());
    } else if (!isClosed) {
      scope.fail(
          AppendCall.createFencedException(stream.getSegmentId(), epoch, response.promisedEpoch()));
    }
  }

  private void advanceCommit() {
    long newCommitIndex = tracker.computeCommit(route.getMembership()).end();
    if (newCommitIndex <= commitIndex) {
      return;
    }
    // After a takeover or a roll, readers may subscribe just after the first append's response.
    int urgentZones = commitIndex == 0 ? AppendSender.ALL_ZONES : subscribedZones;
    commitIndex = newCommitIndex;

    unannouncedZones = (1 << route.getZoneCount()) - 1;
    scheduler.getAnnouncer().announceWhenIdle(announcement);
    if (urgentZones != 0) {
      scheduler.getAnnouncer().announceSoon(announcement, urgentZones);
    }
    retransmitter.handleCommit();
    queue.commitAppends(startSequence + commitIndex);
    if (queue.hasUnsent()) {
      requestSend();
    }
    checkDrained();
  }

  private void checkDrained() {
    if (onDrained != null && !isClosed && !hasRecordsInFlight()) {
      close();
      onDrained.run();
    }
  }

  private void sendNewRecords() {
    long firstIndex = getSentIndex();
    PendingAppend first = queue.getFirstUnsent();
    int count = 0;
    while (queue.tryMarkSent()) {
      count++;
    }
    if (count == 0) {
      return;
    }
    unannouncedZones = 0;
    stream.sendNewRecords(commitIndex, first, firstIndex, count);
    if (!isWatched) {
      isWatched = true;
      membership = route.getMembership();
      scheduler.watchAppender(this);
    }
  }

  private boolean isLagging(NodeChannel channel, long index) {
    int zoneIndex = route.findZoneIndex(channel);
    return zoneIndex >= 0 && (findZonesBehind(index) & (1 << zoneIndex)) != 0;
  }
}
