package io.puffinwal.examples.ledger;

import static io.puffinwal.examples.ledger.LedgerServer.LOG_PREFIX;
import static io.puffinwal.examples.ledger.LedgerServer.SHARD_COUNT;
import static io.puffinwal.examples.ledger.PaymentGateway.PAYERS_PER_SHARD;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.Backup;
import io.puffinwal.backup.BackupException;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.cli.PuffinCommand;
import io.puffinwal.cli.local.LocalCluster;
import io.puffinwal.cli.local.LocalClusterSpec;
import io.puffinwal.cli.local.PortReservation;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.Polling;
import io.puffinwal.ownership.OwnerGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Backs up a ledger with payments between shards while instances and the store fail, destroys the
 * cluster, and restores it. For more times than two, pass {@code -DrestoreCount=N}.
 */
@Timeout(value = 1200, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LedgerBackupIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int ANSWERS_PER_STEP = 100;
  private static final List<String> LOG_NAMES =
      IntStream.range(0, SHARD_COUNT).mapToObj(shard -> LOG_PREFIX + shard).toList();

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();

  /** Every record of the original cluster, as a consumer has read it there. */
  private final Map<String, List<LogRecord>> recordsByLogName = new HashMap<>();

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.removeLast().close();
    }
  }

  @Test
  void everyRestoreHasAllRecordsUpToItsTimeAndAllMoney() throws Exception {
    long startMillis = runLedger();
    closeResources();
    long watermarkMillis = readWatermarkMillis();

    assertThat(runCommand("backup verify --store " + getStoreUrl()).waitForExit()).isZero();
    Random random = new Random(1);
    for (int index = 0; index < Integer.getInteger("restoreCount", 2); index++) {
      long timeMillis =
          startMillis + (long) (random.nextDouble() * (watermarkMillis - startMillis));
      LocalCluster cluster = startCluster("restored-" + index);
      String command =
          "backup restore --yes --store %s --until %s --timeout 60s --endpoints %s"
              .formatted(getStoreUrl(), Instant.ofEpochMilli(timeMillis), cluster.getEndpoints());
      assertThat(runCommand(command).waitForExit()).isZero();
      PuffinClient client = connectClient(cluster);
      assertRecords(client, timeMillis);
      assertMoney(client);
      closeResources();
    }
  }

  /** Returns the time of the first payments. */
  private long runLedger() throws Exception {
    LocalCluster cluster = startCluster("original");
    PuffinClient client = connectClient(cluster);
    var auditor = addResource(client.openConsumer("auditor", LOG_PREFIX).join());
    String startCommand =
        "backup start --prefix %s --store %s --timeout 60s --endpoints %s"
            .formatted(LOG_PREFIX, getStoreUrl(), cluster.getEndpoints());
    List<LedgerProcess> instances = List.of(runCommand(startCommand), runCommand(startCommand));
    waitForWatermark();
    int basePort = addResource(PortReservation.reserveRange(0, 2)).getBasePort();
    List<String> addresses = List.of("127.0.0.1:" + basePort, "127.0.0.1:" + (basePort + 1));
    List<LedgerProcess> servers = new ArrayList<>();
    for (String address : addresses) {
      servers.add(addResource(new LedgerProcess(cluster.getEndpoints(), "a", "serve", address)));
    }
    var gateway = addResource(new PaymentGateway(addresses, /* crossesShards= */ true));
    gateway.waitForAnswers(1);
    long startMillis = System.currentTimeMillis();

    instances.getFirst().sendSignal("STOP");
    waitForWatermark();
    instances.getFirst().sendSignal("CONT");
    servers.getFirst().stop("KILL");
    gateway.waitForAnswers(ANSWERS_PER_STEP);
    Files.move(directory.resolve("store"), directory.resolve("unmounted"));
    gateway.waitForAnswers(ANSWERS_PER_STEP);
    instances.getLast().stop("KILL");
    Files.move(directory.resolve("unmounted"), directory.resolve("store"));
    waitForWatermark();

    instances.getFirst().stop("KILL");
    gateway.stopPayments();
    servers.getLast().stop("KILL");
    for (String logName : LOG_NAMES) {
      long endSequence = client.openWriter(logName).join().getSettledEndSequence();
      while (recordsByLogName.getOrDefault(logName, List.of()).size() < endSequence) {
        for (LogPage page : auditor.pollPages(TIMEOUT).join()) {
          recordsByLogName
              .computeIfAbsent(page.logName(), _ -> new ArrayList<>())
              .addAll(page.records());
        }
      }
    }
    return startMillis;
  }

  /** The consumer has committed nothing, so the restore must hold every record for it. */
  private void assertRecords(PuffinClient client, long timeMillis) {
    Map<String, List<LogRecord>> restored = new HashMap<>();
    try (var auditor = client.openConsumer("auditor", LOG_PREFIX).join()) {
      for (String logName : LOG_NAMES) {
        List<LogRecord> expected =
            recordsByLogName.get(logName).stream()
                .filter(record -> record.timestampMillis() <= timeMillis)
                .toList();
        assertThat(client.openReader(logName).getRange().join().endSequenceExclusive())
            .as("end of log=%s at timeMillis=%d", logName, timeMillis)
            .isEqualTo(expected.size());
        while (restored.getOrDefault(logName, List.of()).size() < expected.size()) {
          for (LogPage page : auditor.pollPages(TIMEOUT).join()) {
            restored.computeIfAbsent(page.logName(), _ -> new ArrayList<>()).addAll(page.records());
          }
        }
        assertThat(restored.get(logName))
            .usingRecursiveFieldByFieldElementComparatorIgnoringFields("epoch")
            .isEqualTo(expected);
      }
    }
  }

  /** Serves the shards from their snapshots, and delivers the credits that were in flight. */
  private void assertMoney(PuffinClient client) {
    OwnerGroup<ShardState> group =
        addResource(
            OwnerGroup.createBuilder(client, "ledger", _ -> new ShardState())
                .setLogNames(LOG_NAMES)
                .joinGroup()
                .join());
    waitUntil("every shard is served", () -> group.listServedLogs().size() == SHARD_COUNT);
    for (int source = 0; source < SHARD_COUNT; source++) {
      deliverCredits(group, source);
    }
    long totalCents = 0;
    for (String logName : LOG_NAMES) {
      for (int index = 0; index < PAYERS_PER_SHARD; index++) {
        int account = index;
        totalCents += group.readState(logName, shard -> shard.getBalanceCents(account)).join();
      }
    }
    assertThat(totalCents)
        .isEqualTo(SHARD_COUNT * PAYERS_PER_SHARD * ShardState.OPENING_BALANCE_CENTS);
  }

  private static void deliverCredits(OwnerGroup<ShardState> group, int source) {
    while (true) {
      var first =
          group
              .submitRequest(
                  LOG_NAMES.get(source),
                  (shard, log) -> completedFuture(shard.findOutboxEntry(log)))
              .join();
      if (first.isEmpty()) {
        return;
      }
      long sequence = first.get().debitSequence();
      Payment payment = first.get().payment();
      byte[] credit =
          new Credit(source, sequence, payment.payee(), payment.amountCents()).encodeRecord();
      group
          .submitRequest(LOG_NAMES.get(payment.payeeShard()), (_, log) -> log.appendRecord(credit))
          .join();
      group
          .submitRequest(
              LOG_NAMES.get(source), (_, log) -> log.appendRecord(Credit.encodeDelivery(sequence)))
          .join();
    }
  }

  private LocalCluster startCluster(String name) throws Exception {
    LocalCluster cluster =
        addResource(
            LocalCluster.create(
                directory.resolve(name),
                LocalClusterSpec.createDefault().withNodeCapacityBytes(256 << 20)));
    cluster.start();
    return cluster;
  }

  private PuffinClient connectClient(LocalCluster cluster) {
    return addResource(cluster.createClientBuilder().setOperationTimeout(TIMEOUT).build());
  }

  private LedgerProcess runCommand(String command) throws IOException {
    return addResource(new LedgerProcess("a", PuffinCommand.class, List.of(command.split(" "))));
  }

  private void waitForWatermark() {
    long nowMillis = System.currentTimeMillis();
    waitUntil("the watermark has reached the present", () -> readWatermarkMillis() > nowMillis);
  }

  private long readWatermarkMillis() {
    if (!Files.exists(directory.resolve("store"))) {
      return 0;
    }
    try (ObjectStore store = ObjectStore.open(getStoreUrl())) {
      Instant watermark = Backup.open(store).readStatus().watermark();
      return Objects.requireNonNullElse(watermark, Instant.EPOCH).toEpochMilli();
    } catch (BackupException e) {
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String getStoreUrl() {
    return "file://" + directory.resolve("store");
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }

  private static void waitUntil(String description, BooleanSupplier condition) {
    assertThat(Polling.waitUntil(condition, TIMEOUT)).as(description).isTrue();
  }
}
