package io.puffinwal.runtime.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Writes the iterations of one event loop to {@code PID.THREAD.loop} in the directory that the
 * system property {@value #DIRECTORY_PROPERTY} names. It shows when each stall happened and all
 * that it consisted of. It is off by default because the file grows without limit; turn it on for a
 * benchmark, and read it with bench/summarize-loops (journal/loop-stalls.md). Used only on the
 * loop.
 *
 * <pre>
 * I END_UNIX_MILLIS DURATION CPU_TIME ACTIVITY=TIME...   one iteration of 2 ms or more
 * B END_UNIX_MILLIS DURATION CPU_TIME ACTIVITY=TIME...   the sum of all iterations of 100 ms
 * </pre>
 *
 * Durations and times are in microseconds.
 */
final class LoopTrace {
  static final String DIRECTORY_PROPERTY = "puffin.loopTraceDirectory";

  private static final long MIN_ITERATION_NANOS = 2_000_000;
  private static final long BUCKET_NANOS = 100_000_000;

  /** Further lines are dropped, so that a slow disk does not stall the loop. */
  private static final int MAX_QUEUED_LINE_COUNT = 4096;

  private record Line(
      char kind, long unixMillis, long durationNanos, long cpuNanos, ActivityTimes times) {}

  private final BlockingQueue<Line> lines = new ArrayBlockingQueue<>(MAX_QUEUED_LINE_COUNT);
  private ActivityTimes bucketTimes = new ActivityTimes();
  private long bucketEndNanos = System.nanoTime();
  private long bucketDurationNanos;
  private long bucketCpuNanos;

  private LoopTrace() {}

  /** Returns null unless the system property is set. The file is closed after {@code loop} ends. */
  static @Nullable LoopTrace startIfEnabled(Thread loop) {
    String directory = System.getProperty(DIRECTORY_PROPERTY);
    if (directory == null) {
      return null;
    }
    LoopTrace trace = new LoopTrace();
    Path path = Path.of(directory, ProcessHandle.current().pid() + "." + loop.getName() + ".loop");
    Thread writer = new Thread(() -> trace.writeLines(path, loop), loop.getName() + "-trace");
    writer.setDaemon(true);
    writer.start();
    return trace;
  }

  void recordIteration(long endNanos, long durationNanos, long cpuNanos, ActivityTimes times) {
    if (durationNanos >= MIN_ITERATION_NANOS) {
      ActivityTimes copy = new ActivityTimes();
      copy.addTimes(times);
      lines.offer(new Line('I', System.currentTimeMillis(), durationNanos, cpuNanos, copy));
    }
    bucketTimes.addTimes(times);
    bucketDurationNanos += durationNanos;
    bucketCpuNanos += cpuNanos;
    if (endNanos - bucketEndNanos >= 0) {
      lines.offer(
          new Line(
              'B', System.currentTimeMillis(), bucketDurationNanos, bucketCpuNanos, bucketTimes));
      bucketTimes = new ActivityTimes();
      bucketDurationNanos = 0;
      bucketCpuNanos = 0;
      bucketEndNanos = endNanos + BUCKET_NANOS;
    }
  }

  private void writeLines(Path path, Thread loop) {
    try (Writer output = Files.newBufferedWriter(path)) {
      while (loop.getState() != Thread.State.TERMINATED || !lines.isEmpty()) {
        Thread.sleep(BUCKET_NANOS / 1_000_000);
        for (Line line = lines.poll(); line != null; line = lines.poll()) {
          StringBuilder text = new StringBuilder().append(line.kind);
          text.append(' ').append(line.unixMillis);
          text.append(' ').append(line.durationNanos / 1000);
          text.append(' ').append(line.cpuNanos / 1000);
          line.times.appendTimes(text);
          output.append(text).append('\n');
        }
        output.flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write the loop trace: path=" + path, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
