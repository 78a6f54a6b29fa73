package io.puffinwal.server.session;

import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreStatistics;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which connections a node reads. It stops appends while the journal or compaction is far
 * behind, and shares the journal among <em>flows</em>: the append connections of one principal and
 * traffic class.
 *
 * <p>A flow is not read while its window of bytes is not durable yet. Alone, or beside flows that
 * all have a backlog, its window is large. Beside a flow without a backlog it is only what the disk
 * writes in about a millisecond, because the other flow's appends wait behind it. See
 * journal/fair-flows.md. Not thread-safe.
 */
public final class FlowControl {
  /** Takes the bytes of all principals beyond {@link #MAX_PRINCIPAL_COUNT}. */
  private static final String OTHER_PRINCIPALS = "(other)";

  private static final int MAX_PRINCIPAL_COUNT = 100;

  /** Live appends are not read while the journal is this far behind. */
  private static final int MAX_APPEND_BACKLOG_BYTES = 8 << 20;

  /** Other requests are read for longer, so that overload does not block a takeover. */
  private static final int MAX_BACKLOG_BYTES = 64 << 20;

  private static final int MAX_APPEND_WAITER_COUNT = 32_768;
  private static final int MAX_WAITER_COUNT = 262_144;

  private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** A flow has a backlog once it has filled its window in this many consecutive intervals. */
  private static final int BACKLOG_INTERVAL_COUNT = 10;

  /** A flow counts for this long after its last append. */
  private static final long ACTIVE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A store that frees no space in this time refuses appends, so that their writers can leave. */
  private static final long MAX_RECLAMATION_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  /** The connection that a {@link Gate} controls. */
  interface Source {
    /** Returns true while the connection must not be read for a cause of its own. */
    boolean isBlocked();

    void setPaused(boolean isPaused);

    void setMaxReadBytes(int byteCount);
  }

  private record FlowKey(String principal, TrafficClass trafficClass) {}

  private static final class ByteCounter {
    long byteCount;
  }

  private final EventLoop loop;
  private final LogStore store;
  private final IntSupplier waiterCount;
  private final WriteWindowEstimator estimator = new WriteWindowEstimator();
  private final SaturationProbe probe;
  private final Map<FlowKey, Flow> flowByKey = new HashMap<>();
  private final Map<String, ByteCounter> counterByPrincipal = new HashMap<>();
  private final Set<Flow> activeFlows = new LinkedHashSet<>();

  /** The flows that have paused gates. */
  private final Set<Flow> waitingFlows = new LinkedHashSet<>();

  /** Queues the connections that carry no appends. It has no window. */
  private final Flow requestFlow = new Flow(new FlowKey("", TrafficClass.CONTROL));

  private int backloggedFlowCount;
  private long intervalStartNanos;
  private long durableOffset;
  private long appendEndOffset;
  private StoreStatistics statistics;
  private boolean isAwaitingReclamation;
  private long reclamationStartNanos;
  private boolean isPollScheduled;

  /** {@code waiterCount} returns the number of responses that wait for a group commit. */
  public FlowControl(EventLoop loop, LogStore store, IntSupplier waiterCount) {
    this.loop = loop;
    this.store = store;
    this.waiterCount = waiterCount;
    intervalStartNanos = loop.getNanoTime();
    probe = new SaturationProbe(store, intervalStartNanos);
    durableOffset = store.getDurableOffset();
    statistics = store.getStatistics();
  }

  /** Returns the bytes that each principal's appends have added to the journal. */
  public Map<String, Long> listAppendedBytes() {
    Map<String, Long> bytesByPrincipal = new HashMap<>(Map.of(OTHER_PRINCIPALS, 0L));
    counterByPrincipal.forEach(
        (principal, counter) -> bytesByPrincipal.put(principal, counter.byteCount));
    return bytesByPrincipal;
  }

  /**
   * Returns true if the group commits are slow only because of large writes. Each call also samples
   * the background writes, so it must accompany each sample of the fsync latency.
   */
  public boolean isDiskSaturated() {
    long nowNanos = loop.getNanoTime();
    probe.sampleBackgroundWrites(nowNanos);
    return probe.isSaturated(nowNanos);
  }

