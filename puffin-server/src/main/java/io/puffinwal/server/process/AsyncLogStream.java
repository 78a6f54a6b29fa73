package io.puffinwal.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The stderr of a server process. A write never waits for the destination: another thread filters
 * and writes the lines, and those that exceed the bounded queue are dropped and counted.
 * Thread-safe.
 */
public final class AsyncLogStream extends OutputStream {
  private static final int MAX_QUEUED_BYTES = 4 << 20;
  private static final int MAX_LINE_BYTES = 16 << 10;
  private static final int LINE_OVERHEAD_BYTES = 192;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  private final PrintStream destination;
  private final RepeatedLineFilter filter;
  private final ByteArrayOutputStream currentLine = new ByteArrayOutputStream();
  private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_BYTES);
  private final AtomicLong droppedLineCount = new AtomicLong();
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("puffin-log").daemon().factory());

  AsyncLogStream(PrintStream destination) {
    this.destination = destination;
    filter = new RepeatedLineFilter(destination::println);
    var _ = writer.scheduleWithFixedDelay(() -> writeSummaries(false), 1, 1, TimeUnit.SECONDS);
  }

  /** Replaces {@link System#err}, and drains the queue when the JVM shuts down. */
  public static AsyncLogStream replaceStderr() {
    AsyncLogStream stream = new AsyncLogStream(System.err);
    System.setErr(new PrintStream(stream, true, UTF_8));
    Runtime.getRuntime().addShutdownHook(new Thread(stream::drainQueue, "puffin-log-drain"));
    return stream;
  }

  /** Waits until the queued lines are written. A blocked destination only delays the exit. */
  public void drainQueue() {
    requestDrain().completeOnTimeout(null, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  CompletableFuture<Void> requestDrain() {
    return CompletableFuture.runAsync(() -> writeSummaries(true), writer);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      write(bytes[index]);
    }
  }

  @Override
  public synchronized void write(int value) {
    if (value == '\n') {
      queueLine(currentLine.toString(UTF_8), currentLine.size() + LINE_OVERHEAD_BYTES);
      currentLine.reset();
    } else if (currentLine.size() < MAX_LINE_BYTES) {
      currentLine.write(value);
    }
  }

  private void queueLine(String line, int sizeBytes) {
    if (!queueCapacity.tryAcquire(sizeBytes)) {
      droppedLineCount.incrementAndGet();
      return;
    }
    writer.execute(
        () -> {
          queueCapacity.release(sizeBytes);
          filter.filterLine(line, System.nanoTime());
        });
  }

  private void writeSummaries(boolean isFinal) {
    filter.writeSummaries(System.nanoTime(), isFinal);
    long lineCount = droppedLineCount.getAndSet(0);
    if (lineCount > 0) {
      destination.println("WARN The log queue was full: droppedLineCount=" + lineCount);
    }
  }
}
