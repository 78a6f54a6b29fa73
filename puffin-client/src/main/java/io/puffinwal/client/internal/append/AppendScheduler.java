package io.puffinwal.client.internal.append;

import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.client.internal.placement.DelayEstimator;
import io.puffinwal.client.internal.placement.Placement;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.ReadWindow;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Flushes the streams of one event loop, and passes events to them. Not thread-safe. */
public final class AppendScheduler implements Watcher, SegmentAppender.Scheduler {
  /**
   * Bounds the empty frames and the work of a flush if logs are spread over many partitions. The
   * records of further streams pass through their logs' backlogs.
   */
  private static final int MAX_DIRECT_STREAM_COUNT = 16;

  /**
   * After a longer interval without a tick or flush, other processes may have taken over the logs.
   */
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

  private final ClusterView cluster;
  private final FlushTrigger trigger;
  private final AppendContext context;
  private final FailedLinkReporter failedLinks;
  private final BacklogScheduler backlogs = new BacklogScheduler();
  private final Map<Route, AppendStream> streamByRoute = new HashMap<>();
  private final Map<Long, AppendStream> streamById = new LinkedHashMap<>();

  /** Includes every stream that has frames or waiting logs. */
  private final Set<AppendStream> activeStreams = new LinkedHashSet<>();

  /** The active streams that may have something to send at the next flush. */
  private final Set<AppendStream> flushedStreams = new LinkedHashSet<>();

  private long pauseDeadlineNanos;

  public AppendScheduler(
      ClusterView cluster, Placement placement, DelayEstimator delays, ClusterClock clock) {
    this.cluster = cluster;
    pauseDeadlineNanos = cluster.getLoop().getNanoTime() + MIN_PAUSE_NANOS;
    trigger =
        new FlushTrigger(cluster.getLoop(), delays::getMeanRoundTripNanos, this::flushStreams);
    MemoryBudget budget = new MemoryBudget(cluster.getSettings().maxPendingBytes());
    context =
        new AppendContext(
            cluster,
            placement,
            delays,
            budget,
            new SendBudget(budget),
            new ReadWindow(CatchUpLimiter.MIN_WINDOW_BYTES),
            trigger,
            new StallTimeout(),
            clock,
            new ConcurrentLinkedQueue<>(),
            new ConcurrentLinkedQueue<>());
    cluster.addWatcher(this);
    failedLinks = new FailedLinkReporter(cluster, streamById.values());
    cluster.addWatcher(failedLinks);
    cluster.setFrameAckHandler(this::handleAck);
  }

  /** Thread-safe. */
  public MemoryBudget getBudget() {
    return context.budget();
  }

  /**
   * Returns the queue of a writer whose first append gets {@code startSequence}.
   *
   * @param minTimestampMillis R28: the least timestamp of any record
   * @param openingMillis the least timestamp of a record that is not imported
   * @param onFutureTimestamp stops the writer after an unconfirmed clock has admitted a future time
   */
  public AppendQueue createQueue(
      LogName name,
      long startSequence,
      long minTimestampMillis,
      long openingMillis,
      Consumer<PuffinException> onFutureTimestamp) {
    return new AppendQueue(
        context, name, startSequence, minTimestampMillis, openingMillis, onFutureTimestamp);
  }

  /** R28: dates and sends the held appends, as long as the clock is confirmed. */
  public void releaseHeldAppends() {
    while (!context.timeListeners().isEmpty()) {
      long nowMillis = context.clock().findConfirmedMillis();
      if (nowMillis == ClusterClock.UNCONFIRMED) {
        return;
      }
      context.timeListeners().remove().accept(nowMillis);
    }
  }

  /** Starts to send the segment's queue. The queue's earlier appenders must be closed. */
  public SegmentAppender startAppender(OpenSegment segment) {
    return new SegmentAppender(this, cluster, segment);
  }

  /**
   * R29: reports failed links for a writer that has left its stream, and needs both partitions
   * before its next append. Returns a task that ends that, and must run once.
   */
  public Runnable registerSuspendedWriter(int segmentPartition, int metadataPartition) {
    return failedLinks.registerSuspendedWriter(segmentPartition, metadataPartition);
  }

  /** Releases all buffers, after every appender has closed. */
  public void close() {
    activeStreams.forEach(AppendStream::close);
    activeStreams.clear();
    // A flush that is already requested would supply them with new buffers.
    flushedStreams.clear();
  }

