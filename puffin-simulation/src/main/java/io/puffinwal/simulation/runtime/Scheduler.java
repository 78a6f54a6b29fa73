package io.puffinwal.simulation.runtime;

import io.puffinwal.protocol.Wire;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The simulated clock and the queue of all future events. Events run in the order of their time,
 * then of their creation, so a seed determines the whole run.
 */
public final class Scheduler {
  /** More events than this at one instant mean that a task reschedules itself without a delay. */
  private static final int MAX_EVENTS_PER_INSTANT = 5_000_000;

  /** A task, and the process that must be running for it, if any. */
  static final class Event implements EventLoop.Timer, Comparable<Event> {
    private final @Nullable SimulatedProcess process;
    private final boolean isTimer;
    private @Nullable Runnable task;
    private long timeNanos;
    private long order;

    Event(@Nullable SimulatedProcess process, boolean isTimer, Runnable task) {
      this.process = process;
      this.isTimer = isTimer;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final RandomSource random;
  private final @Nullable Consumer<String> traceOutput;
  private long nowNanos;
  private long skippedWallClockNanos;
  private long nextOrder;
  private long eventCount;
  private long instantEventCount;
  private long digest;
  private @Nullable Violation violation;

  /** Creates a scheduler at time 0. {@code traceOutput} receives the trace lines, if not null. */
  public Scheduler(long seed, @Nullable Consumer<String> traceOutput) {
    random = new RandomSource(seed);
    this.traceOutput = traceOutput;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns the correct wall-clock time, which starts at 0. */
  public long getWallClockNanos() {
    return nowNanos + skippedWallClockNanos;
  }

  /** Advances all wall clocks, as if {@code duration} had passed without an event. */
  public void skipWallClockTime(Duration duration) {
    skippedWallClockNanos += duration.toNanos();
  }

  public RandomSource getRandom() {
    return random;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the times of all events and of the checksums of all delivered frames. */
  public long getDigest() {
    return digest;
  }

  void updateDigest(long value) {
    digest = Wire.mixBits(digest + value);
  }

  public boolean isTracing() {
    return traceOutput != null;
  }

  /** Writes the values, separated by spaces, as one line of the trace. */
  public void writeTrace(@Nullable Object... values) {
    if (traceOutput != null) {
      String line = Arrays.stream(values).map(String::valueOf).collect(Collectors.joining(" "));
      traceOutput.accept(String.format(Locale.ROOT, "%11.6f %s", nowNanos / 1e9, line));
    }
  }

  /**
   * Ends the run after the current event. It does not throw, because the caller may be a callback
   * of a future, which would swallow the exception.
   */
  public void reportViolation(Violation.Invariant invariant, String message) {
    reportViolation(invariant, message, null);
  }

  public void reportViolation(
      Violation.Invariant invariant, String message, @Nullable Throwable cause) {
    if (violation == null) {
      violation = new Violation(invariant, message, cause);
      writeTrace("VIOLATION", violation.getMessage());
    }
  }

  /** Schedules a task of the simulator itself, which no pause or crash affects. */
  public EventLoop.Timer schedule(long delayNanos, Runnable task) {
    return addEvent(delayNanos, new Event(null, false, task));
  }

  Event addEvent(long delayNanos, Event event) {
    event.timeNanos = nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 4);
    event.order = nextOrder++;
    events.add(event);
    return event;
  }

  /** Moves the deadlines of the timers of {@code process} forward by {@code stepNanos}. */
  void advanceTimers(SimulatedProcess process, long stepNanos) {
    List<Event> timers = new ArrayList<>();
    events.removeIf(event -> event.process == process && event.isTimer && timers.add(event));
    Collections.sort(timers);
    timers.forEach(timer -> addEvent(timer.timeNanos - stepNanos - nowNanos, timer));
  }

  /**
   * Runs events for {@code duration}.
   *
   * @throws Violation the first one reported
   */
  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /**
   * Runs events until {@code condition}, evaluated after each, holds. Returns false on timeout.
   *
   * @throws Violation the first one reported
   */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (true) {
      if (violation != null) {
        throw violation;
      }
      if (condition.getAsBoolean()) {
        return true;
      }
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      runEvent(events.remove());
    }
  }

  /**
   * Runs events until {@code findProblem}, evaluated after each {@code interval}, returns null.
   *
   * @throws Violation the first one reported, or one with the last problem after {@code timeout}
   */
  public void pollUntilResolved(
      Supplier<@Nullable String> findProblem, Duration interval, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    for (String problem = findProblem.get(); problem != null; problem = findProblem.get()) {
      if (nowNanos > deadlineNanos) {
        reportViolation(Violation.Invariant.PROGRESS, problem);
      }
      runFor(interval);
    }
  }

  private void runEvent(Event event) {
    if (event.task == null) {
      return;
    }
    instantEventCount = event.timeNanos == nowNanos ? instantEventCount + 1 : 0;
    if (instantEventCount > MAX_EVENTS_PER_INSTANT) {
      reportViolation(Violation.Invariant.PROGRESS, "Busy loop: process=" + event.process);
    }
    nowNanos = event.timeNanos;
    if (event.process == null || event.process.isIdle()) {
      runTask(event);
    } else {
      event.process.deferEvent(event);
    }
  }

  /** Runs {@code event} now, unless it has been cancelled. */
  void runTask(Event event) {
    Runnable task = event.task;
    if (task == null) {
      return;
    }
    if (event.process != null) {
      event.process.chargeTask();
    }
    eventCount++;
    updateDigest(nowNanos);
    try {
      task.run();
    } catch (Throwable e) {
      reportViolation(
          Violation.Invariant.NO_UNEXPECTED_ERROR,
          "Uncaught exception: process=%s exception=%s".formatted(event.process, e),
          e);
    }
  }
}
