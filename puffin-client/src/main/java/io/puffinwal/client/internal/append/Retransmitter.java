package io.puffinwal.client.internal.append;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.StreamTable;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.CommitTracker;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Commit;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.ArrayList;
import java.util.List;

/**
 * R4, R5 and R17 for one segment's detached records: counts their acknowledgements, and gets them
 * to the voters that have refused, lost or never received them. A healthy segment has none. It
 * retains nothing for a replica: one that lags receives the commit position and the uncommitted
 * records, and skips the rest (R6).
 *
 * <p>Every {@code int} named after zones is a mask with one bit per zone. Not thread-safe.
 */
final class Retransmitter implements StreamTable.Handler {
  private static final int FIRST_PROBE_TICKS = 2;
  static final int MAX_PROBE_TICKS = 20;

  private final ClusterView cluster;
  private final OpenSegment segment;
  private final AppendStream stream;
  private final int slot;
  private final Route route;
  private final CommitQueue commits;
  private final Runnable requestSend;
  private final CommitTracker tracker;
  private final long requestId;

  private int resendZones;
  private boolean isProbeDue;

  /** Zones that were sent the tail after a GAP, and whose further GAPs are about older appends. */
  private int repairedZones;

  private int fullZones;
  private int expiredZones;
  private int refusingZones;
  private long committedEndAtTick;
  private int stalledTicks;
  private int probeTicks = FIRST_PROBE_TICKS;

  /** {@code requestSend} makes the owner call {@link #sendRetransmissions} when it may send. */
  Retransmitter(
      ClusterView cluster,
      OpenSegment segment,
      AppendStream stream,
      int slot,
      Runnable requestSend) {
    this.cluster = cluster;
    this.segment = segment;
    this.stream = stream;
    this.slot = slot;
    this.requestSend = requestSend;
    route = stream.getRoute();
    commits = segment.queue().getCommits();
    committedEndAtTick = commits.getCommittedEnd();
    tracker = new CommitTracker(route.getZoneCount());
    requestId = cluster.getStreams().register(this);
  }

  AppendStream getStream() {
    return stream;
  }

  /** Ignores all further responses. */
  void close() {
    cluster.getStreams().unregister(requestId);
  }

  /** Returns true if nothing is left to commit or to send. */
  boolean isFinished() {
    return commits.getFirstDetached() == null && resendZones == 0;
  }

  /** Sends what has been requested since the last call. */
  void sendRetransmissions() {
    if (resendZones != 0) {
      // A voter that has refused one record refuses all later ones until it gets the tail.
      stream.getSender().sendBacklogs(resendZones);
      resendTail();
    }
    if (isProbeDue) {
      probeVoters();
    }
  }

  /** Probes the voters if the commit position has stalled. */
  void handleTick() {
    // Detaching adds acknowledgements, which may complete a quorum with an earlier response.
    advanceCommit();
    if (committedEndAtTick != commits.getCommittedEnd()) {
      committedEndAtTick = commits.getCommittedEnd();
      stalledTicks = 0;
      probeTicks = FIRST_PROBE_TICKS;
    } else if (++stalledTicks >= probeTicks) {
      stalledTicks = 0;
      probeTicks = Math.min(MAX_PROBE_TICKS, 4 * probeTicks);
      cluster.suspectStaleState();
      updateStorageFull();
      checkChannelRefusals();
      isProbeDue = true;
      requestResend(fullZones);
    }
  }

  /** Forgets the refusals of the previous members or connections, and catches up the new ones. */
  void resetVoters(int zoneMask) {
    clearRefusals(zoneMask);
    requestResend(zoneMask);
  }

  /** Resumes after the confirmed tombstone generation has advanced. */
  void handleRenewedLease() {
    requestResend(expiredZones);
    expiredZones = 0;
  }

  void recordAcknowledgement(int zoneIndex, long memberId, long generation, long endIndex) {
    tracker.recordAcknowledgement(zoneIndex, memberId, generation, toPosition(endIndex));
    handleResult(1 << zoneIndex, Result.OK);
  }

  /** Commits the detached records that a quorum has, and announces that to the voters. */
  void advanceCommit() {
    // A response may cover later records too. Those commit with their frames.
    long quorumEnd = segment.startSequence() + tracker.computeCommit(route.getMembership()).end();
    long endSequence = Math.min(quorumEnd, commits.getDetachedEnd());
    if (endSequence > commits.getCommittedEnd()) {
      Position position = toPosition(endSequence - segment.startSequence());
      stream.getSender().sendCommit(new Commit(segment.id(), position));
      commits.commitDetached(endSequence);
    }
  }

  @Override
  public void handleStreamMessage(NodeChannel channel, Message message) {
    int zoneIndex = route.findZoneIndex(channel);
    if (zoneIndex >= 0 && message instanceof AppendResponse response) {
      handleResponse(zoneIndex, response);
    } else if (zoneIndex >= 0 && message instanceof Failure failure) {
      handleFailure(1 << zoneIndex, failure);
    }
  }

  void handleResponse(int zoneIndex, AppendResponse response) {
    QuorumLogId id = segment.id();
    if (response.acknowledged().epoch() == id.epoch()) {
      tracker.recordAcknowledgement(
          zoneIndex, response.memberId(), response.generation(), response.acknowledged());
      advanceCommit();
    }
    if (response.result() == Result.FENCED || response.result() == Result.DELETED) {
      segment
          .scope()
          .fail(AppendCall.createFencedException(id, id.epoch(), response.promisedEpoch()));
    } else {
      if (response.result() == Result.FULL) {
        segment.queue().setExceededLimitBytes(response.exceededLimitBytes());
      }
      handleResult(1 << zoneIndex, response.result());
    }
  }

