package io.puffinwal.client.internal.core;

import io.netty.util.concurrent.FastThreadLocalThread;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LoopStallMetrics;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.internal.cluster.ApplicationCalls;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.client.internal.cluster.HeapBackoff;
import io.puffinwal.runtime.transport.LoopStalls;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.runtime.transport.TlsSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link ClientCore} that owns its I/O threads, and uses no other executor. Thread-safe. */
public final class ThreadedClient extends ClientCore {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final List<Thread> threads;
  private final List<LoopStalls> writerStalls;
  private final HeapBackoff heapBackoff = new HeapBackoff();

  private ThreadedClient(
      List<NettyRuntime> runtimes,
      List<Thread> threads,
      int initialCount,
      ClientSettings settings) {
    super(
        createTransports(runtimes.subList(0, runtimes.size() / 2)),
        createTransports(runtimes.subList(runtimes.size() / 2, runtimes.size())),
        initialCount,
        settings);
    this.threads = threads;
    writerStalls =
        runtimes.stream().limit(runtimes.size() / 2).map(NettyRuntime::getStalls).toList();
    connectIfIdle();
  }

  private static List<Transport> createTransports(List<NettyRuntime> runtimes) {
    return runtimes.stream()
        .map(runtime -> new Transport(runtime, runtime, runtime::close))
        .toList();
  }

  /**
   * Starts {@code threadCount} threads for writers and as many for readers. All but {@code
   * initialCount} of each stay idle, without connections, until the client has many logs.
   *
   * @throws IllegalArgumentException if a TLS file is unreadable or invalid
   */
  public static ThreadedClient start(
      int threadCount, int initialCount, @Nullable TlsSettings tls, ClientSettings settings) {
    // Netty's Flight Recorder listener cannot be removed, so it would keep the class loader alive.
    // Shading renames this property, so an application's own Netty is not affected.
    System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
    // Netty leaves thread locals on the thread that sets it up. On one of the application's
    // threads, they would keep the class loader alive after the client has closed.
    CompletableFuture<ThreadedClient> client =
        CompletableFuture.supplyAsync(
            () -> startThreads(threadCount, initialCount, tls, settings),
            task -> new FastThreadLocalThread(task, "puffin-client-start").start());
    try {
      return client.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) e.getCause();
    }
  }

  private static ThreadedClient startThreads(
      int threadCount, int initialCount, @Nullable TlsSettings tls, ClientSettings settings) {
    initializeFailureClasses();
    CompletableFuture<ThreadedClient> started = new CompletableFuture<>();
    List<NettyRuntime> runtimes = new ArrayList<>();
    List<Thread> threads = new ArrayList<>();
    try {
      for (int index = 0; index < 2 * threadCount; index++) {
        int shardIndex = index;
        Consumer<Throwable> onFatalError =
            cause -> started.join().handleFatalError(shardIndex, cause);
        String threadName =
            (index < threadCount ? "puffin-client-" : "puffin-client-reader-")
                + index % threadCount;
        NettyRuntime runtime = NettyRuntime.start(threadName, tls, onFatalError);
        runtimes.add(runtime);

        runtime.execute(ApplicationCalls::markIoThread);
        threads.add(CompletableFuture.supplyAsync(Thread::currentThread, runtime).join());
      }
      watchThreads(runtimes, threads);
      started.complete(new ThreadedClient(runtimes, threads, initialCount, settings));
    } catch (RuntimeException | Error e) {
      started.completeExceptionally(e);
      runtimes.forEach(NettyRuntime::close);
      throw e;
    }
    return started.join();
  }

  @Override
  public List<LoopStallMetrics> getLoopStalls() {
    Map<String, LoopStalls.Total> totalByCause = new TreeMap<>();
    for (LoopStalls stalls : writerStalls) {
      stalls
          .getTotalByCause()
          .forEach((cause, total) -> totalByCause.merge(cause, total, LoopStalls.Total::addTotal));
    }
    return totalByCause.entrySet().stream()
        .map(
            entry ->
                new LoopStallMetrics(
                    entry.getKey(),
                    entry.getValue().count(),
                    entry.getValue().durationNanos() / 1000))
        .toList();
  }

  @Override
  public void close() {
    close(CLOSE_TIMEOUT);
  }

  /** Closes the client, and interrupts each I/O thread that is still running after the timeout. */
  public void close(Duration timeout) {
    super.close();
    if (ApplicationCalls.isIoThread()) {
      return;
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (Thread thread : threads) {
      joinUninterruptibly(thread, deadlineNanos);
      if (thread.isAlive()) {
        TimeoutException blocked = new TimeoutException("close timed out: timeout=" + timeout);
        blocked.setStackTrace(thread.getStackTrace());
        thread.interrupt();
        ApplicationCalls.logThrowable(
            "Interrupted a blocked I/O thread; its pending calls end when it resumes: thread={}",
            thread.getName(),
            blocked);
      }
    }
  }

  /**
   * Closes the client, so that no caller waits for a thread that has stopped. The heap may be
   * exhausted, so every statement that allocates is inside the retry loop.
   */
  private void handleFatalError(int shardIndex, Throwable cause) {
    while (true) {
      try {
        heapBackoff.waitForFreeHeap();
        closeShards(new ClosedException("Client stopped after an internal error: " + cause));
        abortShard(shardIndex);
        ApplicationCalls.logThrowable(
            "Client stopped after an internal error: thread={}",
            Thread.currentThread().getName(),
            cause);
        return;
      } catch (VirtualMachineError e) {
        // Linking a lambda wraps an OutOfMemoryError in an InternalError.
        HeapBackoff.delayRetry();
      }
    }
  }

  /** The thread of a writer and that of a reader watch each other. */
  private static void watchThreads(List<NettyRuntime> runtimes, List<Thread> threads) {
    for (int index = 0; index < threads.size(); index++) {
      Thread thread = threads.get(index);
      BlockedThreadDetector detector =
          new BlockedThreadDetector(
              thread,
              report ->
                  ApplicationCalls.logThrowable(
                      "I/O thread is blocked: thread={}", thread.getName(), report));
      NettyRuntime watcher = runtimes.get((index + threads.size() / 2) % threads.size());
      watcher.execute(
          () -> watcher.schedulePeriodically(CLOSE_TIMEOUT.dividedBy(4), detector::checkThread));
    }
  }

  /** A class whose initializer runs out of memory stays unusable, and so would every failure. */
  private static void initializeFailureClasses() {
    var unused =
        new AppendRejectedException(new OutcomeUnknownException("", 1, 0, new ClosedException("")));
  }

  private static void joinUninterruptibly(Thread thread, long deadlineNanos) {
    boolean isInterrupted = false;
    while (thread.isAlive() && deadlineNanos - System.nanoTime() > 0) {
      try {
        TimeUnit.NANOSECONDS.timedJoin(thread, deadlineNanos - System.nanoTime());
      } catch (InterruptedException e) {
        isInterrupted = true;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
