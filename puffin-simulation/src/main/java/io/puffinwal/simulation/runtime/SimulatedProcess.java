package io.puffinwal.simulation.runtime;

import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.TaskScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The event loop of one process, with its own clock. It can be paused, resumed and killed. With a
 * {@link CpuCost}, its events wait in arrival order while it is busy.
 */
public final class SimulatedProcess implements EventLoop {
  private final Scheduler scheduler;
  private final TaskScheduler taskScheduler = TaskScheduler.createSimulated(this);
  private final Host host;
  private final RandomSource random;
  private final double clockRate;
  private final List<Scheduler.Event> deferredEvents = new ArrayList<>();
  private final ArrayDeque<Scheduler.Event> runQueue = new ArrayDeque<>();
  private long clockOffsetNanos;
  private long clockStepNanos;
  private long cpuNanos;
  private CpuCost cpuCost = CpuCost.NONE;
  private long handshakeNanos;
  private long minControlTaskNanos = 1000;
  private long maxControlTaskNanos = 100_000;
  private Release release = Release.CURRENT;

  /** The simulated time at which the work so far is finished. */
  private long busyUntilNanos;

  private boolean isAlive = true;
  private boolean isPaused;
  private boolean isRunScheduled;

  /** Creates a process whose clock has a random origin and runs at {@code clockRate}. */
  public SimulatedProcess(Scheduler scheduler, Host host, double clockRate) {
    this.scheduler = scheduler;
    this.host = host;
    this.clockRate = clockRate;
    random = scheduler.getRandom().split();
    // Like System.nanoTime, the origin is arbitrary and may be negative.
    clockOffsetNanos = random.nextLong(-1L << 50, 1L << 50);
  }

  public Host getHost() {
    return host;
  }

  @Override
  public void executeInGroup(SchedulingGroup group, Runnable task) {
    taskScheduler.submitTask(group, task);
  }

  /** The task uses another core for a random time, during which this loop runs its other events. */
  @Override
  public <T> void offloadControlTask(Supplier<T> task, Consumer<T> onResult) {
    deliverAfter(
        random.drawLogUniform(minControlTaskNanos, maxControlTaskNanos),
        () -> onResult.accept(task.get()));
  }

  /** Sets the bounds of the log-uniform duration of each further {@link #offloadControlTask}. */
  public void setControlTaskDuration(Duration min, Duration max) {
    minControlTaskNanos = min.toNanos();
    maxControlTaskNanos = max.toNanos();
  }

  @Override
  public boolean shouldYield() {
    chargeCpu(cpuCost.loopCallNanos());
    return taskScheduler.shouldYield();
  }

  @Override
  public long getNanoTime() {
    chargeCpu(cpuCost.loopCallNanos());
    return clockOffsetNanos + (long) ((scheduler.getNowNanos() + getBusyNanos()) * clockRate);
  }

  @Override
  public Instant getWallClockTime() {
    return Instant.EPOCH.plusNanos(
        scheduler.getWallClockNanos()
            + (long) (scheduler.getNowNanos() * (clockRate - 1))
            + clockStepNanos);
  }

  @Override
  public long getCpuNanos() {
    return cpuNanos;
  }

  @Override
  public Release getRelease() {
    return release;
  }

  /** Must precede the first event. */
  public void setRelease(Release newRelease) {
    release = newRelease;
  }

  public void setCpuCost(CpuCost cost) {
    scheduler.writeTrace(host, "has", cost);
    cpuCost = cost;
  }

  boolean hasCpuCost() {
    return !cpuCost.equals(CpuCost.NONE);
  }

  /** Returns the time until the work so far is finished, not counting the queued events. */
  long getBusyNanos() {
    return Math.max(0, busyUntilNanos - scheduler.getNowNanos());
  }

  void chargeMessage(int sizeBytes) {
    chargeCpu(cpuCost.messageNanos() + cpuCost.kibibyteNanos() * sizeBytes / 1024);
  }