  @Override
  public AppendStream selectStream(int partition, TrafficClass trafficClass) {
    Route route =
        trafficClass == TrafficClass.APPEND
            ? cluster.getAppendRoute(partition)
            : cluster.getBulkAppendRoute(partition);
    AppendStream stream = streamByRoute.get(route);
    if (stream == null || stream.getSlots().isExhausted()) {
      streamById.values().removeIf(old -> old.getSlots().isExhausted() && old.getSlots().isEmpty());
      long streamId = cluster.getLoop().getRandom().nextLong();
      stream = new AppendStream(context, route, streamId);
      streamByRoute.put(route, stream);
      streamById.put(streamId, stream);
    }
    return stream;
  }

  @Override
  public void scheduleSend(AppendStream stream, BacklogScheduler.Sender sender) {
    backlogs.addLog(stream, sender);
    scheduleFlush(stream);
  }

  @Override
  public void scheduleFlush(AppendStream stream) {
    activeStreams.add(stream);
    flushedStreams.add(stream);
    trigger.requestFlush();
  }

  @Override
  public void handleTick() {
    detectPause();
    trigger.handleTick();

    runBacklogListeners();
    // A cancelled reservation or a raised limit frees memory without a commit.
    context.budget().notifyWaitingQueues();
    // A callback may activate a stream.
    for (AppendStream stream : List.copyOf(activeStreams)) {
      if (stream.handleTick() && !backlogs.hasWaitingLogs(stream)) {
        activeStreams.remove(stream);
        flushedStreams.remove(stream);
      }
    }
    resumeBacklogs();
  }

  @Override
  public void handleStateChange() {

    List.copyOf(streamById.values()).forEach(AppendStream::handleStateChange);
  }

  @Override
  public void handleReconnect(NodeChannel channel) {
    streamById.values().forEach(stream -> stream.handleReconnect(channel));
  }

  @Override
  public void handleConfirmedConnection(NodeChannel channel) {
    for (AppendStream stream : activeStreams) {
      if (stream.getRoute().findZoneIndex(channel) >= 0) {
        stream.getSender().sendMissingFrames();
      }
    }
  }

  private void handleAck(NodeChannel channel, FrameAck ack) {
    AppendStream stream = streamById.get(ack.streamId());
    if (stream != null) {
      stream.handleAck(channel, ack);
      // The next frame carries the watermark, which by itself would double the socket writes.
      if (!trigger.isFlushRequested() || !flushedStreams.contains(stream)) {
        stream.getSender().sendWatermark(/* isForAllVoters= */ false);
      }
      resumeBacklogs();
    }
  }

  private void resumeBacklogs() {
    if (!backlogs.isEmpty()) {
      trigger.requestFlush();
    }
  }

  private void runBacklogListeners() {
    Queue<QueueListener> listeners = context.backlogListeners();
    for (QueueListener listener = listeners.poll(); listener != null; listener = listeners.poll()) {
      listener.handleQueueChange();
    }
  }

  /**
   * A resumed process has a full window for every log. If the logs are fenced, those records would
   * only delay the other writers of their nodes (journal/bursts-at-full-size.md).
   */
  private void detectPause() {
    long nowNanos = cluster.getLoop().getNanoTime();
    if (nowNanos - pauseDeadlineNanos > 0) {
      streamById.values().forEach(stream -> stream.getSlots().limitToProbes());
    }
    pauseDeadlineNanos = nowNanos + MIN_PAUSE_NANOS;
  }

  private void flushStreams() {
    detectPause();
    runBacklogListeners();
    flushedStreams.forEach(AppendStream::updateMoveCause);
    if (!backlogs.isEmpty() && backlogs.sendLogs()) {
      trigger.requestImmediateFlush();
    }
    int streamCount = 0;
    for (Iterator<AppendStream> streams = flushedStreams.iterator(); streams.hasNext(); ) {
      AppendStream stream = streams.next();
      if (++streamCount > MAX_DIRECT_STREAM_COUNT && !backlogs.hasWaitingLogs(stream)) {
        // In this order, so that no record is added after the last flush.
        stream.getBuilder().withdrawFrames();
        stream.sendFrames();
        streams.remove();
        continue;
      }
      stream.sendFrames();
      if (stream.isCongested()
          || backlogs.hasWaitingLiveLogs(stream)
          || stream.getMoveCause() != MoveCause.PLACEMENT) {
        stream.getBuilder().withdrawFrames();
      } else if (stream.getRoute().getTrafficClass() == TrafficClass.APPEND) {
        stream.getBuilder().supplyFrames();
      }
    }
  }
}
