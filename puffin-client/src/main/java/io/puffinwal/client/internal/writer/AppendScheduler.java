package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.append.FlushTrigger;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.client.internal.placement.LagMonitor;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;

/**
 * Moves appends from application threads to the network for all logs of one event loop, with one
 * queue and one task. Only {@link #submit} is thread-safe.
 */
final class AppendScheduler implements Watcher {
  /** Bounds the time for which one task keeps the event loop from reading acknowledgements. */
  private static final int MAX_APPENDS_PER_TASK = 1024;

  /** A log waits while a quorum's send queues are longer, so that no append is dropped. */
  private static final int WRITABLE_BYTES = NodeChannel.MAX_QUEUED_BYTES / 4;

  private static final long RESUME_DELAY_NANOS = 1_000_000;

  private static final int MAX_LAG_SAMPLES_PER_TICK = 64;

  /** {@code ordinal} increases in the order in which the logs of all routes were blocked. */
  private record BlockedAppender(SegmentAppender appender, Route route, long ordinal) {}

  private final ClusterView cluster;
  private final EventLoop loop;
  private final LagMonitor lagMonitor;

  private final MpscUnboundedAtomicArrayQueue<PendingAppend> submittedAppends =
      new MpscUnboundedAtomicArrayQueue<>(256);

  /** Never grows, so an append is in some queue whenever an allocation fails. */
  private final ArrayDeque<PendingAppend> collectedAppends = new ArrayDeque<>(MAX_APPENDS_PER_TASK);

  private final FlushTrigger trigger;

  private final ArrayDeque<SegmentAppender> readyAppenders = new ArrayDeque<>();
  private final Map<Route, ArrayDeque<BlockedAppender>> blockedAppendersByRoute =
      new LinkedHashMap<>();
  private final CommitAnnouncer announcer;

  /** Includes every appender that has records in flight. */
  private final ArrayDeque<SegmentAppender> watchedAppenders = new ArrayDeque<>();

  private final AppendSender sender;
  private final AppendPrefetcher prefetcher = new AppendPrefetcher();
  private long nextBlockedOrdinal;
  private boolean isResumeScheduled;

  AppendScheduler(ClusterView cluster, LagMonitor lagMonitor) {
    this.lagMonitor = lagMonitor;
    this.cluster = cluster;

    loop = cluster.getLoop();
    trigger = new FlushTrigger(loop, this::runSendTask);
    sender = new AppendSender(cluster.getStreams(), prefetcher);
    announcer = new CommitAnnouncer(loop, sender);
    cluster.addWatcher(this);
  }

