package io.puffinwal.client;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Measures the client's CPU time per record against a {@link StubCluster}, in open loop. Arguments:
 * log count, records per second, seconds, and the interval between the producer's bursts in
 * microseconds.
 */
public final class AppendBenchmark {
  private static final int PAYLOAD_BYTES = 1024;

  private AppendBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    int logCount = Integer.parseInt(arguments[0]);
    long recordsPerSecond = Long.parseLong(arguments[1]);
    int secondCount = Integer.parseInt(arguments[2]);
    long burstIntervalNanos = 1000 * Long.parseLong(arguments[3]);
    try (StubCluster cluster = new StubCluster();
        PuffinClient client = cluster.createBuilder().build()) {
      List<CompletableFuture<LogWriter>> opens =
          IntStream.range(0, logCount)
              .mapToObj(index -> client.openWriter("shard-" + index))
              .toList();
      LogWriter[] writers = opens.stream().map(CompletableFuture::join).toArray(LogWriter[]::new);
      for (int second = 0; second < secondCount; second++) {
        long startNanos = System.nanoTime();
        long loopNanos = getCpuNanos("puffin-client-0");
        long producerNanos = getCpuNanos("main");
        long committedCount = client.getMetrics().committedAppendCount();
        appendForOneSecond(writers, recordsPerSecond, burstIntervalNanos);
        committedCount = client.getMetrics().committedAppendCount() - committedCount;
        System.out.printf(
            "recordsPerSecond=%.0f loopMicrosPerRecord=%.2f producerMicrosPerRecord=%.2f%n",
            committedCount * 1e9 / (System.nanoTime() - startNanos),
            (getCpuNanos("puffin-client-0") - loopNanos) / 1e3 / committedCount,
            (getCpuNanos("main") - producerNanos) / 1e3 / committedCount);
      }
    }
  }

  private static void appendForOneSecond(
      LogWriter[] writers, long recordsPerSecond, long burstIntervalNanos) {
    SplittableRandom random = new SplittableRandom();
    byte[] payload = new byte[PAYLOAD_BYTES];
    AppendCallback callback = (sequence, failure) -> {};
    long startNanos = System.nanoTime();
    for (long offeredCount = 0; offeredCount < recordsPerSecond; ) {
      LockSupport.parkNanos(burstIntervalNanos);
      long dueCount =
          Math.min(
              recordsPerSecond,
              (System.nanoTime() - startNanos) * recordsPerSecond / 1_000_000_000);
      for (; offeredCount < dueCount; offeredCount++) {
        LogWriter writer = writers[random.nextInt(writers.length)];
        try {
          writer.appendRecord(payload, 0, payload.length, callback);
        } catch (QueueFullException e) {
          writer.waitForCapacity(payload.length).join();
        }
      }
    }
  }

  private static long getCpuNanos(String threadName) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
        .filter(thread -> thread != null && thread.getThreadName().equals(threadName))
        .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
        .sum();
  }
}
