package io.puffinwal.client.internal.writer;

import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.TombstoneGenerationLease;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.runtime.rpc.NodeChannel;

/**
 * R4: gets a segment's uncommitted records to the voters that have refused, lost or never received
 * them. Every {@code int} named after zones is a mask with one bit per zone. Not thread-safe.
 */
final class Retransmitter {
  private static final int FIRST_PROBE_TICKS = 4;
  private static final int MAX_PROBE_TICKS = 20;

  private final SegmentAppender appender;
  private final SegmentStream stream;
  private final ClusterView cluster;
  private final Scope scope;
  private final AppendQueue queue;
  private final TombstoneGenerationLease lease;

  private int resendZones;
  private boolean isProbeDue;

  /** Zones that were sent the tail after a GAP, and whose further GAPs are about older appends. */
  private int repairedZones;

  private int fullZones;
  private int expiredZones;
  private int refusingZones;
  private int stalledTicks;
  private int probeTicks = FIRST_PROBE_TICKS;

  Retransmitter(
      SegmentAppender appender,
      SegmentStream stream,
      ClusterView cluster,
      Scope scope,
      AppendQueue queue,
      TombstoneGenerationLease lease) {
    this.appender = appender;
    this.stream = stream;
    this.cluster = cluster;
    this.scope = scope;
    this.queue = queue;
    this.lease = lease;
  }

  /** Loads the fields into the CPU cache. The result has no meaning. */
  long prefetchFields() {
    return (long) resendZones + probeTicks;
  }

  /** Sends the uncommitted records to the zones in {@code zoneMask} again. */
  void requestResend(int zoneMask) {
    if (appender.hasRecordsInFlight()) {
      resendZones |= zoneMask;
    }
    appender.requestSend();
  }

  /** Sends what has been requested since the last call. */
  void sendRetransmissions() {
    if (resendZones != 0) {
      resendTail();
    }
    if (isProbeDue) {
      probeVoters();
    }
  }

  void handleCommit() {
    stalledTicks = 0;
    probeTicks = FIRST_PROBE_TICKS;
    queue.setStorageFull(false);
  }

  /** Probes the voters if the commit position has stalled. Called while records are in flight. */
  void handleTick() {
    if (++stalledTicks >= probeTicks) {
      stalledTicks = 0;
      probeTicks = Math.min(MAX_PROBE_TICKS, 2 * probeTicks);
      cluster.suspectStaleState();
      updateStorageFull();
      checkChannelRefusals();
      isProbeDue = true;
      requestResend(fullZones);
    }
  }

  /** Forgets the refusals of the previous members of {@code zoneMask}, and catches up new ones. */
  void handleChangedMembers(int zoneMask) {
    clearRefusals(zoneMask);
    requestResend(zoneMask);
  }

  /** Resumes after the confirmed tombstone generation has advanced. */
  void handleRenewedTombstoneGeneration() {
    requestResend(expiredZones);
    expiredZones = 0;
  }

  /** Handles the result of an append, unless that result fences the writer. */
  void handleResult(int zoneBit, Result result) {
    if (result == Result.OK) {
      repairedZones &= ~zoneBit;
      clearRefusals(zoneBit);
      return;
    }
    stream.resetBinding();
    switch (result) {
      case GAP -> {
        if (((repairedZones | fullZones) & zoneBit) == 0 && appender.hasRecordsInFlight()) {
          repairedZones |= zoneBit;
          requestResend(zoneBit);
        }
      }
      case FULL -> {
        fullZones |= zoneBit;
        updateStorageFull();
      }
      case EXPIRED_ERA -> {
        expiredZones |= zoneBit;
        cluster.suspectStaleState();
        lease.renew();
      }
      default -> cluster.suspectStaleState();
    }
  }

  /** Fails the scope once permanent failures exclude every quorum. */
  void handleFailure(int zoneBit, Failure failure) {
    refusingZones |= ClusterView.isPermanent(failure) ? zoneBit : 0;
    if (appender.getRoute().intersectsEveryQuorum(refusingZones)) {
      scope.fail(new RequestRefusedException(failure.description()));
    }
  }

  private void clearRefusals(int zoneMask) {
    fullZones &= ~zoneMask;
    refusingZones &= ~zoneMask;
  }

  private void checkChannelRefusals() {
    Route route = appender.getRoute();
    for (int zoneIndex = 0; zoneIndex < route.getZoneCount(); zoneIndex++) {
      NodeChannel channel = route.getChannel(zoneIndex);
      Failure failure = channel == null ? null : channel.getLastFailure();
      if (failure != null) {
        handleFailure(1 << zoneIndex, failure);
      }
    }
  }

  private void updateStorageFull() {
    Route route = appender.getRoute();
    queue.setStorageFull(
        fullZones != 0
            && appender.hasRecordsInFlight()
            && !route.isQuorum(route.getResponsiveZones() & ~fullZones));
  }

  private void resendTail() {
    int zoneMask = resendZones & findUnacknowledgedZones();
    resendZones = 0;
    if (zoneMask == 0) {
      return;
    }
    long commitIndex = appender.getCommitIndex();
    int count = (int) (appender.getSentIndex() - commitIndex);
    cluster.getCounters().add(Counters.Name.RETRANSMISSIONS, Integer.bitCount(zoneMask));
    stream.sendAppend(zoneMask, commitIndex, queue.getFirst(), commitIndex, count);
  }

  /**
   * Sends an empty append at the end of the sent records. A voter that lacks any answers GAP and
   * gets them again. Resending on a timeout alone would multiply the load on a connection that is
   * merely slow (journal/overload.md).
   */
  private void probeVoters() {
    isProbeDue = false;
    int zoneMask = findUnacknowledgedZones() & ~fullZones;
    if (zoneMask != 0) {
      repairedZones &= ~zoneMask;
      stream.sendAppend(zoneMask, appender.getCommitIndex(), null, appender.getSentIndex(), 0);
    }
  }

  /** Returns the writable, responsive zones that have not acknowledged the records in flight. */
  private int findUnacknowledgedZones() {
    if (!appender.hasRecordsInFlight()) {
      return 0;
    }
    Route route = appender.getRoute();
    return AppendScheduler.getWritableZones(route)
        & route.getResponsiveZones()
        & appender.findZonesBehind(appender.getSentIndex());
  }
}
