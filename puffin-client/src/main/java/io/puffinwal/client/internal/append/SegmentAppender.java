package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.protocol.cluster.TombstoneGenerations;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * R10 and R11: connects a log's queue to a stream of its open segment's partition, and decides when
 * the queue may send. While the log is healthy and within its window, no method of this class runs.
 * Not thread-safe.
 */
public final class SegmentAppender
    implements SlotTable.Handler, QueueListener, BacklogScheduler.Sender {
  /** The services of the event loop's scheduler. */
  interface Scheduler {
    AppendStream selectStream(int partition, TrafficClass trafficClass);

    /** Calls {@code sender} in a flush in which {@code stream} is not congested. */
    void scheduleSend(AppendStream stream, BacklogScheduler.Sender sender);

    /** Passes ticks and changes of voters to {@code retransmitter} until it has finished. */
    void watchRetransmitter(Retransmitter retransmitter, Runnable onFinished);

    void unwatchRetransmitter(Retransmitter retransmitter);
  }

  /** A log returns to the live connections after this long without bulk traffic. */
  private static final int BULK_TICKS = 20;

  private final Scheduler scheduler;
  private final ClusterView cluster;
  private final OpenSegment segment;
  private final AppendQueue queue;
  private AppendStream stream;
  private int slot;
  private @Nullable Retransmitter retransmitter;
  private @Nullable Runnable onDrained;
  private long bulkEndTick;
  private boolean hasCommitted;
  private boolean isSendRequested;
  private boolean isClosed;

  SegmentAppender(Scheduler scheduler, ClusterView cluster, OpenSegment segment) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.segment = segment;
    queue = segment.queue();
    stream = scheduler.selectStream(getPartition(), TrafficClass.APPEND);
    slot = stream.getSlots().addHandler(this);
    bindQueue();
    queue.setListener(this);
    queue.getCommits().observeNextCommit();
    handleQueueChange();
  }

  public int getPartition() {
    return segment.id().partition();
  }

  /** Stops sending new records, and runs {@code callback} once all sent ones are committed. */
  public void drain(Runnable callback) {
    onDrained = callback;
    queue.pauseSending();
    handleQueueChange();
  }

  /** Announces the last commit, moves the sent records to the queue and ignores all responses. */
  public void close() {
    if (!isClosed) {
      queue.pauseSending();
      if (queue.hasRecordsInFlight()) {
        stream.sendFrames();
        stream.detachLogs(candidate -> candidate == slot);
      }
      isClosed = true;
      leaveStream();
    }
  }

  /** Like {@link #close} for a client that has stopped. If it throws, a further call continues. */
  public void abort() {
    isClosed = true;
    queue.pauseSending();
    stream.discardFrames();
  }

  /** Resumes after the confirmed tombstone generation has advanced. */
  public void handleRenewedLease() {
    bindQueue();
    if (retransmitter != null) {
      retransmitter.handleRenewedLease();
    }
    handleQueueChange();
  }

  @Override
  public BindSlots.Binding createBinding() {
    return new BindSlots.Binding(
        slot, segment.id(), segment.lease().getConfirmedTombstoneGeneration());
  }

  @Override
  public void handleDetachedRecords() {
    startRetransmitter();
  }

  @Override
  public void recordAcknowledgement(int zoneIndex, long memberId, long generation, long endIndex) {
    if (retransmitter != null) {
      retransmitter.recordAcknowledgement(zoneIndex, memberId, generation, endIndex);
    }
  }

  @Override
  public void advanceCommit() {
    if (retransmitter != null) {
      retransmitter.advanceCommit();
    }
  }

  @Override
  public void handleRefusal(int zoneIndex, AppendResponse response) {
    if (response.result() != Result.GAP || queue.hasRecordsInFlight()) {
      startRetransmitter().handleResponse(zoneIndex, response);
    }
  }

  @Override
  public void checkLease() {
    if (isLeaseExpired()) {
      queue.pauseSending();
    }
  }

  private void bindQueue() {
    queue.bindSegment(createBinding(), segment.startSequence());
  }

  private boolean isLeaseExpired() {
    return TombstoneGenerations.isExpired(
        queue.getTombstoneGeneration(), cluster.getState().tombstoneGeneration());
  }

  @Override
  public void handleQueueChange() {
    if (isClosed) {
      return;
    }
    if (!hasCommitted && queue.getCommittedEnd() > segment.startSequence()) {
      // After a takeover or a roll, readers may subscribe just after the first acknowledgement.
      hasCommitted = true;
      stream.getSender().expediteWatermark();
    }
    if (onDrained == null) {
      if (queue.hasBacklog()) {
        requestSend();
      }
    } else if (queue.hasRecordsInFlight()) {
      queue.getCommits().observeNextCommit();
    } else {
      close();
      onDrained.run();
    }
  }

  private void requestSend() {
    if (!isSendRequested) {
      isSendRequested = true;
      scheduler.scheduleSend(stream, this);
    }
  }

  /** Runs for almost every record of an overload, so it reads no object of the segment. */
  @Override
  public int sendRecords() {
    isSendRequested = false;
    if (isClosed) {
      return 0;
    }
    if (isLeaseExpired()) {
      segment.lease().renew();
      return 0;
    }
    if (retransmitter != null) {
      retransmitter.sendRetransmissions();
    }
    // While there is a backlog, no application thread adds to a frame, so the stream may change.
    if (onDrained != null || !queue.hasBacklog()) {
      return 0;
    }
    bulkEndTick = queue.exceedsLiveBytes() ? cluster.getTick() + BULK_TICKS : bulkEndTick;
    boolean isBulk = cluster.getTick() < bulkEndTick;
    TrafficClass trafficClass = isBulk ? TrafficClass.BULK_APPEND : TrafficClass.APPEND;
    if (trafficClass != stream.getRoute().getTrafficClass()) {
      changeStream(trafficClass);
      return 0;
    }
    return queue.sendBacklog(stream.getBuilder(), /* permitsDirect= */ !isBulk);
  }

  /** Waits until nothing is in flight, because two connections would reorder the records. */
  private void changeStream(TrafficClass trafficClass) {
    if (queue.hasRecordsInFlight()) {
      queue.getCommits().observeNextCommit();
      return;
    }
    leaveStream();
    stream = scheduler.selectStream(getPartition(), trafficClass);
    slot = stream.getSlots().addHandler(this);
    bindQueue();
    requestSend();
  }

  private void leaveStream() {
    stopRetransmitter();
    stream.getSender().sendWatermark(/* isForAllVoters= */ true);
    stream.getSlots().removeHandler(slot);
  }

  private Retransmitter startRetransmitter() {
    if (retransmitter == null) {
      retransmitter = new Retransmitter(cluster, segment, stream, slot, this::requestSend);
      scheduler.watchRetransmitter(retransmitter, this::stopRetransmitter);
    }
    return retransmitter;
  }

  private void stopRetransmitter() {
    if (retransmitter != null) {
      scheduler.unwatchRetransmitter(retransmitter);
      retransmitter.close();
      retransmitter = null;
    }
  }
}
