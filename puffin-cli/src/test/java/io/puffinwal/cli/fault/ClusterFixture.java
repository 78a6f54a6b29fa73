package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.history.record.Payloads;
import io.puffinwal.cli.admin.AdminConnection;
import io.puffinwal.cli.local.LocalClusterSpec;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.console.Polling;
import io.puffinwal.server.admin.ClusterAdmin;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test its own three-zone cluster. A failed test keeps its directory. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ClusterFixture {
  static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(60);
  static final Duration ZONE_ROUND_TRIP = Duration.ofMillis(2);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  FaultCluster cluster;
  PuffinClient client;

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  static LocalClusterSpec createSpec(int nodesPerZone) {
    return LocalClusterSpec.createDefault()
        .withNodesPerZone(nodesPerZone)
        .withNodeCapacityBytes(512L << 20);
  }

  void startCluster(int nodesPerZone) throws IOException {
    startCluster(createSpec(nodesPerZone));
  }

  void startCluster(LocalClusterSpec spec) throws IOException {
    cluster = closeAfterTest(FaultCluster.start(directory, spec, ZONE_ROUND_TRIP));
    client = createClient(OPERATION_TIMEOUT);
  }

  PuffinClient createClient(Duration timeout) {
    return closeAfterTest(
        cluster.getCluster().createClientBuilder().setOperationTimeout(timeout).build());
  }

  /** Starts a process in the client zone, whose links a test can block separately. */
  ScriptedWriter startWriterProcess(String log) throws IOException {
    return closeAfterTest(new ScriptedWriter(cluster, log));
  }

  ClusterAdmin connectAdmin() {
    return closeAfterTest(
            new AdminConnection(cluster.getCluster().getEndpoints(), null, null, OPERATION_TIMEOUT))
        .getAdmin();
  }

  static void drainNode(ClusterAdmin admin, LocalNode node) {
    admin.drainNode(node.id());
    assertThat(
            Polling.waitUntil(() -> admin.getDrainProgress(node.id()).isComplete(), DRAIN_TIMEOUT))
        .as("drain of node=%s", node.id())
        .isTrue();
  }

  <T extends AutoCloseable> T closeAfterTest(T resource) {
    resources.push(resource);
    return resource;
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  /** Appends the expected payloads of [start, end), and does not wait. */
  static List<CompletableFuture<Long>> appendRecords(LogWriter writer, long start, long end) {
    return createRecords(writer.getName(), writer.getEpoch(), start, end).stream()
        .map(record -> writer.appendRecord(record.payload()))
        .toList();
  }

  static List<LogRecord> createRecords(String log, long epoch, long start, long end) {
    return LongStream.range(start, end)
        .mapToObj(
            sequence ->
                new LogRecord(sequence, epoch, Payloads.createPayload(log, epoch, sequence)))
        .toList();
  }

  static List<LogRecord> readAllRecords(PuffinClient client, String log) {
    LogReader reader = client.openReader(log);
    List<LogRecord> records = new ArrayList<>();
    List<LogRecord> page;
    do {
      page = reader.readRecords(records.size(), Long.MAX_VALUE, 1 << 20).join();
      records.addAll(page);
    } while (!page.isEmpty());
    return records;
  }

  /** Asserts that {@code operation} either returns {@code expectedResult} or times out. */
  static <T> void assertResultOrUnavailable(CompletableFuture<T> operation, T expectedResult) {
    try {
      assertThat(operation.join()).isEqualTo(expectedResult);
    } catch (CompletionException exception) {
      assertThat(exception).hasCauseInstanceOf(UnavailableException.class);
    }
  }

  /** Asserts that the log consists of the first {@code recordCount} appends of {@code epoch}. */
  static void assertLogEquals(PuffinClient client, String log, long epoch, long recordCount) {
    assertThat(readAllRecords(client, log))
        .as("log=%s", log)
        .isEqualTo(createRecords(log, epoch, 0, recordCount));
  }
}
