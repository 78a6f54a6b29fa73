package io.puffinwal.storage.benchmark;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Measures one store on a real disk; docs/internals/storage.md lists the scenarios and properties.
 */
public final class StorageBenchmark {
  private static final long RATE = Long.getLong("rate", 400_000);
  private static final long LIVE_RATE = Long.getLong("liveRate", 100_000);
  private static final int READ_CONCURRENCY = Integer.getInteger("reads", 64);
  private static final int WINDOW_SECONDS = Integer.getInteger("windowSeconds", 10);
  private static final int LOG_COUNT = Integer.getInteger("logs", 40_000);
  private static final double ZIPF = Double.parseDouble(System.getProperty("zipf", "0.8"));
  private static final long WRITE_BYTES = getSizeProperty("write", "8GiB");
  private static final StoreSettings SETTINGS =
      StoreSettings.createDefault(getSizeProperty("capacity", "8GiB"))
          .withCacheBytes(getSizeProperty("cache", "256MiB"));

  private static final Duration SCRUB_INTERVAL = Duration.ofSeconds(12);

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
      throw new IllegalArgumentException(
          "Usage: short|mixed|restart|idle|replay|backlog|repair|scrub|resume PARENT_DIRECTORY");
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
    // Without a memory tier nothing is sorted.
    store =
        DataDirectory.open(
            directory, loop, scenario.equals("backlog") ? SETTINGS.withCacheBytes(0) : SETTINGS);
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
      case "restart", "idle", "replay", "backlog", "repair", "scrub", "resume" -> {}
      default -> throw new IllegalArgumentException("Unknown scenario: " + scenario);
    }
    if (!scenario.equals("repair")) {
      appendRecords(WRITE_BYTES);
    }
    switch (scenario) {
      case "restart" -> measureRestart(SETTINGS);
      case "idle" -> measureIdleMemory();
      case "replay" -> measureReplay();
      case "backlog" -> measureBacklog();
      case "repair" -> measureRepair();
      case "scrub" -> measureScrub();
      case "resume" -> measureResume();
      default -> {}
    }
    runOnLoop(store::close);
  }

  private void appendRecords(long payloadBytes) throws InterruptedException {
    runOnLoop(() -> load.startAppends(payloadBytes / AppendLoad.PAYLOAD_BYTES, RATE));
    reportUntil("append", load::isFinished);
  }

  private void measureRestart(StoreSettings settings) throws IOException {
    System.out.printf("heapMB=%.1f%n", measureHeapBytes() / 1e6);
    runOnLoop(store::close);
    long startNanos = System.nanoTime();
    store = DataDirectory.open(directory, loop, settings);
    load = callOnLoop(() -> new AppendLoad(loop, store, LOG_COUNT, ZIPF));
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

  /** Sorts what a store without a memory tier wrote, then replays it. */
  private void measureBacklog() throws IOException, InterruptedException {
    measureRestart(SETTINGS);
    long startNanos = System.nanoTime();
    reportUntil(
        "backlog", () -> store.getStatistics().writtenBytes() >= store.getStatistics().liveBytes());
    System.out.printf("sortSeconds=%.1f%n", (System.nanoTime() - startNanos) / 1e9);
    measureReplay();
  }

  private void measureRepair() throws InterruptedException {
    appendRecords(500_000L * AppendLoad.PAYLOAD_BYTES);
    runOnLoop(() -> load.startAppends(Long.MAX_VALUE, LIVE_RATE));
    Sample start = callOnLoop(this::takeSample);
    RepairLoad.writeRecords(loop, store, WRITE_BYTES);
    Sample end = callOnLoop(this::takeSample);
    printWindow("repair", start, end);
    System.out.printf("repair MB/s=%.0f%n", WRITE_BYTES * 1e3 / (end.nanos() - start.nanos()));
  }

  /**
   * Times one cycle, from the first read until the process has been reading nothing for a second.
   */
  private void measureScrub() throws IOException, InterruptedException {
    measureRestart(
        new StoreSettings(
            SETTINGS.capacityBytes(),
            SETTINGS.fileBytes(),
            SETTINGS.cacheBytes(),
            SETTINGS.checkpointBytes(),
            SETTINGS.checkpointInterval(),
            SETTINGS.indexFanout(),
            SCRUB_INTERVAL));
    Thread.sleep(SCRUB_INTERVAL);
    long startNanos = System.nanoTime();
    long endNanos = startNanos;
    for (String previous = ""; System.nanoTime() - endNanos < 1e9; Thread.sleep(50)) {
      String counter =
          Files.readAllLines(Path.of("/proc/self/io")).stream()
              .filter(line -> line.startsWith("read_bytes"))
              .findAny()
              .orElseThrow();
      endNanos = counter.equals(previous) ? endNanos : System.nanoTime();
      previous = counter;
    }
    System.out.printf("scrub MB/s=%.0f%n", WRITE_BYTES * 1e3 / (endNanos - startNanos));
  }

  /** Fills the store, trims its largest log, and appends half as much as that freed. */
  private void measureResume() throws InterruptedException {
    for (long liveBytes = 0;
        liveBytes < callOnLoop(store::getStatistics).liveBytes() || !callOnLoop(store::isFull);
        Thread.sleep(3000)) {
      liveBytes = callOnLoop(store::getStatistics).liveBytes();
      runOnLoop(() -> load.startAppends(Long.MAX_VALUE, RATE));
      reportUntil("fill", store::isFull);
      runOnLoop(load::stopAppends);
    }
    StoredLog log = load.logs[0];
    long recordCount = callOnLoop(() -> log.getState().commit().end());
    System.out.printf(
        "isFull=%b trimmedMB=%d%n",
        callOnLoop(store::isFull), recordCount * AppendLoad.PAYLOAD_BYTES / 1_000_000);
    runOnLoop(
        () -> {
          store.write(log, log.getState().withTrimIndex(recordCount), RecordBatch.createEmpty(0));
          load.startAppends(recordCount / 2, LIVE_RATE);
        });
    reportUntil("resume", load::isFinished);
  }

  /** Replays the records that exist now, once later appends have evicted all of them. */
  private void measureReplay() throws InterruptedException {
    List<ReplayLoad.Range> ranges =
        callOnLoop(
            () ->
                Arrays.stream(load.logs)
                    .map(log -> new ReplayLoad.Range(log, 0, log.getState().commit().end()))
                    .toList());
    appendRecords(SETTINGS.cacheBytes());
    runOnLoop(() -> load.startAppends(Long.MAX_VALUE, LIVE_RATE));
    List<ReplayLoad.Range> third =
        new ArrayList<>(
            IntStream.range(0, LOG_COUNT).filter(i -> i % 3 == 0).mapToObj(ranges::get).toList());
    Collections.shuffle(third, new SplittableRandom(1));
    measureReplay("a third of the logs, in random order", third, READ_CONCURRENCY);
    measureReplay("first log", ranges.subList(0, 1), 4);
    var order = Comparator.comparingInt(QuorumLogId::partition).thenComparing(id -> id);
    measureReplay(
        "all logs, in repair order",
        ranges.stream().sorted(Comparator.comparing(range -> range.log().getId(), order)).toList(),
        READ_CONCURRENCY);
    runOnLoop(load::stopAppends);
  }

  private void measureReplay(String name, List<ReplayLoad.Range> logs, int concurrency)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    ReplayLoad replay = new ReplayLoad(loop, store, logs, concurrency);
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
