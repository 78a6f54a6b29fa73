package io.puffinwal.client.internal.writer;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.append.AppendScheduler;
import io.puffinwal.client.internal.append.MemoryBudget;
import io.puffinwal.client.internal.clock.ClockMonitor;
import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.OperationQueue;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.client.internal.placement.AffinityPlacement;
import io.puffinwal.client.internal.placement.DelayEstimator;
import io.puffinwal.client.internal.placement.HashPlacement;
import io.puffinwal.client.internal.placement.Placement;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.protocol.LogName;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.SchedulingGroup;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens and maintains the writers of one event loop. Not thread-safe, but its getters return
 * objects that never change.
 */
public final class WriteService implements Watcher {
  /** Half as many opens and recoveries run at once. At 30 ms each, that is 34,000 per second. */
  private static final int OPEN_PERMIT_COUNT = 2048;

  /** 45 s. The tombstone generation rises sooner, unless the metadata store is unavailable. */
  private static final int FENCING_CHECK_TICKS = 900;

  private static final int FENCING_CHECK_SPREAD_TICKS = 200;

  private final ClusterView cluster;
  private final CallDispatcher dispatcher;
  private final MemoryBudget budget;
  private final AppendScheduler scheduler;
  private final OperationQueue opens;
  private final WriterContext context;

  private final Set<OwnedLog> logs = new LinkedHashSet<>();

  private final Queue<OwnedLog> uncheckedLogs = new ArrayDeque<>();

  /**
   * All clients learn of a tombstone generation at once. They start to renew at their next ticks,
   * whose phases differ, and each in time slices.
   */
  private final Set<LeaseRenewer> dueRenewers = new LinkedHashSet<>();

  private boolean isRenewalScheduled;
  private long tombstoneGeneration;
  private long lastCheckTick;
  private int checksPerTick;

  public WriteService(
      ClusterView cluster, CallDispatcher dispatcher, ReadService reads, ClusterClock clock) {
    this.cluster = cluster;
    this.dispatcher = dispatcher;
    DelayEstimator delays = new DelayEstimator(cluster);
    AsyncSemaphore openPermits = new AsyncSemaphore(cluster.getLoop(), OPEN_PERMIT_COUNT);
    opens = new OperationQueue(cluster.getLoop(), openPermits);
    Placement placement =
        switch (cluster.getSettings().placementPolicy()) {
          case HASH -> new HashPlacement(cluster);
          case AFFINITY -> new AffinityPlacement(cluster, delays);
        };
    scheduler = new AppendScheduler(cluster, placement, delays, clock);
    ClockMonitor clockMonitor =
        new ClockMonitor(cluster, clock, logs, scheduler::releaseHeldAppends);
    budget = scheduler.getBudget();
    AdmissionQueue memoryWaiters = new AdmissionQueue(dispatcher, budget);
    context =
        new WriterContext(
            cluster,
            dispatcher,
            reads,
            scheduler,
            memoryWaiters,
            new LinkedHashMap<>(),
            placement,
            new MoveControl(cluster, placement),
            new OperationQueue(cluster.getLoop(), openPermits),
            new HashSet<>(),
            clockMonitor);
    cluster.setSlowLogsHandler(new SlowLogReporter(cluster.getLoop(), logs)::handleRequest);
    cluster.addWatcher(memoryWaiters);
    cluster.addWatcher(clockMonitor);
    cluster.addWatcher(new IdleLogMover(placement, logs));
    cluster.addWatcher(this);
  }