  /** Sets the CPU time of each connection that this process opens or accepts, as with TLS. */
  public void setHandshakeCost(Duration cost) {
    handshakeNanos = cost.toNanos();
  }

  void chargeHandshake() {
    chargeCpu(handshakeNanos);
  }

  void chargeTask() {
    chargeCpu(cpuCost.taskNanos());
  }

  private void chargeCpu(long nanos) {
    if (nanos > 0) {
      busyUntilNanos = Math.max(busyUntilNanos, scheduler.getNowNanos()) + nanos;
      cpuNanos += nanos;
    }
  }

  /** Adds to {@link #getCpuNanos}, and delays no event. */
  public void addCpuNanos(long nanos) {
    cpuNanos += nanos;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    // Rounding up ensures that getNanoTime has reached the deadline when the task runs.
    long scaledNanos = (long) (Math.min(delayNanos, Long.MAX_VALUE / 16) / clockRate) + 2;
    chargeCpu(cpuCost.loopCallNanos());
    return scheduler.addEvent(getBusyNanos() + scaledNanos, new Scheduler.Event(this, true, task));
  }

  @Override
  public void execute(Runnable task) {
    deliverAfter(0, task);
  }

  /** Runs {@code task} on this loop after a delay in simulated time, as an I/O completion does. */
  public void deliverAfter(long delayNanos, Runnable task) {
    scheduler.addEvent(
        delayNanos == 0 ? 0 : getBusyNanos() + delayNanos, new Scheduler.Event(this, false, task));
  }

  public boolean isAlive() {
    return isAlive;
  }

  /** Returns true if the process is alive and not paused. */
  public boolean isRunning() {
    return isAlive && !isPaused;
  }

  /** Defers all events until {@link #resume}. The clock keeps running. */
  public void pause() {
    scheduler.writeTrace(host, "pauses");
    isPaused = true;
    deferredEvents.addAll(runQueue);
    runQueue.clear();
  }

  public void resume() {
    if (isPaused) {
      scheduler.writeTrace(host, "resumes");
      isPaused = false;
      deferredEvents.forEach(event -> scheduler.addEvent(0, event));
      deferredEvents.clear();
    }
  }

  /** Discards all present and future events of the process. */
  public void kill() {
    isAlive = false;
    deferredEvents.clear();
    runQueue.clear();
  }

  /** Steps the clock forward, which expires timers early. */
  public void stepClock(long stepNanos) {
    scheduler.writeTrace(host, "steps its clock: nanos =", stepNanos);
    clockOffsetNanos += stepNanos;
    clockStepNanos += stepNanos;
    scheduler.advanceTimers(this, (long) (stepNanos / clockRate) - 2);
  }

  /** Makes the wall clock wrong by {@code offset}, which affects no timer. */
  public void shiftWallClock(Duration offset) {
    clockStepNanos += offset.toNanos();
  }

  /** Returns true if an event may run at once. */
  boolean isIdle() {
    return isRunning() && runQueue.isEmpty() && getBusyNanos() == 0;
  }

  /** Keeps an event that is due while the process is not idle. */
  void deferEvent(Scheduler.Event event) {
    if (isRunning()) {
      runQueue.add(event);
      if (!isRunScheduled) {
        scheduleRun();
      }
    } else if (isAlive) {
      deferredEvents.add(event);
    }
  }

  private void scheduleRun() {
    isRunScheduled = true;
    scheduler.schedule(getBusyNanos(), this::runQueuedEvent);
  }

  private void runQueuedEvent() {
    isRunScheduled = false;
    if (!runQueue.isEmpty() && getBusyNanos() == 0) {
      scheduler.runTask(runQueue.remove());
    }
    if (!runQueue.isEmpty()) {
      scheduleRun();
    }
  }

  @Override
  public String toString() {
    return host.name();
  }
}
