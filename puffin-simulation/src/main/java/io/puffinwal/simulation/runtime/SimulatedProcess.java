package io.puffinwal.simulation.runtime;

import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.TaskScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The event loop of one process, with its own clock. It can be paused, resumed and killed. */
public final class SimulatedProcess implements EventLoop {
  private final Scheduler scheduler;
  private final TaskScheduler taskScheduler = TaskScheduler.createSimulated(this);
  private final Host host;
  private final RandomSource random;
  private final double clockRate;
  private final List<Scheduler.Event> deferredEvents = new ArrayList<>();
  private long clockOffsetNanos;
  private long clockStepNanos;
  private long cpuNanos;
  private boolean isAlive = true;
  private boolean isPaused;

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

  @Override
  public boolean shouldYield() {
    return taskScheduler.shouldYield();
  }

  @Override
  public long getNanoTime() {
    return clockOffsetNanos + (long) (scheduler.getNowNanos() * clockRate);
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

  /** Adds to {@link #getCpuNanos}. Events themselves take no time. */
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
    return scheduler.addEvent(scaledNanos, new Scheduler.Event(this, true, task));
  }

  @Override
  public void execute(Runnable task) {
    deliverAfter(0, task);
  }

  /** Runs {@code task} on this loop after a delay in simulated time, as an I/O completion does. */
  public void deliverAfter(long delayNanos, Runnable task) {
    scheduler.addEvent(delayNanos, new Scheduler.Event(this, false, task));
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

  /** Returns true if {@code event} may run now, and keeps it if the process is paused. */
  boolean admitEvent(Scheduler.Event event) {
    if (isAlive && isPaused) {
      deferredEvents.add(event);
    }
    return isRunning();
  }

  @Override
  public String toString() {
    return host.name();
  }
}