  /** Reports a group commit, with the store's statistics after it. */
  public void handleDurable(StoreStatistics newStatistics) {
    long offset = store.getDurableOffset();
    long durationNanos = newStatistics.syncNanos() - statistics.syncNanos();
    // The device may have finished the next commit too, which then seems to take no time.
    if (newStatistics.syncCount() == statistics.syncCount() + 1) {
      estimator.recordCommit(offset - durableOffset, durationNanos);
    }
    long nowNanos = loop.getNanoTime();
    probe.recordCommit(
        newStatistics.writtenBytes() - statistics.writtenBytes(), durationNanos, nowNanos);
    durableOffset = offset;
    statistics = newStatistics;
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      activeFlows.removeIf(flow -> !flow.finishInterval(nowNanos));
      backloggedFlowCount = (int) activeFlows.stream().filter(Flow::hasBacklog).count();
    }
    resumeFlows();
    schedulePoll();
  }

  /** Returns the gate of a connection that has completed its handshake. */
  Gate openGate(@Nullable String principal, TrafficClass trafficClass, Source source) {
    FlowKey key = new FlowKey(Objects.requireNonNullElse(principal, ""), trafficClass);
    Flow flow = trafficClass.isAppend() ? flowByKey.computeIfAbsent(key, Flow::new) : requestFlow;
    flow.gateCount++;
    return new Gate(flow, source);
  }

  private boolean isOverloaded(boolean isAppend) {
    long backlogBytes = store.getWriteOffset() - store.getDurableOffset();
    return (isAppend && (probe.holdsAppends() || waitsForReclamation()))
        || backlogBytes > (isAppend ? MAX_APPEND_BACKLOG_BYTES : MAX_BACKLOG_BYTES)
        || waiterCount.getAsInt() > (isAppend ? MAX_APPEND_WAITER_COUNT : MAX_WAITER_COUNT);
  }

  /**
   * Appends that outrun compaction are slowed down instead of refused. Refusals would make writers
   * retry and the controller move partitions, and both take the CPU time that compaction lacks.
   */
  private boolean waitsForReclamation() {
    if (!store.isAwaitingReclamation()) {
      isAwaitingReclamation = false;
      return false;
    }
    long nowNanos = loop.getNanoTime();
    reclamationStartNanos = isAwaitingReclamation ? reclamationStartNanos : nowNanos;
    isAwaitingReclamation = true;
    return nowNanos - reclamationStartNanos < MAX_RECLAMATION_WAIT_NANOS;
  }

  private void resumeFlows() {
    if (probe.isRunning()) {
      probe.advanceProbe(appendEndOffset, loop.getNanoTime());
    }
    if (!waitingFlows.isEmpty()) {
      List.copyOf(waitingFlows).forEach(Flow::resumeGates);
    }
  }

  /**
   * No event reports that a connection is no longer blocked, that a resumed one is idle, or the end
   * of an empty commit.
   */
  private void schedulePoll() {
    if (!isPollScheduled && (probe.isRunning() || !waitingFlows.isEmpty())) {
      isPollScheduled = true;
      loop.schedule(
          SessionBudget.POLL_INTERVAL.toNanos(),
          () -> {
            isPollScheduled = false;
            resumeFlows();
            schedulePoll();
          });
    }
  }

  private ByteCounter getCounter(String principal) {
    boolean hasOwnCounter =
        counterByPrincipal.size() < MAX_PRINCIPAL_COUNT
            || counterByPrincipal.containsKey(principal);
    return counterByPrincipal.computeIfAbsent(
        hasOwnCounter ? principal : OTHER_PRINCIPALS, _ -> new ByteCounter());
  }

  /** Pauses and resumes one connection. */
  final class Gate {
    private final Flow flow;
    private final Source source;
    private long requestOffset;

    /** The bytes since the last resumption or group commit. They predict the next turn's. */
    private long turnBytes;

    private long turnDurableOffset;

    private boolean isPaused;
    private boolean isClosed;

    private Gate(Flow flow, Source source) {
      this.flow = flow;
      this.source = source;
    }

    void startRequest() {
      requestOffset = store.getWriteOffset();
    }

    /** Charges what the request has written, and pauses the connection if that is due. */
    void finishRequest() {
      long offset = store.getWriteOffset();
      long writtenBytes = flow.isAppend() ? offset - requestOffset : 0;
      if (writtenBytes > 0) {
        turnBytes = (turnDurableOffset == durableOffset ? turnBytes : 0) + writtenBytes;
        turnDurableOffset = durableOffset;
        flow.addWrite(offset, writtenBytes);
      }
      if (isPaused || isClosed) {
        return;
      }
      // The next frame is likely to be as large as this one.
      long freeBytes = flow.measureFreeBytes(writtenBytes);
      if (freeBytes > 0 && !source.isBlocked()) {
        limitReads(freeBytes);
      } else {
        isPaused = true;
        source.setPaused(true);
        flow.pausedGates.add(this);
        waitingFlows.add(flow);
        schedulePoll();
      }
    }

    void close() {
      if (!isClosed) {
        isClosed = true;
        if (--flow.gateCount == 0) {
          flowByKey.remove(flow.key);
        }
      }
    }

    private void limitReads(long freeBytes) {
      source.setMaxReadBytes(Math.clamp(freeBytes, 1, Integer.MAX_VALUE));
    }

    private void resume(long freeBytes) {
      limitReads(freeBytes);
      isPaused = false;
      turnBytes = 0;
      source.setPaused(false);
    }
  }

  private final class Flow {
    private final FlowKey key;
    private final ArrayDeque<Gate> pausedGates = new ArrayDeque<>();

    /** The end offset and the size of each write that may not be durable, in pairs. */
    private final LongArrayFIFOQueue writes = new LongArrayFIFOQueue();

    private @Nullable ByteCounter counter;
    private long pendingBytes;
    private int gateCount;
    private long lastActiveNanos;
    private int filledIntervalCount;

    // Of the current interval.
    private boolean hasAppended;
    private boolean hasFilledWindow;

    Flow(FlowKey key) {
      this.key = key;
    }

    boolean isAppend() {
      return key.trafficClass.isAppend();
    }

    boolean hasBacklog() {
      return filledIntervalCount >= BACKLOG_INTERVAL_COUNT;
    }

    void addWrite(long endOffset, long sizeBytes) {
      if (!hasAppended) {
        hasAppended = true;
        activeFlows.add(this);
      }
      counter = counter == null ? getCounter(key.principal) : counter;
      counter.byteCount += sizeBytes;
      writes.enqueue(endOffset);
      writes.enqueue(sizeBytes);
      pendingBytes += sizeBytes;
      appendEndOffset = endOffset;
    }

    /** Returns false if the flow is no longer active. */
    boolean finishInterval(long nowNanos) {
      lastActiveNanos = hasAppended || hasFilledWindow ? nowNanos : lastActiveNanos;
      filledIntervalCount =
          hasFilledWindow ? Math.min(filledIntervalCount + 1, BACKLOG_INTERVAL_COUNT) : 0;
      hasAppended = false;
      hasFilledWindow = false;
      return nowNanos - lastActiveNanos < ACTIVE_NANOS;
    }

    /**
     * Returns the rest of the window after {@code nextBytes}. Unless it is positive, no gate reads.
     */
    long measureFreeBytes(long nextBytes) {
      while (!writes.isEmpty() && writes.firstLong() <= store.getDurableOffset()) {
        writes.dequeueLong();
        pendingBytes -= writes.dequeueLong();
      }
      long freeBytes = getWindowBytes() - pendingBytes - nextBytes;
      hasFilledWindow |= freeBytes <= 0;
      return isOverloaded(isAppend()) ? 0 : freeBytes;
    }

    private long getWindowBytes() {
      if (!isAppend() || activeFlows.size() <= 1) {
        return Long.MAX_VALUE;
      }
      int otherBackloggedCount = backloggedFlowCount - (hasBacklog() ? 1 : 0);
      boolean hasUnloadedNeighbor = activeFlows.size() - 1 > otherBackloggedCount;
      long totalBytes =
          hasUnloadedNeighbor ? estimator.getWindowBytes() : WriteWindowEstimator.MAX_WINDOW_BYTES;
      // A flow without a backlog keeps a whole window, or it would seem to have one.
      return hasBacklog() ? totalBytes / backloggedFlowCount : totalBytes;
    }

    /** Resumes as many gates as the window has space for, in order, so that none starves. */
    void resumeGates() {
      long freeBytes = measureFreeBytes(0);
      boolean isIdle = pendingBytes == 0;
      // The resumed gates read before any of them is charged, so they divide the window.
      long shareBytes = freeBytes / Math.max(1, pausedGates.size());
      for (int count = pausedGates.size(); count > 0 && freeBytes > 0; count--) {
        Gate gate = pausedGates.getFirst();
        if (gate.isClosed) {
          pausedGates.removeFirst();
        } else if (gate.source.isBlocked()) {
          pausedGates.add(pausedGates.removeFirst());
        } else if (isIdle || gate.turnBytes <= freeBytes) {
          isIdle = false;
          long turnBytes = gate.turnBytes;
          pausedGates.removeFirst().resume(Math.min(freeBytes, Math.max(turnBytes, shareBytes)));
          freeBytes -= turnBytes;
        } else {
          return;
        }
      }
      if (pausedGates.isEmpty()) {
        waitingFlows.remove(this);
      }
    }
  }
}
