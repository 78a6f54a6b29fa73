package io.puffinwal.bench.load.generator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.management.OperatingSystemMXBean;
import io.puffinwal.bench.load.driver.LogDriver;
import io.puffinwal.bench.load.result.Counter;
import io.puffinwal.bench.load.result.MeasurementBuffer;
import io.puffinwal.bench.load.result.StageTimes;
import io.puffinwal.client.AppendLatencyBucket;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Turns cumulative CPU, disk and stage counters into per-second increments. Not thread-safe. */
final class ResourceSampler {
  private static final long UNAVAILABLE = -1;
  private static final String WRITTEN_BYTES_PREFIX = "write_bytes: ";

  private static final class Source {
    final Counter counter;
    final LongSupplier reader;
    long previousValue = UNAVAILABLE;

    Source(Counter counter, LongSupplier reader) {
      this.counter = counter;
      this.reader = reader;
    }
  }

  private final List<Source> sources = new ArrayList<>();
  private final Set<Long> nodePids = new HashSet<>();
  private final ObjectMapper json = new ObjectMapper();
  private final LogDriver driver;
  private final @Nullable Path clusterDirectory;
  private List<AppendLatencyBucket> previousBuckets = List.of();

  ResourceSampler(
      List<Thread> generatorThreads, LogDriver driver, @Nullable Path clusterDirectory) {
    this.driver = driver;
    this.clusterDirectory = clusterDirectory;
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      // A concurrent collector reports its cycles apart from its pauses.
      if (!collector.getName().endsWith("Cycles")) {
        sources.add(new Source(Counter.CLIENT_GC_MILLIS, collector::getCollectionTime));
      }
    }
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    sources.add(new Source(Counter.CLIENT_CPU_NANOS, system::getProcessCpuTime));
    for (Thread thread : generatorThreads) {
      sources.add(
          new Source(
              Counter.GENERATOR_CPU_NANOS,
              () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId())));
    }
  }

  /** A restarted node has a new process. */
  private void addNewNodes(Path directory) throws IOException {
    for (JsonNode node : json.readTree(directory.resolve("cluster.json").toFile()).path("nodes")) {
      long pid = node.path("pid").asLong();
      if (nodePids.add(pid)) {
        sources.add(new Source(Counter.NODE_CPU_NANOS, () -> readCpuNanos(pid)));
        sources.add(new Source(Counter.NODE_WRITTEN_BYTES, () -> readWrittenBytes(pid)));
      }
    }
  }

  /** Adds the increments since the previous call to the second that contains {@code timeNanos}. */
  void sampleResources(MeasurementBuffer buffer, long timeNanos) throws IOException {
    List<AppendLatencyBucket> buckets = driver.getAppendLatencyBuckets();
    buffer.addStageTimes(timeNanos, StageTimes.subtractSnapshots(buckets, previousBuckets));
    previousBuckets = buckets;
    if (clusterDirectory != null) {
      addNewNodes(clusterDirectory);
    }
    for (Source source : sources) {
      long value = source.reader.getAsLong();
      if (value != UNAVAILABLE && source.previousValue != UNAVAILABLE) {
        buffer.addCount(source.counter, timeNanos, value - source.previousValue);
      }
      source.previousValue = value;
    }
  }

  private static long readCpuNanos(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(Duration::toNanos)
        .orElse(UNAVAILABLE);
  }

  private static long readWrittenBytes(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "io")).stream()
          .filter(line -> line.startsWith(WRITTEN_BYTES_PREFIX))
          .mapToLong(line -> Long.parseLong(line.substring(WRITTEN_BYTES_PREFIX.length())))
          .findFirst()
          .orElse(UNAVAILABLE);
    } catch (IOException nodeStopped) {
      return UNAVAILABLE;
    }
  }
}
