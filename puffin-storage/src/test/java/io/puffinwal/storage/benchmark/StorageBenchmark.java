package io.puffinwal.storage.benchmark;

import io.puffinwal.protocol.text.Units;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoreStatistics;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.engine.DataDirectory;
import io.puffinwal.storage.engine.JournalStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Measures one store on a real disk; docs/storage.md lists the scenarios and properties. */
public final class StorageBenchmark {
  private static final long RATE = Long.getLong("rate", 400_000);
  private static final int WINDOW_SECONDS = Integer.getInteger("windowSeconds", 10);
  private static final int LOG_COUNT = Integer.getInteger("logs", 40_000);
  private static final double ZIPF = Double.parseDouble(System.getProperty("zipf", "0.8"));
  private static final long WRITE_BYTES = getSizeProperty("write", "8GiB");
  private static final StoreSettings SETTINGS =
      StoreSettings.createDefault(getSizeProperty("capacity", "8GiB"))
          .withCacheBytes(getSizeProperty("cache", "256MiB"));

  private final Path directory;
  private final CompletableFuture<Object> failure = new CompletableFuture<>();
  private final NettyRuntime loop =
      NettyRuntime.start("loop", null, failure::completeExceptionally);
  private JournalStore store;
  private AppendLoad load;

  private StorageBenchmark(Path directory) {
    this.directory = directory;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("Usage: short|mixed|restart|idle|replay PARENT_DIRECTORY");
    }
    Path directory = Files.createTempDirectory(Path.of(arguments[1]), "storage-benchmark");
    StorageBenchmark benchmark = new StorageBenchmark(directory);
    try {
      benchmark.runScenario(arguments[0]);
    } finally {
      benchmark.loop.close();
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    }
  }

  private static long getSizeProperty(String name, String defaultValue) {
    return Units.parseByteSize(System.getProperty(name, defaultValue));
  }

  private void runScenario(String scenario) throws Exception {
    DataDirectory.format(directory, UUID.randomUUID(), "benchmark", SETTINGS);
    store = DataDirectory.open(directory, loop, SETTINGS);
    load = callOnLoop(() -> new AppendLoad(loop, store, LOG_COUNT, ZIPF));
    runOnLoop(() -> store.beginIncarnation(1));
    // A period is the number of records of all logs between two trims of one log.
    long capacityRecords = SETTINGS.capacityBytes() / AppendLoad.PAYLOAD_BYTES;
    switch (scenario) {
      case "short" -> load.setTrimPeriods(_ -> capacityRecords / 4);
      case "mixed" ->
          load.setTrimPeriods(
              i ->
                  i % 100 == 99
                      ? Long.MAX_VALUE / 2
                      : i % 10 == 9 ? 2 * capacityRecords : capacityRecords / (4 + i % 10));
      case "restart", "idle", "replay" -> {}
      default -> throw new IllegalArgumentException("Unknown scenario: " + scenario);
    }
    runOnLoop(() -> load.startAppends(WRITE_BYTES / AppendLoad.PAYLOAD_BYTES, RATE));
    reportUntil("append", load::isFinished);
    switch (scenario) {
      case "restart" -> measureRestart();
      case "idle" -> measureIdleMemory();
      case "replay" -> measureReplay();
      default -> {}
    }
    runOnLoop(store::close);
  }

  private void measureRestart() throws IOException {
    System.out.printf("heapMB=%.1f%n", measureHeapBytes() / 1e6);
    runOnLoop(store::close);
    long startNanos = System.nanoTime();
    store = DataDirectory.open(directory, loop, SETTINGS);
    load = callOnLoop(() -> new AppendLoad(loop, store, 0, ZIPF));
    runOnLoop(() -> store.beginIncarnation(2));
    System.out.printf(
        "restartSeconds=%.2f liveGB=%.1f%n",
        (System.nanoTime() - startNanos) / 1e9, callOnLoop(store::getStatistics).liveBytes() / 1e9);
  }

  private void measureIdleMemory() throws InterruptedException {
    Thread.sleep(SETTINGS.checkpointInterval().multipliedBy(2).plusSeconds(3));
    runOnLoop(store::close);
    // The previous load refers to every log.
    load = new AppendLoad(loop, store, 0, ZIPF);
    long storeBytes = measureHeapBytes();
    store.listLogs().forEach(store::removeLog);
    System.out.printf("heapBytesPerLog=%d%n", (storeBytes - measureHeapBytes()) / LOG_COUNT);
  }

  private void measureReplay() throws InterruptedException {
    List<StoredLog> logs = Arrays.asList(load.logs);
    measureReplay("first log", logs.subList(0, 1), 4);
    if (LOG_COUNT == 1) {
      return;
    }
    runOnLoop(() -> load.startAppends(Long.MAX_VALUE, RATE));
    measureReplay(
        "a third of the logs, with appends",
        IntStream.range(0, LOG_COUNT).filter(i -> i % 3 == 0).mapToObj(logs::get).toList(),
        16);
    runOnLoop(load::stopAppends);
  }

  private void measureReplay(String name, List<StoredLog> logs, int concurrency)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    ReplayLoad replay = callOnLoop(() -> new ReplayLoad(loop, store, logs, concurrency));
    reportUntil("replay", replay::isFinished);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "replay of %s: logs=%d MB=%.0f seconds=%.2f MB/s=%.0f%n",
        name, logs.size(), replay.readBytes / 1e6, seconds, replay.readBytes / 1e6 / seconds);
  }

  /** Cumulative counters, and the latencies since the previous sample. */
  private record Sample(
      long nanos,
      long recordCount,
      long refusedCount,
      long storeCpuNanos,
      StoreStatistics statistics,
      Histogram latencyMicros) {}

  private Sample takeSample() {
    Histogram latencyMicros = load.latencyMicros.copy();
    load.latencyMicros.reset();
    return new Sample(
        System.nanoTime(),
        load.recordCount,
        load.refusedCount,
        ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - load.generatorNanos,
        store.getStatistics(),
        latencyMicros);
  }

  /** Prints one line per window. */
  private void reportUntil(String phase, BooleanSupplier isFinished) throws InterruptedException {
    Sample previous = callOnLoop(this::takeSample);
    for (boolean isLast = false; !isLast; ) {
      Thread.sleep(10);
      isLast = callOnLoop(isFinished::getAsBoolean);
      if (isLast || System.nanoTime() - previous.nanos() >= WINDOW_SECONDS * 1e9) {
        Sample sample = callOnLoop(this::takeSample);
        printWindow(phase, previous, sample);
        previous = sample;
      }
    }
  }

  private static void printWindow(String phase, Sample start, Sample end) {
    double recordCount = (double) (end.recordCount() - start.recordCount());
    if (recordCount == 0) {
      return;
    }
    double seconds = (end.nanos() - start.nanos()) / 1e9;
    System.out.printf(
        "%s rate=%.0f refused=%d p50Ms=%.2f p99Ms=%.2f maxMs=%.1f loopCpuNs=%.0f syncs/s=%.0f"
            + " diskBytesPerByte=%.3f usedGB=%.2f liveGB=%.2f%n",
        phase,
        recordCount / seconds,
        end.refusedCount() - start.refusedCount(),
        end.latencyMicros().getValueAtPercentile(50) / 1e3,
        end.latencyMicros().getValueAtPercentile(99) / 1e3,
        end.latencyMicros().getMaxValue() / 1e3,
        (end.storeCpuNanos() - start.storeCpuNanos()) / recordCount,
        (end.statistics().syncCount() - start.statistics().syncCount()) / seconds,
        (end.statistics().writtenBytes() - start.statistics().writtenBytes())
            / (recordCount * AppendLoad.PAYLOAD_BYTES),
        end.statistics().usedBytes() / 1e9,
        end.statistics().liveBytes() / 1e9);
  }

  private static long measureHeapBytes() {
    System.gc();
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private void runOnLoop(Runnable task) {
    CompletableFuture.anyOf(CompletableFuture.runAsync(task, loop), failure).join();
  }

  private <T> T callOnLoop(Supplier<T> task) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(task, loop);
    CompletableFuture.anyOf(result, failure).join();
    return result.join();
  }
}
