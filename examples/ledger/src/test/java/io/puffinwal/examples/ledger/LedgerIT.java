package io.puffinwal.examples.ledger;

import static io.puffinwal.examples.ledger.LedgerProcess.NO_ANSWER;
import static io.puffinwal.examples.ledger.ShardState.OPENING_BALANCE_CENTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.puffinwal.cli.local.LocalCluster;
import io.puffinwal.cli.local.LocalClusterSpec;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Acts as the payment gateway: it resubmits every unanswered payment to the next owner. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LedgerIT {
  private static final int SHARD_COUNT = 4;
  private static final int ACCOUNT_COUNT = 50;
  private static final int MAX_AMOUNT_CENTS = 30_000;
  private static final int PAYMENTS_PER_OWNER = 3_000;
  private static final int MAX_UNANSWERED_COUNT = 400;
  private static final Duration FEED_TIMEOUT = Duration.ofMinutes(2);
  private static final Set<String> ACKNOWLEDGEMENTS =
      Set.of("APPLIED", "DECLINED", "APPLIED AGAIN", "DECLINED AGAIN");

  private enum Handover {
    KILL,
    PAUSE,
    RELEASE
  }

  /** A payment, the outcome that it has in a serial execution, and each submission's answer. */
  private record TrackedPayment(
      int shard, Payment payment, String expectedOutcome, List<CompletableFuture<String>> answers) {
    String formatRequest() {
      return "pay shard-%d %d %d %d %d"
          .formatted(
              shard, payment.payer(), payment.number(), payment.payee(), payment.amountCents());
    }

    boolean isAcknowledged() {
      return answers.stream().anyMatch(answer -> ACKNOWLEDGEMENTS.contains(answer.getNow("")));
    }
  }

  private final Random random = new Random(1);
  private final long[][] expectedBalances = new long[SHARD_COUNT][ACCOUNT_COUNT];
  private final long[][] expectedPaymentCounts = new long[SHARD_COUNT][ACCOUNT_COUNT];
  private final List<TrackedPayment> payments = new ArrayList<>();
  private final List<LedgerProcess> processes = new ArrayList<>();
  private LocalCluster cluster;

  @AfterEach
  void killProcesses() {
    processes.forEach(LedgerProcess::close);
    cluster.close();
  }

  @Test
  void appliesEveryPaymentExactlyOnceWhileOwnersAreKilledAndPaused(@TempDir Path directory)
      throws Exception {
    startCluster(directory);

    Path warehouseFile = directory.resolve("payments.tsv");
    LedgerProcess feed = startFeed(warehouseFile);
    LedgerProcess owner = startOwner();
    for (int round = 0; round < 3; round++) {
      // In round 0 the feed is killed, and in round 1 paused while every shard is truncated.
      feed.sendSignal(round == 1 ? "STOP" : "CONT");
      for (Handover handover : Handover.values()) {
        submitNewPayments(owner);
        if (round == 0 && handover == Handover.RELEASE) {
          feed.close();
        }
        owner = handOverShards(owner, handover);
      }
      if (round == 0) {
        feed.kill();
        Files.writeString(warehouseFile, "shard-0\t999999", StandardOpenOption.APPEND);
        feed = startFeed(warehouseFile);
        waitForRows(warehouseFile);
      }
    }

    payments.forEach(LedgerIT::assertAppliedOnce);
    assertRetriesGetOriginalOutcomes(owner);
    assertWarehouseHasEveryPaymentOnce(warehouseFile);
    try (PuffinClient client = createClient()) {
      IntStream.range(0, SHARD_COUNT).forEach(shard -> assertBalances(client, shard));
    }
    System.out.println(
        "Answers: "
            + payments.stream()
                .flatMap(payment -> payment.answers().stream())
                .collect(Collectors.groupingBy(CompletableFuture::join, Collectors.counting())));
  }

  @Test
  void appliesEveryPaymentExactlyOnceAcrossStandbys(@TempDir Path directory) throws Exception {
    startCluster(directory);
    LedgerProcess owner = startOwner();
    LedgerProcess successor = startProcess();
    assertThat(successor.sendRequest("prepare scratch/").join()).isEqualTo("PREPARED");
    sendToEveryShard(successor, "standby", "FOLLOWING");
    submitNewPayments(owner);

    CompletableFuture<String> handover = successor.sendRequest("handover");
    for (int count = 0; count < SHARD_COUNT; count++) {
      String request = successor.takePrintedRequest();
      assertThat(owner.sendRequest(request).join()).isEqualTo("RELEASED");
      assertThat(successor.sendRequest(request.replace("release", "released")).join())
          .isEqualTo("CONFIRMED");
    }
    assertThat(handover.join()).isEqualTo("OWNED shardCount=" + SHARD_COUNT);
    payments.forEach(payment -> payment.answers().forEach(CompletableFuture::join));
    assertThat(payments).allMatch(TrackedPayment::isAcknowledged);
    assertThat(owner.sendRequest(payments.getLast().formatRequest()).join())
        .as("a retry of a committed payment at the released owner")
        .isEqualTo("ABSENT");

    sendToEveryShard(owner, "standby", "FOLLOWING");
    submitNewPayments(successor);
    successor.kill();
    takeOverShards(owner);

    payments.forEach(payment -> payment.answers().forEach(CompletableFuture::join));
    payments.forEach(LedgerIT::assertAppliedOnce);
    try (PuffinClient client = createClient()) {
      IntStream.range(0, SHARD_COUNT).forEach(shard -> assertBalances(client, shard));
    }
  }

  private void startCluster(Path directory) throws Exception {
    cluster =
        LocalCluster.create(
            directory, LocalClusterSpec.createDefault().withNodeCapacityBytes(256 << 20));
    cluster.start();
    Arrays.stream(expectedBalances)
        .forEach(balances -> Arrays.fill(balances, OPENING_BALANCE_CENTS));
  }

  private PuffinClient createClient() {
    return cluster.createClientBuilder().setOperationTimeout(FEED_TIMEOUT).build();
  }

  private LedgerProcess startProcess() throws Exception {
    processes.add(new LedgerProcess(cluster.getEndpoints()));
    return processes.getLast();
  }

  private LedgerProcess startFeed(Path warehouseFile) throws Exception {
    LedgerProcess feed = startProcess();
    var _ = feed.sendRequest("feed shard- " + warehouseFile).thenAccept(System.out::println);
    try (PuffinClient client = createClient()) {
      assertThat(Polling.waitUntil(() -> !client.listConsumers().join().isEmpty(), FEED_TIMEOUT))
          .as("consumer is registered")
          .isTrue();
    }
    return feed;
  }

  private void waitForRows(Path warehouseFile) {
    BooleanSupplier isComplete =
        () ->
            contentOf(warehouseFile.toFile()).chars().filter(character -> character == '\n').count()
                >= payments.size();
    assertThat(Polling.waitUntil(isComplete, FEED_TIMEOUT)).as("feed has every payment").isTrue();
  }

  private void assertWarehouseHasEveryPaymentOnce(Path warehouseFile) throws Exception {
    waitForRows(warehouseFile);
    List<String> copiedRequests =
        Files.readAllLines(warehouseFile).stream()
            .map(row -> row.split("\t", 3))
            .sorted(Comparator.comparing(fields -> fields[0]))
            .map(fields -> "pay " + fields[0] + " " + fields[2].replace('\t', ' '))
            .toList();
    assertThat(copiedRequests)
        .isEqualTo(
            payments.stream()
                .sorted(Comparator.comparingInt(TrackedPayment::shard))
                .map(TrackedPayment::formatRequest)
                .toList());
  }

  private LedgerProcess handOverShards(LedgerProcess owner, Handover handover) throws Exception {
    switch (handover) {
      case KILL -> owner.kill();
      case PAUSE -> owner.sendSignal("STOP");
      case RELEASE -> sendToEveryShard(owner, "release", "RELEASED");
    }
    LedgerProcess successor = startOwner();
    if (handover == Handover.PAUSE) {
      // The old owner resumes with half-sent appends and unread requests, as the successor writes.
      owner.sendSignal("CONT");
    }
    payments.forEach(payment -> payment.answers().forEach(CompletableFuture::join));
    owner.kill();
    return successor;
  }

  private LedgerProcess startOwner() throws Exception {
    return takeOverShards(startProcess());
  }

  /** Lets {@code owner} take over every shard, and resubmits the unacknowledged payments. */
  private LedgerProcess takeOverShards(LedgerProcess owner) {
    sendToEveryShard(owner, "own", "OWNED");
    List<ShardState> states;
    try (PuffinClient client = createClient()) {
      states =
          IntStream.range(0, SHARD_COUNT)
              .mapToObj(shard -> readState(client.openReader("shard-" + shard)))
              .toList();
    }
    for (TrackedPayment payment : payments) {
      if (!payment.isAcknowledged()) {
        String suffix =
            states.get(payment.shard()).containsPayment(payment.payment()) ? " AGAIN" : "";
        payment
            .answers()
            .add(owner.sendRequest(payment.formatRequest()).thenApply(answer -> answer + suffix));
      }
    }
    return owner;
  }

  private static void sendToEveryShard(LedgerProcess process, String verb, String expectedAnswer) {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(process.sendRequest(verb + " shard-" + shard).join()).startsWith(expectedAnswer);
    }
  }

  /** Returns while the last payments are in flight. */
  private void submitNewPayments(LedgerProcess owner) {
    for (int count = 0; count < PAYMENTS_PER_OWNER; count++) {
      if (count >= MAX_UNANSWERED_COUNT) {
        payments.get(payments.size() - MAX_UNANSWERED_COUNT).answers().getLast().join();
      }
      TrackedPayment payment = createPayment();
      payments.add(payment);
      payment.answers().add(owner.sendRequest(payment.formatRequest()));
    }
  }

  private TrackedPayment createPayment() {
    int shard = random.nextInt(SHARD_COUNT);
    int payer = random.nextInt(ACCOUNT_COUNT);
    int payee = random.nextInt(ACCOUNT_COUNT);
    long amountCents = 1L + random.nextInt(MAX_AMOUNT_CENTS);
    boolean isCovered = expectedBalances[shard][payer] >= amountCents;
    if (isCovered) {
      expectedBalances[shard][payer] -= amountCents;
      expectedBalances[shard][payee] += amountCents;
    }
    long number = expectedPaymentCounts[shard][payer]++;
    return new TrackedPayment(
        shard,
        new Payment(payer, number, payee, amountCents),
        isCovered ? "APPLIED" : "DECLINED",
        new ArrayList<>());
  }

  /** A successor must see a payment exactly if its predecessor learned that it was committed. */
  private static void assertAppliedOnce(TrackedPayment payment) {
    String outcome = payment.expectedOutcome();
    assertThat(payment.answers().stream().map(CompletableFuture::join).toList())
        .as(payment.formatRequest())
        .isIn(
            List.of(outcome),
            List.of(outcome, outcome + " AGAIN"),
            List.of("ABSENT", outcome),
            List.of(NO_ANSWER, outcome),
            List.of(NO_ANSWER, outcome + " AGAIN"));
  }

  private static ShardState readState(LogReader reader) {
    LogRange range = reader.getRange().join();
    return ShardState.replayLog(
        reader, range.startSequenceInclusive(), range.endSequenceExclusive());
  }

  private void assertRetriesGetOriginalOutcomes(LedgerProcess owner) {
    // These payments precede the shards' last snapshots.
    List<TrackedPayment> retried =
        payments.subList(payments.size() - 8_000, payments.size() - 7_800);
    assertThat(retried).extracting(TrackedPayment::expectedOutcome).contains("APPLIED", "DECLINED");
    for (TrackedPayment payment : retried) {
      assertThat(owner.sendRequest(payment.formatRequest()).join())
          .isEqualTo(payment.expectedOutcome());
      assertThat(owner.sendRequest(payment.formatRequest() + "0").join())
          .startsWith("ERROR")
          .contains("different payment");
    }
    assertThat(owner.sendRequest(payments.getFirst().formatRequest()).join())
        .startsWith("ERROR")
        .contains("expired");
  }

  private void assertBalances(PuffinClient client, int shard) {
    LogReader reader = client.openReader("shard-" + shard);
    LogRange range = reader.getRange().join();
    var accounts = readState(reader).getAccounts().values();

    assertThat(range.startSequenceInclusive()).as("truncation point").isPositive();
    assertThat(accounts.stream().mapToLong(ShardState.Account::balanceCents).toArray())
        .isEqualTo(expectedBalances[shard]);
    assertThat(accounts.stream().mapToLong(ShardState.Account::paymentCount).toArray())
        .isEqualTo(expectedPaymentCounts[shard]);
    assertThat(accounts.stream().mapToLong(ShardState.Account::balanceCents).sum())
        .isEqualTo(ACCOUNT_COUNT * OPENING_BALANCE_CENTS);
  }
}
