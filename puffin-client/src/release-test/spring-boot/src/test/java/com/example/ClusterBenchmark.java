package com.example;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.micrometer.PuffinMeterBinder;
import io.puffinwal.testkit.TestCluster;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times the published test kit and Micrometer binder, and checks every outcome. Arguments: log
 * count, repetitions of each fault, outage in milliseconds. See journal/testkit.md.
 */
public final class ClusterBenchmark {
  private static final byte[] PAYLOAD = new byte[200];

  private final TestCluster cluster;
  private final PuffinClient client;
  private final LogWriter[] writers;

  private ClusterBenchmark(TestCluster cluster, PuffinClient client, int logCount) {
    this.cluster = cluster;
    this.client = client;
    writers = new LogWriter[logCount];
  }

  public static void main(String[] arguments) throws InterruptedException {
    long startNanos = System.nanoTime();
    try (TestCluster cluster = TestCluster.start()) {
      System.out.printf("first start: %.1f ms%n", (System.nanoTime() - startNanos) / 1e6);
      try (PuffinClient client = PuffinClient.createBuilder(cluster.getEndpoints()).build()) {
        client.openWriter("first").join().appendRecord(PAYLOAD).join();
        System.out.printf("first commit: %.1f ms%n", (System.nanoTime() - startNanos) / 1e6);
        new ClusterBenchmark(cluster, client, Integer.parseInt(arguments[0]))
            .measureFeatures(Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]));
      }
    }
    measureTask("start and close", 20, index -> TestCluster.start().close());
  }

  private void measureFeatures(int repetitionCount, long outageMillis) throws InterruptedException {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    new PuffinMeterBinder(client).bindTo(registry);
    measureTask("open all logs", 1, index -> openWriters());
    measureTask("append to all logs", 1, index -> joinAll(appendToAllLogs()));
    measureTask("fencing", repetitionCount, index -> forceFencing(index % writers.length));
    for (AppendOutcome outcome : AppendOutcome.values()) {
      measureTask(
          "unknown outcome " + outcome,
          repetitionCount,
          index -> forceUnknownOutcome(index % writers.length, outcome));
    }
    cluster.loseMajority();
    List<CompletableFuture<Long>> appends = appendToAllLogs().toList();
    Thread.sleep(outageMillis);
    requireEqual(0L, appends.stream().filter(CompletableFuture::isDone).count());
    cluster.restoreMajority();
    measureTask("commit after outage", 1, index -> joinAll(appends.stream()));
    measureTask("scrape", 200, index -> registry.scrape());
    System.gc();
    long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    System.out.printf("meters: %d, heap: %d MiB%n", registry.getMeters().size(), heapBytes >> 20);
  }

  private void openWriters() {
    joinAll(IntStream.range(0, writers.length).mapToObj(index -> client.openWriter("log-" + index)))
        .toArray(writers);
  }

  private Stream<CompletableFuture<Long>> appendToAllLogs() {
    return Arrays.stream(writers).map(writer -> writer.appendRecord(PAYLOAD));
  }

  private void forceFencing(int logIndex) {
    cluster.fenceLog(writers[logIndex].getName());
    checkFailedAppend(logIndex, AppendRejectedException.class, AppendOutcome.ABSENT);
  }

  private void forceUnknownOutcome(int logIndex, AppendOutcome outcome) {
    cluster.forceUnknownOutcome(writers[logIndex].getName(), outcome);
    checkFailedAppend(logIndex, OutcomeUnknownException.class, outcome);
  }

  /** Appends, reopens the log, resolves the failed append and commits another. */
  private void checkFailedAppend(int logIndex, Class<?> expectedType, AppendOutcome outcome) {
    LogWriter writer = writers[logIndex];
    String name = writer.getName();
    long sequence = writer.getCommittedEndSequence();
    var result = writer.appendRecord(PAYLOAD).handle((value, failure) -> failure.getClass());
    requireEqual(expectedType, result.join());
    writers[logIndex] = client.openWriter(name).join();
    requireEqual(outcome, client.resolveAppend(name, writer.getEpoch(), sequence).join());
    writers[logIndex].appendRecord(PAYLOAD).join();
  }

  private static <T> List<T> joinAll(Stream<CompletableFuture<T>> futures) {
    return futures.toList().stream().map(CompletableFuture::join).toList();
  }

  private static void requireEqual(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("expected=" + expected + " actual=" + actual);
    }
  }

  private static void measureTask(String name, int repetitionCount, IntConsumer task) {
    double[] millis = new double[repetitionCount];
    for (int index = 0; index < repetitionCount; index++) {
      long startNanos = System.nanoTime();
      task.accept(index);
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(millis);
    System.out.printf(
        "%s: median %.2f ms, maximum %.2f ms%n",
        name, millis[repetitionCount / 2], millis[repetitionCount - 1]);
  }
}
