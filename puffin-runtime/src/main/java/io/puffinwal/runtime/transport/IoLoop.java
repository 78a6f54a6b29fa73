package io.puffinwal.runtime.transport;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.TaskScheduler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The thread that runs a state machine and its sockets. Each iteration reads every ready socket
 * once, runs the due timers and the queued tasks for a bounded time, and flushes. That time is
 * charged to {@link SchedulingGroup#APPEND}, and the other groups then run their share of it, so a
 * long iteration does not starve them (journal/iteration-shares.md). If no message or task is left
 * over, one slice runs in any case.
 */
class IoLoop implements EventLoop {
  static final long TASK_SLICE_NANOS = 500_000;

  /**
   * After a longer iteration, one more would delay control messages more than they delay a task.
   */
  private static final long MAX_YIELDING_ITERATION_NANOS = 2 * TASK_SLICE_NANOS;

  /**
   * A park ends with a timer's wakeup and a poll, which a shorter one rarely saves. See
   * journal/node-loop-at-full-size.md.
   */
  private static final long MIN_READ_DEFERRAL_NANOS = 400_000;

  private static final SecureRandom ENTROPY = new SecureRandom();
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final MpscUnboundedAtomicArrayQueue<Runnable> tasks =
      new MpscUnboundedAtomicArrayQueue<>(4096);

  /** True while the thread may be blocked. Only the producer that clears it makes a syscall. */
  private final AtomicBoolean isWakeupRequired = new AtomicBoolean();

  /**
   * Identities come from this generator, so it keeps no state that a memory snapshot would copy
   * into several processes. The clock separates such clones while the JDK's buffer of kernel
   * entropy lasts, which is 100 ms.
   */
  private final RandomGenerator random = () -> ENTROPY.nextLong() ^ System.nanoTime();

  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final TaskScheduler taskScheduler =
      new TaskScheduler(slice -> pendingSlice = slice, System::nanoTime);
  private final BooleanSupplier controlWriteYieldCondition = this::shouldControlWritesYield;
  private final LoopMonitor monitor;
  private final Thread thread;
  private final ManualIoEventLoop nettyLoop;
  private final FlushScheduler flushScheduler;
  private final Consumer<Throwable> onFatalError;
  private volatile boolean isStopped;
  private volatile boolean isParked;
  private long readDeadlineNanos = System.nanoTime();
  private long previousIterationNanos;
  private boolean hasFailed;
  private @Nullable Runnable pendingSlice;

  IoLoop(
      String threadName,
      IoHandlerFactory handlerFactory,
      FlushScheduler flushScheduler,
      Consumer<Throwable> onFatalError) {
    this.flushScheduler = flushScheduler;
    this.onFatalError = onFatalError;
    thread = new FastThreadLocalThread(this::runUntilStopped, threadName);
    thread.setDaemon(true);
    monitor =
        new LoopMonitor(
            System::nanoTime, THREADS::getCurrentThreadCpuTime, LoopTrace.startIfEnabled(thread));
    nettyLoop =
        new ManualIoEventLoop(thread, handlerFactory) {
          @Override
          protected boolean canBlock() {
            isWakeupRequired.set(true);
            return tasks.isEmpty() && pendingSlice == null;
          }
        };
  }

  void start() {
    thread.start();
  }

  IoEventLoop getNettyLoop() {
    return nettyLoop;
  }

  LoopMonitor getMonitor() {
    return monitor;
  }

  /** Returns the live counters of this loop's long iterations. */
  public LoopStalls getStalls() {
    return monitor.getStalls();
  }

  public boolean isLoopThread() {
    return nettyLoop.inEventLoop();
  }

  /** Returns a future that completes when the thread has closed its sockets. */
  CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Returns true once no task, timer or listener may run any more. */
  boolean isStopped() {
    return isStopped;
  }

  /** Stops after the tasks that are already queued. Thread-safe. */
  void requestStop() {
    execute(() -> isStopped = true);
  }

  @Override
  public void execute(Runnable task) {
    executeAsSocketRead(task);
    if (isParked) {
      LockSupport.unpark(thread);
    }
  }

  /** Like {@link #execute}, but the task may wait as {@link #deferSocketReads} allows. */
  void executeAsSocketRead(Runnable task) {
    if (isStopped) {
      return;
    }
    tasks.offer(task);
    if (isWakeupRequired.get() && !isLoopThread() && isWakeupRequired.getAndSet(false)) {
      nettyLoop.wakeup();
    }
  }

  @Override
  public void executeInGroup(SchedulingGroup group, Runnable task) {
    taskScheduler.submitTask(group, () -> runGuarded(task));
  }

  @Override
  public void deferSocketReads(long deadlineNanos) {
    long nowNanos = System.nanoTime();
    readDeadlineNanos =
        deadlineNanos - nowNanos < MIN_READ_DEFERRAL_NANOS ? nowNanos : deadlineNanos;
  }

  @Override
  public boolean shouldYield() {
    return taskScheduler.shouldYield();
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getCpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> future = nettyLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  /** The monitor attributes each run to {@code task}, and not to the timer that repeats it. */
  @Override
  public Timer schedulePeriodically(Duration period, Runnable task) {
    return EventLoop.super.schedulePeriodically(period, () -> runGuarded(task));
  }

  /** Runs code of the state machine, whose exceptions Netty would log and ignore. */
  void runGuarded(Runnable task) {
    runGuarded(task.getClass(), task);
  }

  /** The monitor attributes {@code task} to {@code activity}. */
  void runGuarded(Class<?> activity, Runnable task) {
    if (!isStopped) {
      try {
        Object interruptedActivity = monitor.switchActivity(activity);
        task.run();
        monitor.switchActivity(interruptedActivity);
      } catch (Throwable cause) {
        reportFatalError(cause);
      }
    }
  }

  /**
   * Stops at once and discards unsent messages, which may stem from a corrupt state. Must be called
   * on the loop.
   */
  public void reportFatalError(Throwable cause) {
    if (!isStopped) {
      isStopped = true;
      hasFailed = true;
      onFatalError.accept(cause);
    }
  }

  private void runUntilStopped() {
    try {
      boolean mayHaveWork = false;
      while (!isStopped) {
        mayHaveWork = runIteration(mayHaveWork);
      }
      if (!hasFailed) {
        flushScheduler.flushConnections(() -> false);
      }
    } catch (Throwable cause) {
      reportFatalError(cause);
    } finally {
      closeNettyLoop();
    }
  }

  /**
   * Returns true if the next iteration must not block. In {@link #runUntilStopped}, this code would
   * be interpreted for the first 60,000 iterations.
   */
  private boolean runIteration(boolean hasRemainingWork) {
    boolean mayHaveWork = hasRemainingWork;
    if (!mayHaveWork && parkUntilReadDeadline()) {
      // The acknowledgements of a finished write precede the deferred reads.
      runTasks();
      if (!isStopped) {
        flushConnections();
      }
      mayHaveWork = true;
    }
    if (mayHaveWork) {
      monitor.startIteration();
    }
    long startNanos = System.nanoTime();
    // For Netty, a negative timeout polls and 0 blocks indefinitely.
    nettyLoop.run(mayHaveWork ? -1 : 0, TASK_SLICE_NANOS);
    isWakeupRequired.lazySet(false);
    runTasks();
    // Only an iteration that has polled was busy for its whole duration.
    boolean hasPolled = mayHaveWork;
    boolean hasBacklog = hasPolled && (!tasks.isEmpty() || flushScheduler.hasReadBacklog());
    mayHaveWork = !isStopped && flushConnections();
    long busyNanos = excludePause(hasPolled ? System.nanoTime() - startNanos : 0);
    if (pendingSlice != null) {
      mayHaveWork = true;
      if (!taskScheduler.chargeBacklog(busyNanos) || !hasBacklog) {
        runSlices();
      }
    }
    monitor.endIteration();
    return mayHaveWork;
  }

  private boolean flushConnections() {
    Object interruptedActivity = monitor.switchActivity(LoopMonitor.SocketActivity.SOCKET_WRITE);
    boolean mayHaveWork = flushScheduler.flushConnections(controlWriteYieldCondition);
    monitor.switchActivity(interruptedActivity);
    return mayHaveWork;
  }

  /** On a node, a queued task is usually a finished journal write, which acknowledgements await. */
  private boolean shouldControlWritesYield() {
    return !tasks.isEmpty() && previousIterationNanos < MAX_YIELDING_ITERATION_NANOS;
  }

  /** A long iteration that follows a short one is usually a pause of the process, not load. */
  private long excludePause(long iterationNanos) {
    long maxNanos = Math.max(previousIterationNanos, TaskScheduler.MAX_CHARGE_NANOS);
    previousIterationNanos = iterationNanos;
    return Math.min(iterationNanos, maxNanos);
  }

  private void runSlices() {
    for (Runnable slice = pendingSlice; slice != null; slice = pendingSlice) {
      pendingSlice = null;
      runGuarded(slice);
      if (!taskScheduler.isSliceDue()) {
        return;
      }
    }
  }

  /** Returns false if that deadline has passed. A task ends the wait. */
  private boolean parkUntilReadDeadline() {
    long remainingNanos = readDeadlineNanos - System.nanoTime();
    if (remainingNanos <= 0) {
      return false;
    }
    isParked = true;
    if (tasks.isEmpty()) {
      LockSupport.parkNanos(remainingNanos);
    }
    isParked = false;
    return true;
  }

  private void runTasks() {
    long deadlineNanos = System.nanoTime() + TASK_SLICE_NANOS;
    do {
      Runnable task = tasks.relaxedPoll();
      if (task == null) {
        return;
      }
      runGuarded(task);
    } while (System.nanoTime() - deadlineNanos < 0);
  }

  private void closeNettyLoop() {
    try {
      Future<?> shutdown = nettyLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      while (!shutdown.isDone()) {
        nettyLoop.runNow();
      }
      tasks.clear();
    } finally {
      termination.complete(null);
    }
  }
}
