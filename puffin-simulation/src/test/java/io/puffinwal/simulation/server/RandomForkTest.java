package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.server.admin.ClusterPoll;
import io.puffinwal.server.admin.TrustPlan;
import io.puffinwal.server.lifecycle.RebuildPlan;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * R23, beyond the fault model: a stopped cluster runs twice from one snapshot of all disks, and
 * then starts on a random mix of both results. A consumer may then fail or receive records again,
 * but it never skips one. {@code -DseedCount} sets the number of runs.
 */
@Tag("slow")
class RandomForkTest extends RebuildFixture {
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(8);

  /** Each element names a log, a sequence and a unique payload. */
  private final Set<String> deliveredPayloads = new HashSet<>();

  private Random random;
  private int payloadCount;

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void consumerSkipsNoRecord(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    startCluster(seed, 1 + random.nextInt(2));
    if (random.nextInt(4) == 0) {
      cluster.changeState(state -> state.withFeatureLevel(Release.MIN_FEATURE_LEVEL));
      cluster.runFor(SETTLING_DURATION);
    }
    runWithClient(this::consumeRecords);
    killNodes(nodeIds);
    var backup = cluster.metadata.copyValues();
    var commonSnapshots = createSnapshots(nodeIds);
    runHistory();
    var firstSnapshots = createSnapshots(selectRandomNodes());
    commonSnapshots.forEach(MemoryDisk::restoreSnapshot);
    cluster.machines.replaceMetadata(backup);
    runHistory();
    firstSnapshots.forEach(MemoryDisk::restoreSnapshot);
    if (random.nextBoolean()) {
      cluster.machines.replaceMetadata(Map.of());
    }
    startNodes(nodeIds);
    startNodes(nodeIds);

    RebuildPlan plan = rebuildMetadata(false);
    cluster.runFor(SETTLING_DURATION);
    startNodes(nodeIds);
    List<List<String>> statements = listStatements(plan);
    for (List<String> trustedIds : statements) {
      if (random.nextBoolean()) {
        runWithClient(this::appendRecords);
        runWithClient(this::consumeRecords);
      }
      var poll = new CompletableFuture<ClusterPoll>();
      cluster.machines.getOperator().createAdminClient().pollCluster(poll::complete, _ -> {});
      trustDisks(TrustPlan.fromPoll(waitForResult(poll), trustedIds).request());
      startNodes(nodeIds);
    }

    for (int count = 0; count < 3; count++) {
      runWithClient(this::appendRecords);
    }
    runWithClient(this::consumeRecords);
    runWithClient(this::consumeRecords);
    runWithClient(this::assertNoRecordIsSkipped);
  }

  /** Names each history with the nodes that precede the fork, and sometimes all nodes before. */
  private List<List<String>> listStatements(RebuildPlan plan) {
    List<List<String>> statements = new ArrayList<>();
    for (List<String> rivalIds : plan.nodeIdsByRivalHistory()) {
      statements.add(nodeIds.stream().filter(nodeId -> !rivalIds.contains(nodeId)).toList());
    }
    Collections.shuffle(statements, random);
    if (statements.isEmpty() || random.nextInt(4) == 0) {
      statements.addFirst(nodeIds);
    }
    return statements;
  }

  /** Runs all nodes, or the members of one partition. */
  private void runHistory() {
    int partition = random.nextInt(ScriptedCluster.PARTITION_COUNT + 1);
    startNodes(
        partition < ScriptedCluster.PARTITION_COUNT
            ? cluster.getState().getMembership(partition).commitSet().listNodeIds()
            : nodeIds);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      runWithClient(this::appendRecords);
    }
    if (random.nextInt(4) > 0) {
      runWithClient(this::consumeRecords);
    }
    cluster.runFor(SETTLING_DURATION);
    killNodes(nodeIds);
  }

  private List<String> selectRandomNodes() {
    List<String> shuffledIds = new ArrayList<>(nodeIds);
    Collections.shuffle(shuffledIds, random);
    return shuffledIds.subList(0, random.nextInt(1, nodeIds.size()));
  }

  /** The first log that a client opens determines the partition of its segments. */
  private void appendRecords(PuffinClient client) {
    List<String> names = new ArrayList<>(LOG_NAMES);
    Collections.shuffle(names, random);
    for (String name : names) {
      byte[] payload = ("payload-" + payloadCount++).getBytes(UTF_8);
      findResult(client.openWriter(name).thenCompose(writer -> writer.appendRecord(payload)));
    }
  }

  private void consumeRecords(PuffinClient client) {
    for (String name : LOG_NAMES) {
      findResult(client.openConsumer(name, name)).ifPresent(this::commitAllPages);
    }
  }

  private void commitAllPages(LogConsumer consumer) {
    List<LogPage> pages;
    do {
      pages = findResult(consumer.pollPages(Duration.ofSeconds(2))).orElse(List.of());
      pages.forEach(
          page ->
              page.records()
                  .forEach(
                      record -> deliveredPayloads.add(describeRecord(page.logName(), record))));
    } while (!pages.isEmpty()
        && findResult(consumer.commitPages(pages).thenApply(_ -> true)).isPresent());
  }

  /** Requires the delivery of every readable record below the consumer's cursor. */
  private void assertNoRecordIsSkipped(PuffinClient client) {
    int checkedCount = 0;
    for (String name : LOG_NAMES) {
      long cursor =
          findResult(client.listConsumerCursors(name)).orElse(List.of()).stream()
              .mapToLong(each -> each.sequence())
              .sum();
      for (long sequence = 0; sequence < cursor; sequence++) {
        var records =
            findResult(client.openReader(name).readRecords(sequence, sequence + 1, 1 << 10));
        for (LogRecord record : records.orElse(List.of())) {
          assertThat(deliveredPayloads).contains(describeRecord(name, record));
          checkedCount++;
        }
      }
    }
    assertThat(checkedCount).isPositive();
  }

  private static String describeRecord(String logName, LogRecord record) {
    return logName + " " + record.sequence() + " " + new String(record.payload(), UTF_8);
  }

  private void runWithClient(Consumer<PuffinClient> action) {
    SimulatedProcess process = cluster.createProcess("operator");
    action.accept(
        PuffinClient.createBuilder(String.join(",", cluster.listEndpoints()))
            .build(process, cluster.createNetwork(process)));
    cluster.machines.getNetwork().killProcess(process, false);
  }

  /** Returns empty if {@code future} fails, or waits for a partition that is unavailable. */
  private <T> Optional<T> findResult(CompletableFuture<T> future) {
    cluster.machines.getScheduler().runUntil(future::isDone, OPERATION_TIMEOUT);
    return future.isDone() && !future.isCompletedExceptionally()
        ? Optional.of(future.join())
        : Optional.empty();
  }
}