  private void handleResult(int zoneBit, Result result) {
    switch (result) {
      case OK -> {
        repairedZones &= ~zoneBit;
        clearRefusals(zoneBit);
      }
      case GAP -> repairZone(zoneBit);
      case FULL -> {
        fullZones |= zoneBit;
        updateStorageFull();
      }
      case EXPIRED_ERA -> {
        expiredZones |= zoneBit;
        cluster.suspectStaleState();
        segment.lease().renew();
        // A frame carries the lowest generation of its logs, so this log's may be valid.
        repairZone(zoneBit);
      }
      case CONFLICT ->
          failScope("A clone of this process has appended other records in this epoch");
      default -> cluster.suspectStaleState();
    }
  }

  private void repairZone(int zoneBit) {
    if (((repairedZones | fullZones) & zoneBit) == 0 && segment.queue().hasRecordsInFlight()) {
      repairedZones |= zoneBit;
      requestResend(zoneBit);
    }
  }

  private void requestResend(int zoneMask) {
    resendZones |= zoneMask;
    requestSend.run();
  }

  /** Fails the scope once permanent failures exclude every quorum. */
  private void handleFailure(int zoneBit, Failure failure) {
    refusingZones |= ClusterView.isPermanent(failure) ? zoneBit : 0;
    if (route.intersectsEveryQuorum(refusingZones)) {
      segment.scope().fail(new RequestRefusedException(failure.description()));
    }
  }

  private void clearRefusals(int zoneMask) {
    fullZones &= ~zoneMask;
    refusingZones &= ~zoneMask;
  }

  private void checkChannelRefusals() {
    for (int zoneIndex = 0; zoneIndex < route.getZoneCount(); zoneIndex++) {
      NodeChannel channel = route.getChannel(zoneIndex);
      Failure failure = channel == null ? null : channel.getLastFailure();
      if (failure != null) {
        handleFailure(1 << zoneIndex, failure);
      }
    }
  }

  private void updateStorageFull() {
    segment
        .queue()
        .setStorageFull(
            fullZones != 0
                && commits.getFirstDetached() != null
                && !route.isQuorum(route.getResponsiveZones() & ~fullZones));
  }

  private void resendTail() {
    int zoneMask = resendZones & stream.getSender().findCurrentZones();
    // The next GAP of a skipped zone requests the tail again.
    repairedZones &= ~resendZones | zoneMask;
    resendZones = 0;
    if (zoneMask == 0 || !segment.queue().hasRecordsInFlight()) {
      return;
    }
    if (segment.queue().hasRecordsInFrames()) {
      stream.detachLogs(candidate -> candidate == slot);
    }
    zoneMask &= findUnacknowledgedZones();
    if (zoneMask != 0) {
      List<byte[]> payloads = new ArrayList<>();
      for (PendingAppend append = commits.getFirstDetached();
          append != null;
          append = append.next) {
        if (Wire.computeCrc32c(Unpooled.wrappedBuffer(append.payload), 0, append.payloadBytes)
            != append.crc) {
          failScope("Record has changed in the client's memory since it was appended");
          return;
        }
        payloads.add(append.payload);
      }
      cluster.getCounters().add(Counters.Name.RETRANSMISSIONS, Integer.bitCount(zoneMask));
      sendAppend(zoneMask, RecordBatch.create(segment.id(), getCommitIndex(), payloads));
    }
  }

  /**
   * Sends an empty append at the end of the detached records. A voter that lacks any answers GAP
   * and gets them again. Resending on a timeout alone would multiply the load on a connection that
   * is merely slow (journal/overload.md).
   */
  private void probeVoters() {
    isProbeDue = false;
    int zoneMask = findUnacknowledgedZones() & stream.getSender().findCurrentZones() & ~fullZones;
    repairedZones &= ~zoneMask;
    sendAppend(zoneMask, RecordBatch.createEmpty(getDetachedIndex()));
  }

  private int findUnacknowledgedZones() {
    return commits.getFirstDetached() == null
        ? 0
        : tracker.findZonesBehind(route.getMembership(), getDetachedIndex());
  }

  private void sendAppend(int zoneMask, RecordBatch records) {
    QuorumLogId id = segment.id();
    long generation = segment.lease().getConfirmedTombstoneGeneration();
    Append append = new Append(id, id.epoch(), toPosition(getCommitIndex()), generation, records);
    for (int zones = zoneMask; zones != 0; zones &= zones - 1) {
      requireNonNull(route.getChannel(Integer.numberOfTrailingZeros(zones)))
          .send(requestId, append);
    }
  }

  private long getCommitIndex() {
    return commits.getCommittedEnd() - segment.startSequence();
  }

  private long getDetachedIndex() {
    return commits.getDetachedEnd() - segment.startSequence();
  }

  private Position toPosition(long index) {
    return index == 0 ? Position.ZERO : new Position(segment.id().epoch(), index);
  }

  private void failScope(String problem) {
    segment
        .scope()
        .fail(
            new RequestRefusedException(
                "%s: segment=%s. Open the log again.".formatted(problem, segment.id())));
  }
}