  /** Returns a mask with one bit for each zone whose voter's send queue has space. */
  static int getWritableZones(Route route) {
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < route.getZoneCount(); zoneIndex++) {
      NodeChannel channel = route.getChannel(zoneIndex);
      boolean isWritable =
          channel != null
              && channel.getLastFailure() == null
              && channel.getQueuedBytes() <= WRITABLE_BYTES;
      zoneMask |= isWritable ? 1 << zoneIndex : 0;
    }
    return zoneMask;
  }

  ClusterView getCluster() {
    return cluster;
  }

  /** Queues {@code append}. The caller then calls {@link #wakeLoop}, outside its own lock. */
  void submit(PendingAppend append) {
    submittedAppends.offer(append);
  }

  /** Schedules the send task unless it is scheduled. Thread-safe. */
  void wakeLoop() {
    trigger.requestFlush();
  }

  FlushTrigger getTrigger() {
    return trigger;
  }

  /** Moves all appends that were submitted before this call into their logs' queues. */
  void collectSubmittedAppends() {
    distributeCollectedAppends();
    for (int count = submittedAppends.size(); count > 0; count -= MAX_APPENDS_PER_TASK) {
      collectAppends(Math.min(count, MAX_APPENDS_PER_TASK));
    }
  }

  void scheduleSend(SegmentAppender appender) {
    readyAppenders.add(appender);
    wakeLoop();
  }

  CommitAnnouncer getAnnouncer() {
    return announcer;
  }

  void watchAppender(SegmentAppender appender) {
    watchedAppenders.add(appender);
  }

  AppendSender getSender() {
    return sender;
  }

  @Override
  public void handleTick() {
    trigger.handleTick();
    lagMonitor.checkSamples();
    Iterator<SegmentAppender> newestFirst = watchedAppenders.descendingIterator();
    for (int count = 0; count < MAX_LAG_SAMPLES_PER_TICK && newestFirst.hasNext(); count++) {
      newestFirst.next().offerLagSamples(lagMonitor);
    }
    for (int count = watchedAppenders.size(); count > 0; count--) {
      SegmentAppender appender = watchedAppenders.removeFirst();
      if (appender.handleTick()) {
        watchedAppenders.add(appender);
      }
    }
  }

  @Override
  public void handleStateChange() {
    List.copyOf(watchedAppenders).forEach(SegmentAppender::handleStateChange);
  }

  @Override
  public void handleReconnect(NodeChannel channel) {
    sender.recordReconnect();
    for (SegmentAppender appender : watchedAppenders) {
      int zoneIndex = appender.getRoute().findZoneIndex(channel);
      if (zoneIndex >= 0) {
        appender.getRetransmitter().requestResend(1 << zoneIndex);
      }
    }
  }

  private void runSendTask() {
    if (submittedAppends.size() > MAX_APPENDS_PER_TASK) {
      trigger.requestImmediateFlush();
    }
    collectAppends(MAX_APPENDS_PER_TASK);
    while (!readyAppenders.isEmpty()) {
      sendOrBlock(readyAppenders.removeFirst());
    }
    sender.flushBatch();
  }

  private void collectAppends(int maxCount) {
    for (int count = 0; count < maxCount; count++) {
      PendingAppend append = submittedAppends.poll();
      if (append == null) {
        break;
      }
      collectedAppends.add(append);
    }
    prefetcher.prefetchSends(collectedAppends);
    distributeCollectedAppends();
  }

  private void distributeCollectedAppends() {
    while (!collectedAppends.isEmpty()) {
      PendingAppend append = collectedAppends.removeFirst();
      append.queue.add(append);
    }
  }

  /** Logs that wait for a congested route are served in order, so none of them starves. */
  private void sendOrBlock(SegmentAppender appender) {
    Route route = appender.getRoute();
    if (isCongested(route)
        || (!blockedAppendersByRoute.isEmpty() && blockedAppendersByRoute.containsKey(route))) {
      blockedAppendersByRoute
          .computeIfAbsent(route, key -> new ArrayDeque<>())
          .add(new BlockedAppender(appender, route, nextBlockedOrdinal++));
      scheduleResume();
    } else {
      appender.sendRecords();
    }
  }

  /** Returns true if long send queues, and not just missing voters, prevent a quorum. */
  private static boolean isCongested(Route route) {
    if (route.isQuorum(getWritableZones(route))) {
      return false;
    }
    for (int zoneIndex = 0; zoneIndex < route.getZoneCount(); zoneIndex++) {
      NodeChannel channel = route.getChannel(zoneIndex);
      if (channel != null && channel.getQueuedBytes() > WRITABLE_BYTES) {
        return true;
      }
    }
    return false;
  }

  private void scheduleResume() {
    if (!isResumeScheduled) {
      isResumeScheduled = true;
      loop.schedule(RESUME_DELAY_NANOS, this::resumeBlockedAppenders);
    }
  }

  /** Routes share connections, so the log that has waited longest on any route sends first. */
  private void resumeBlockedAppenders() {
    isResumeScheduled = false;
    PriorityQueue<ArrayDeque<BlockedAppender>> queues =
        new PriorityQueue<>(Comparator.comparingLong(queue -> queue.getFirst().ordinal));
    queues.addAll(blockedAppendersByRoute.values());
    while (!queues.isEmpty()) {
      ArrayDeque<BlockedAppender> queue = queues.remove();
      if (!isCongested(queue.getFirst().route)) {
        queue.removeFirst().appender.sendRecords();
        if (!queue.isEmpty()) {
          queues.add(queue);
        }
      }
    }
    sender.flushBatch();
    blockedAppendersByRoute.values().removeIf(ArrayDeque::isEmpty);
    if (!blockedAppendersByRoute.isEmpty()) {
      scheduleResume();
    }
  }
}
