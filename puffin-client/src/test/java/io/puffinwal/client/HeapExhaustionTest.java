package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exhausts the heap of a client in a child JVM. The nodes run in the test's JVM. */
@Tag("slow")
final class HeapExhaustionTest {
  private static final int LOG_COUNT = 50;
  private static final int APPENDS_PER_LOG = 500;
  private static final long EXHAUSTION_NANOS = 1_000_000_000;

  private static volatile Object[] retainedMemory;

  @Test
  void endsEveryCallAfterAnOutOfMemoryError(@TempDir Path directory) throws Exception {
    Path outputFile = directory.resolve("output");
    try (StubCluster cluster = new StubCluster()) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx48m",
                  "-XX:MaxDirectMemorySize=256m",
                  "-XX:+UseSerialGC",
                  "-cp",
                  System.getProperty("java.class.path"),
                  HeapExhaustionTest.class.getName(),
                  cluster.getAddress("a"))
              .redirectErrorStream(true)
              .redirectOutput(outputFile.toFile())
              .start();
      try {
        process.waitFor(2, TimeUnit.MINUTES);
        assertThat(Files.readString(outputFile)).contains("pendingCount=0 wrongOutcomeCount=0");
      } finally {
        process.destroyForcibly();
      }
    }
  }

  public static void main(String[] arguments) {
    PuffinClient client =
        PuffinClient.createBuilder(arguments[0])
            .setIoThreadCount(2)
            .setMaxInFlightAppendsPerLog(1)
            .build();
    List<LogWriter> writers =
        IntStream.range(0, LOG_COUNT)
            .mapToObj(index -> client.openWriter("log" + index).join())
            .toList();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int count = 0; count < APPENDS_PER_LOG; count++) {
      writers.forEach(writer -> calls.add(writer.appendRecord(new byte[16])));
    }
    for (LogWriter writer : writers) {
      var subscriber = new EndRecordingSubscriber(() -> {});
      LogReader reader = client.openReader(writer.getName());
      reader.tailRecords(0).subscribe(subscriber);
      calls.addAll(
          List.of(
              subscriber.end,
              reader.getRange(),
              writer.waitForCommit(),
              writer.waitForTermination()));
    }

    exhaustHeap();
    client.close();

    long wrongOutcomeCount =
        IntStream.range(0, LOG_COUNT * APPENDS_PER_LOG)
            .filter(
                index ->
                    calls.get(index).isCompletedExceptionally()
                        == (index / LOG_COUNT
                            < writers.get(index % LOG_COUNT).getCommittedEndSequence()))
            .count();
    System.out.printf(
        "pendingCount=%d wrongOutcomeCount=%d %s%n",
        calls.stream().filter(call -> !call.isDone()).count(),
        wrongOutcomeCount,
        client.getMetrics());
  }

  private static void exhaustHeap() {
    long startNanos = System.nanoTime();
    int length = 1 << 16;
    while (length > 1 || System.nanoTime() - startNanos < EXHAUSTION_NANOS) {
      try {
        Object[] block = new Object[length];
        block[0] = retainedMemory;
        retainedMemory = block;
      } catch (OutOfMemoryError e) {
        startNanos = length > 1 ? System.nanoTime() : startNanos;
        length = Math.max(1, length / 16);
      }
    }
    retainedMemory = null;
  }
}
