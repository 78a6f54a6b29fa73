package io.puffinwal.examples.ledger;

import static io.puffinwal.examples.ledger.LedgerServer.SHARD_COUNT;
import static io.puffinwal.examples.ledger.PaymentGateway.PAYERS_PER_SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.puffinwal.cli.local.LocalCluster;
import io.puffinwal.cli.local.LocalClusterSpec;
import io.puffinwal.cli.local.PortReservation;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.Polling;
import io.puffinwal.ownership.GroupDescription;
import io.puffinwal.ownership.GroupRouter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills, pauses and stops ledger servers under load. The test never says who owns a shard. Every
 * answer and balance must match a serial execution of the warehouse's rows.
 */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LedgerIT {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final int ANSWERS_PER_STEP = 40;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @AutoClose private final PortReservation ports = PortReservation.reserveRange(0, ZONES.size());
  private final List<String> addresses =
      IntStream.range(0, ZONES.size())
          .mapToObj(index -> "127.0.0.1:" + (ports.getBasePort() + index))
          .toList();
  private final List<LedgerProcess> servers = new ArrayList<>();
  @AutoClose private LocalCluster cluster;
  @AutoClose private PuffinClient client;
  @AutoClose private GroupRouter router;
  @AutoClose private LedgerProcess feed;
  @AutoClose private PaymentGateway gateway;

  @AfterEach
  void killServers() {
    servers.forEach(LedgerProcess::close);
  }

  @Test
  void appliesEveryPaymentExactlyOnceWhileServersAreKilledAndPaused(@TempDir Path directory)
      throws Exception {
    Path warehouseFile = directory.resolve("payments.tsv");
    startLedger(directory, warehouseFile);

    LedgerProcess coordinator = getServer(waitForBalance(), 0);
    coordinator.stop("KILL");
    feed.stop("KILL");
    waitForAnswers("SIGKILL of the coordinator");
    Files.writeString(warehouseFile, "ledger/0\t999999", StandardOpenOption.APPEND);
    coordinator.start();
    feed.start();

    LedgerProcess paused = getServer(waitForBalance(), 0);
    paused.sendSignal("STOP");
    feed.sendSignal("STOP");
    waitForAnswers("SIGSTOP of the coordinator");
    paused.sendSignal("CONT");
    waitForAnswers("SIGCONT");

    GroupDescription group = waitForBalance();
    getServer(group, 1).stop("TERM");
    waitForAnswers("SIGTERM");
    getServer(group, 2).stop("KILL");
    waitForAnswers("SIGKILL of another member");
    getServer(group, 0).stop("KILL");
    for (LedgerProcess server : servers) {
      server.start();
    }
    waitForAnswers("SIGKILL of the last member, and three new processes");
    feed.sendSignal("CONT");

    gateway.stopPayments();
    assertSerialExecution(warehouseFile);
  }

  private void startLedger(Path directory, Path warehouseFile) throws Exception {
    cluster =
        LocalCluster.create(
            directory, LocalClusterSpec.createDefault().withNodeCapacityBytes(256 << 20));
    cluster.start();
    client = cluster.createClientBuilder().setOperationTimeout(TIMEOUT).build();
    router = GroupRouter.open(client, "ledger").join();
    feed = new LedgerProcess(cluster.getEndpoints(), "a", "feed", warehouseFile.toString());
    for (int index = 0; index < ZONES.size(); index++) {
      servers.add(
          new LedgerProcess(
              cluster.getEndpoints(), ZONES.get(index), "serve", addresses.get(index)));
    }
    waitUntil("the consumer is registered", () -> !client.listConsumers().join().isEmpty());
    gateway = new PaymentGateway(addresses);
    waitForAnswers("the start");
  }

  /** Returns the server {@code offset} positions after the coordinator. */
  private LedgerProcess getServer(GroupDescription group, int offset) {
    int index = addresses.indexOf(group.coordinatorName().orElseThrow());
    return servers.get((index + offset) % servers.size());
  }

  private GroupDescription waitForBalance() throws Exception {
    waitUntil(
        "each server has a third of the shards",
        () ->
            router.describeGroup().join().members().stream()
                    .filter(member -> member.servedLogCount() == SHARD_COUNT / servers.size())
                    .count()
                == servers.size());
    waitForAnswers("a rebalancing");
    return router.describeGroup().join();
  }

  private void waitForAnswers(String event) throws Exception {
    long waitMillis = gateway.waitForAnswers(ANSWERS_PER_STEP).toMillis();
    System.out.printf("Longest wait of a payment after %s: %d ms%n", event, waitMillis);
  }

  private void assertSerialExecution(Path warehouseFile) throws IOException, InterruptedException {
    waitUntil(
        "the feed has every payment",
        () ->
            contentOf(warehouseFile.toFile()).chars().filter(character -> character == '\n').count()
                >= gateway.answerByPath.size());
    long[][] balances = new long[SHARD_COUNT][PAYERS_PER_SHARD];
    Arrays.stream(balances).forEach(shard -> Arrays.fill(shard, ShardState.OPENING_BALANCE_CENTS));
    Map<String, String> expectedAnswers = new HashMap<>();
    for (String row : Files.readAllLines(warehouseFile)) {
      int[] fields =
          Arrays.stream(row.replace(LedgerServer.LOG_PREFIX, "").split("\t", -1))
              .mapToInt(Integer::parseInt)
              .toArray();
      long[] shard = balances[fields[0]];
      long movedCents = shard[fields[2]] >= fields[5] ? fields[5] : 0;
      shard[fields[2]] -= movedCents;
      shard[fields[4]] += movedCents;
      String path =
          "/pay/%d/%d/%d/%d/%d".formatted(fields[0], fields[2], fields[3], fields[4], fields[5]);
      assertThat(expectedAnswers.put(path, movedCents > 0 ? "200 APPLIED" : "200 DECLINED"))
          .as("an earlier row of %s", path)
          .isNull();
    }

    assertThat(gateway.answerByPath).isEqualTo(expectedAnswers).containsValue("200 DECLINED");
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      for (int account = 0; account < PAYERS_PER_SHARD; account++) {
        assertThat(gateway.sendRequest("GET", "/balance/" + shard + "/" + account))
            .isEqualTo("200 " + balances[shard][account]);
      }
      var reader = client.openReader(LedgerServer.LOG_PREFIX + shard);
      waitUntil(
          "the shard is truncated", () -> reader.getRange().join().startSequenceInclusive() > 0);
    }
    assertThat(List.of("/", "/balance/12/0", "/balance/0/x", "/pay/0/0/0/0/-1", "/pay/0/7/5/0/1"))
        .allSatisfy(path -> assertThat(gateway.sendRequest("POST", path)).startsWith("400 "));
  }

  private static void waitUntil(String description, BooleanSupplier condition) {
    assertThat(Polling.waitUntil(condition, TIMEOUT)).as(description).isTrue();
  }
}
