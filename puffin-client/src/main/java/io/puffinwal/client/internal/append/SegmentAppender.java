package io.puffinwal.client.internal.append;

import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.TrafficClass;
import java.util.function.Consumer;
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

    void scheduleFlush(AppendStream stream);
  }

  /** A log returns to the live connections after this long without bulk traffic. */
  private static final int BULK_TICKS = 20;

  private final Scheduler scheduler;

  private final ClusterView cluster;
  private final OpenSegment segment;
  private final AppendQueue queue;
  private AppendStream stream;
  private int slot;

  /** Null unless the segment has been refused since its last commit. */
  private @Nullable SegmentRetry retry;

  /** While this is not null, only the records that have been sent before may be sent. */
  private @Nullable SpaceQuery spaceQuery;

  private @Nullable Runnable onDrained;

  /** No append at or above this sequence is sent until all those below it are committed. */
  private long probeEnd;

  private long bulkEndTick;
  private int pendingTruncationCount;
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

  /**
   * R14: sends a truncation with the next frame, once. {@code onDone} runs in a later task, with
   * true if a quorum has accepted it and the watermark announces that. Otherwise its outcome is
   * unknown.
   */
  public void sendTruncation(long truncationIndex, Consumer<Boolean> onDone) {
    if (isClosed || queue.isLeaseExpired()) {
      cluster.getLoop().execute(() -> onDone.accept(false));
    } else {
      pendingTruncationCount++;
      stream
          .getBuilder()
          .addTruncation(
              new Frame.Truncation(
                  slot,
                  truncationIndex,
                  queue.getTombstoneGeneration(),
                  onDone.andThen(isCommitted -> pendingTruncationCount--)));
      scheduler.scheduleFlush(stream);
    }
  }

  /** Announces the last commit, moves the sent records to the queue and ignores all responses. */
  public void close() {
    close(/* keepsPayloads= */ false);
  }

  /**
   * R29: like {@link #close}, but a later appender can send the records again. Until then, {@code
   * onQueueChange} runs when the queue gets a backlog.
   */
  public void suspend(Runnable onQueueChange) {
    close(/* keepsPayloads= */ true);
    queue.setListener(onQueueChange::run);
  }

  private void close(boolean keepsPayloads) {
    if (!isClosed) {
      queue.pauseSending();
      returnRecords(keepsPayloads);
      isClosed = true;
      stopRetry();
      if (spaceQuery != null) {
        spaceQuery.finish();
      }
      leaveStream();
    }
  }

  /** Like {@link #close} for a client that has stopped. If it throws, a further call continues. */
  public void abort() {
    isClosed = true;
    queue.pauseSending();
    stream.stopFrames();
    stream.returnRecords(queue, /* keepsPayloads= */ false);
  }

  /** Resumes after the confirmed tombstone generation or the lease's group has changed. */
  public void handleLeaseChange() {
    bindQueue();

    handleQueueChange();
  }

  @Override
  public BindSlots.Binding createBinding() {
    return new BindSlots.Binding(
        slot, segment.id(), segment.lease().getConfirmedTombstoneGeneration());
  }

  @Override
  public void handleRefusal(int zoneIndex, AppendResponse response) {
    QuorumLogId id = segment.id();
    switch (response.result()) {
      case FENCED, DELETED ->
          segment
              .scope()
              .fail(AppendCall.createFencedException(id, id.epoch(), response.promisedEpoch()));
      case CONFLICT -> failWriter(SegmentQuery.describeConflict(id));
      case EXPIRED_GENERATION -> {
        cluster.suspectStaleState();
        segment.lease().renew();
      }
      default -> {
        if (queue.hasRecordsInFlight()) {
          getOrCreateRetry().recordRefusal(zoneIndex, response);
        }
      }
    }
  }

  @Override
  public void retryRecords() {
    queue.pauseSending();
    returnRecords(/* keepsPayloads= */ true);
    cluster.getCounters().add(Counters.Name.RETRANSMISSIONS, 1);
    if (queue.isFirstRecordIntact()) {
      getOrCreateRetry().scheduleRetry(stream.getRoute(), /* isDraining= */ onDrained != null);
    } else {
      failWriter(
          "Record has changed in the client's memory since it was appended: log=%s sequence=%d"
              .formatted(segment.id().name(), queue.getCommittedEnd()));
    }
  }

  @Override
  public void requestMove() {
    if (queue.getSentEnd() > segment.startSequence() && mayMove()) {
      scheduleMoveOffer();
    }
  }

  @Override
  public void requestMoveIfPending() {
    if ((queue.getAcceptedEnd() > queue.getCommittedEnd() || pendingTruncationCount > 0)
        && mayMove()) {
      scheduleMoveOffer();
    }
  }

  /** Only an unreachable quorum ends a drain that has started. */
  private boolean mayMove() {
    return !isClosed
        && (stream.getMoveCause() == MoveCause.UNREACHABLE_QUORUM
            || (onDrained == null && !stream.defersMove(queue.hasRecordsInFlight())));
  }

  private void scheduleMoveOffer() {
    MoveCause cause = stream.getMoveCause();
    cluster
        .getLoop()
        .execute(
            () -> {
              if (!isClosed) {
                segment.onMoveOffer().accept(cause);
              }
            });
  }

  @Override
  public void limitToProbe() {
    queue.pauseSending();
    probeEnd = queue.getSentEnd() + 1;
  }

  @Override
  public void failWriter(String problem) {
    segment.scope().fail(new RequestRefusedException(problem));
  }

  private void returnRecords(boolean keepsPayloads) {
    if (queue.hasRecordsInFrames()) {
      // Some may still be in the builder.
      stream.getSender().sendFrames();
      stream.returnRecords(queue, keepsPayloads);
    }
  }

  private SegmentRetry getOrCreateRetry() {
    if (retry == null) {
      retry = new SegmentRetry(cluster, segment, this::requestSend);
      queue.getCommits().observeNextCommit();
    }
    return retry;
  }

  private void bindQueue() {
    queue.bindSegment(createBinding(), segment.startSequence(), segment.lease().getGroup());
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
    if (retry != null && retry.hasProgressed()) {
      if (retry.hasWaitedForSpace() && onDrained == null) {
        confirmSpace();
      }
      stopRetry();
    }
    if (onDrained != null && !queue.hasRecordsInFlight()) {
      close();
      onDrained.run();
      return;
    }
    if (onDrained != null) {
      queue.getCommits().observeNextCommit();
    }
    if (queue.hasBacklog()) {
      requestSend();
    }
  }

  /** R7: a relay for a reader would otherwise store one window after another on a full node. */
  private void confirmSpace() {
    queue.pauseSending();
    if (spaceQuery == null || spaceQuery.hasFoundSpace()) {
      spaceQuery = new SpaceQuery(cluster, segment, this::requestSend);
      spaceQuery.start();
    }
  }

  private void requestSend() {
    if (!isSendRequested) {
      isSendRequested = true;
      scheduler.scheduleSend(stream, this);
    }
  }

  @Override
  public boolean isCatchingUp() {
    return !isClosed && queue.isCatchingUp();
  }

  /** Runs for almost every record of an overload, so it reads no object of the segment. */
  @Override
  public int sendRecords() {
    isSendRequested = false;
    if (stream.getMoveCause() != MoveCause.PLACEMENT && mayMove()) {
      // A record that is sent now would wait for the old quorum, and delay the roll as long.
      segment.onMoveOffer().accept(stream.getMoveCause());
    }
    if (isClosed) {
      return 0;
    }
    if (queue.isLeaseExpired()) {
      segment.lease().renew();
      return 0;
    }
    // While there is a backlog, no application thread adds to a frame, so the stream may change.
    if (!queue.hasBacklog()) {
      return 0;
    }
    long maxEnd = retry == null ? Long.MAX_VALUE : retry.getSendableEnd();
    if (queue.getCommittedEnd() < probeEnd) {
      maxEnd = Math.min(maxEnd, probeEnd);
    }
    if (spaceQuery != null && spaceQuery.hasFoundSpace()) {
      spaceQuery = null;
    }
    if (onDrained != null || spaceQuery != null) {
      maxEnd = Math.min(maxEnd, queue.getSentEnd());
    }
    bulkEndTick = queue.exceedsLiveBytes() ? cluster.getTick() + BULK_TICKS : bulkEndTick;
    boolean isBulk = cluster.getTick() < bulkEndTick;
    TrafficClass trafficClass = isBulk ? TrafficClass.BULK_APPEND : TrafficClass.APPEND;
    if (trafficClass != stream.getRoute().getTrafficClass()) {
      changeStream(trafficClass);
      return 0;
    }
    boolean permitsDirect = !isBulk && maxEnd == Long.MAX_VALUE && !queue.isInCatchUpPeriod();
    return queue.sendBacklog(stream.getBuilder(), maxEnd, permitsDirect);
  }

  /** Waits until nothing is in flight, because two connections would reorder the records. */
  private void changeStream(TrafficClass trafficClass) {
    if (queue.hasRecordsInFrames()) {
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
    stream.getSender().expediteWatermark();
    stream.getSender().sendWatermark(/* isForAllVoters= */ true);
    stream.getSlots().removeHandler(slot);
  }

  private void stopRetry() {
    if (retry != null) {
      retry.cancel();
      retry = null;
    }
  }
}