  /**
   * R9. An {@code epoch} of 0 means one above the log's current epoch. With a null {@code release},
   * the open fences at once.
   */
  public void openWriter(
      LogName name,
      long epoch,
      @Nullable PendingRelease release,
      CompletableFuture<LogWriter> future) {
    cluster.getContinuity().startTracking();
    Scope operation =
        cluster.getOperations().startOperation("openWriter", name, future::completeExceptionally);
    Executor fenceBarrier =
        release == null
            ? Runnable::run
            : new ReleaseBarrier(cluster, dispatcher, opens, operation, release);
    Consumer<OpenedLog> onOpened =
        opened -> {
          operation.end();
          if (release != null) {
            release.setOpenedEntry(opened.entry());
          }
          OwnedLog log = new OwnedLog(context, opened, this::removeLog);
          dispatcher.registerCall(log);
          logs.add(log);
          publishPosition(log);
          cluster.getCounters().add(Counters.Name.OPENED_WRITERS, 1);
          cluster.getCounters().add(Counters.Name.ACTIVE_WRITERS, 1);
          LogWriter writer = new WriterHandle(context, log, name, opened.entry());
          if (!future.complete(writer)) {
            writer.close();
          }
        };
    Runnable open =
        () -> new LogOpener(context, operation, name, epoch, fenceBarrier, onOpened).start();
    cluster.runWhenReady(operation, () -> opens.submit(operation, open));
  }

  /** Sets this loop's share of the client's memory limit. Thread-safe. */
  public void setMaxPendingBytes(long byteCount) {
    budget.setLimitBytes(byteCount);
  }

  /** Thread-safe. */
  public long getPendingBytes() {
    return budget.getUsedBytes();
  }

  /** Thread-safe. */
  public long getBackpressureCount() {
    return budget.getRefusalCount();
  }

  /** Terminates all writers with {@code cause}. */
  public void close(PuffinException cause) {
    List.copyOf(logs).forEach(log -> log.terminate(cause));
    scheduler.close();
  }

  @Override
  public void handleStateChange() {
    if (tombstoneGeneration != cluster.getState().tombstoneGeneration()) {
      tombstoneGeneration = cluster.getState().tombstoneGeneration();
      lastCheckTick = cluster.getTick();
      dueRenewers.addAll(context.leaseRenewers().values());
    }
  }

  @Override
  public void handleContinuityLoss() {
    List.copyOf(logs).forEach(OwnedLog::suspend);
  }

  /** R22: the recovery of each writer finds out whether its entry and its records still exist. */
  @Override
  public void handleGivenUpDisk(BitSet partitions) {
    List.copyOf(logs).forEach(log -> log.suspendIfInPartitions(partitions));
  }

  /** Idle writers learn of a successor when they renew their leases, or else from this check. */
  @Override
  public void handleTick() {
    scheduleRenewals();
    if (cluster.getTick() - lastCheckTick >= FENCING_CHECK_TICKS) {
      lastCheckTick = cluster.getTick();
      uncheckedLogs.addAll(logs);
      checksPerTick = 1 + logs.size() / FENCING_CHECK_SPREAD_TICKS;
    }
    for (int count = 0; count < checksPerTick && !uncheckedLogs.isEmpty(); count++) {
      uncheckedLogs.remove().checkFencing();
    }
  }

  private void scheduleRenewals() {
    if (!isRenewalScheduled && !dueRenewers.isEmpty()) {
      isRenewalScheduled = true;
      cluster.getLoop().executeInGroup(SchedulingGroup.RECOVERY, this::startRenewals);
    }
  }

  private void startRenewals() {
    isRenewalScheduled = false;
    do {
      LeaseRenewer renewer = dueRenewers.iterator().next();
      dueRenewers.remove(renewer);
      renewer.renewLeases();
    } while (!dueRenewers.isEmpty() && !cluster.getLoop().shouldYield());
    scheduleRenewals();
  }

  /** R26: the application may continue the records of {@code log} by a read from their end. */
  private void publishPosition(OwnedLog log) {
    context
        .reads()
        .getKnownPositions()
        .addPosition(
            log.getName(), log.getCommittedEntry().findPosition(log.getQueue().getCommittedEnd()));
  }

  private void removeLog(OwnedLog log) {
    if (logs.remove(log)) {
      publishPosition(log);
      cluster.getCounters().add(Counters.Name.ACTIVE_WRITERS, -1);
    }
  }
}
