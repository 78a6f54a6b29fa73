package io.puffinwal.examples.ledger;

import static io.puffinwal.examples.ledger.PipelinedServer.REFUSED;
import static io.puffinwal.examples.ledger.PipelinedServer.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.local.LocalCluster;
import io.puffinwal.cli.local.LocalClusterSpec;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.Polling;
import io.puffinwal.ownership.GroupMember;
import io.puffinwal.ownership.GroupRouter;
import io.puffinwal.ownership.OwnerGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills, pauses and releases the owner of a shard while 400 of its payments are unanswered. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LedgerPipelineIT {
  /** Each payer has one unanswered payment. */
  private static final int PAYER_COUNT = 400;

  private static final int PAYMENTS_PER_OWNER = 3_000;
  private static final int MAX_AMOUNT_CENTS = 30_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Set<String> ACKNOWLEDGEMENTS = Set.of("APPLIED", "DECLINED");

  private enum Handover {
    KILL,
    PAUSE,
    RELEASE
  }

  /** One submission's answer, and the epoch in which its handler ran. */
  private record Answer(long epoch, String text) {
    static final Answer NONE = new Answer(-1, "NONE");
  }

  private record TrackedPayment(Payment payment, List<CompletableFuture<Answer>> answers) {
    boolean isAcknowledged() {
      return answers.stream()
          .anyMatch(answer -> ACKNOWLEDGEMENTS.contains(answer.getNow(Answer.NONE).text()));
    }
  }

  private final Random random = new Random(1);
  private final List<TrackedPayment> payments = new ArrayList<>();
  private final Map<String, Server> serverByName = new HashMap<>();
  @AutoClose private LocalCluster cluster;
  @AutoClose private PuffinClient client;
  @AutoClose private GroupRouter router;

  @AfterEach
  void killServers() {
    serverByName.values().forEach(server -> server.process.close());
  }

  @Test
  void appliesEveryPipelinedPaymentExactlyOnce(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.create(
            directory, LocalClusterSpec.createDefault().withNodeCapacityBytes(256 << 20));
    cluster.start();
    client = cluster.createClientBuilder().setOperationTimeout(TIMEOUT).build();
    router = GroupRouter.open(client, "ledger").join();
    // The consumer holds the records that the snapshots truncate.
    LogConsumer consumer = client.openConsumer("history", SHARD).join();
    startServer();
    for (int round = 0; round < 3; round++) {
      for (Handover handover : Handover.values()) {
        startServer();
        submitNewPayments(PAYMENTS_PER_OWNER - PAYER_COUNT);
        // A fast cluster would otherwise commit most of the last payments before the signal.
        if (round == 1) {
          waitForLastPayments();
          signalMajority("STOP");
        }
        submitNewPayments(PAYER_COUNT);
        handOverShard(waitForOwner(null), handover);
      }
    }
    for (Server server : serverByName.values()) {
      server.kill();
    }

    assertSerialExecution(readDebits(consumer));
    System.out.println(
        "Answers: "
            + payments.stream()
                .flatMap(tracked -> tracked.answers().stream())
                .collect(
                    Collectors.groupingBy(answer -> answer.join().text(), Collectors.counting())));
  }

  private void startServer() throws IOException {
    String name = "server" + serverByName.size();
    serverByName.put(name, new Server(name));
    waitUntil(
        name + " has joined",
        () ->
            router.describeGroup().join().members().stream()
                .anyMatch(status -> status.member().name().equals(name)));
  }

  private Server waitForOwner(Server excludedServer) throws InterruptedException {
    while (true) {
      Server owner = serverByName.get(router.findOwner(SHARD).map(GroupMember::name).orElse(""));
      if (owner != null && owner != excludedServer) {
        return owner;
      }
      Thread.sleep(10);
    }
  }

  /** Returns while the last payments are in flight. */
  private void submitNewPayments(int paymentCount) throws Exception {
    for (int count = 0; count < paymentCount; count++) {
      int index = payments.size();
      if (index >= PAYER_COUNT) {
        waitForAcknowledgement(payments.get(index - PAYER_COUNT));
      }
      var payment =
          new Payment(
              index % PAYER_COUNT,
              index / PAYER_COUNT,
              random.nextInt(PAYER_COUNT),
              1L + random.nextInt(MAX_AMOUNT_CENTS));
      payments.add(new TrackedPayment(payment, new ArrayList<>()));
      waitForOwner(null).submitPayment(payments.getLast());
    }
  }

  private void waitForAcknowledgement(TrackedPayment tracked) throws Exception {
    while (!tracked.isAcknowledged()) {
      String text = tracked.answers().getLast().join().text();
      assertThat(text).isIn("APPLIED", "DECLINED", "COMMITTED", "ABSENT", "NONE", REFUSED);
      if (!tracked.isAcknowledged()) {
        Thread.sleep(1);
        waitForOwner(null).submitPayment(tracked);
      }
    }
  }

  private void handOverShard(Server owner, Handover handover) throws Exception {
    switch (handover) {
      case KILL -> owner.kill();
      case PAUSE -> owner.process.sendSignal("STOP");
      case RELEASE -> owner.process.writeLine("leave");
    }
    signalMajority("CONT");
    Server successor = waitForOwner(owner);
    // A payment of its own shows that the successor serves.
    var probe = new TrackedPayment(new Payment(PAYER_COUNT, 0, 0, 1), new ArrayList<>());
    successor.submitPayment(probe);
    waitForAcknowledgement(probe);
    for (TrackedPayment tracked : listLastPayments()) {
      if (!tracked.isAcknowledged()) {
        successor.submitPayment(tracked);
      }
    }
    if (handover == Handover.PAUSE) {
      // The old owner resumes with half-sent appends and unread requests, as the successor writes.
      owner.process.sendSignal("CONT");
    }
    waitForLastPayments();
    owner.kill();
  }

  private List<TrackedPayment> listLastPayments() {
    return payments.subList(payments.size() - PAYER_COUNT, payments.size());
  }

  private void waitForLastPayments() throws Exception {
    for (TrackedPayment tracked : listLastPayments()) {
      tracked.answers().forEach(CompletableFuture::join);
      waitForAcknowledgement(tracked);
    }
  }

  private void signalMajority(String signalName) throws Exception {
    for (LocalNode node : cluster.getNodes().subList(0, 2)) {
      LedgerProcess.sendSignal(node.process().getPid(), signalName);
    }
  }

  private List<LogRecord> readDebits(LogConsumer consumer) {
    long endSequence = client.openReader(SHARD).getRange().join().endSequenceExclusive();
    assertThat(endSequence).as("records, with the probe's").isEqualTo(2L * (payments.size() + 1));
    List<LogRecord> records = new ArrayList<>();
    while (records.size() < endSequence) {
      consumer.pollPages(TIMEOUT).join().forEach(page -> records.addAll(page.records()));
    }
    return records.stream().filter(record -> Payment.isDebit(record.payload())).toList();
  }

  private void assertSerialExecution(List<LogRecord> debits) {
    long[] balances = new long[PAYER_COUNT + 1];
    Arrays.fill(balances, ShardState.OPENING_BALANCE_CENTS);
    Map<Payment, TrackedPayment> unmatchedPayments = new HashMap<>();
    payments.forEach(tracked -> unmatchedPayments.put(tracked.payment(), tracked));
    for (LogRecord debit : debits) {
      Payment payment = Payment.decodeRecord(debit.payload());
      long movedCents =
          balances[payment.payer()] >= payment.amountCents() ? payment.amountCents() : 0;
      balances[payment.payer()] -= movedCents;
      balances[payment.payee()] += movedCents;
      if (payment.payer() < PAYER_COUNT) {
        TrackedPayment tracked = unmatchedPayments.remove(payment);
        assertThat(tracked).as("the only submission of %s", payment).isNotNull();
        assertAnswers(tracked, debit.epoch(), movedCents > 0 ? "APPLIED" : "DECLINED");
      }
    }
    assertThat(unmatchedPayments).isEmpty();
    assertThat(readBalances()).isEqualTo(balances);
  }

  /** A submission learns that it was absent exactly if another epoch has written the payment. */
  private static void assertAnswers(TrackedPayment tracked, long writingEpoch, String outcome) {
    assertThat(tracked.answers())
        .as("answers to %s of epoch %d", tracked.payment(), writingEpoch)
        .map(CompletableFuture::join)
        .allSatisfy(
            answer -> {
              if (answer.epoch() == writingEpoch) {
                assertThat(answer.text()).isIn(outcome, "COMMITTED");
              } else if (answer.epoch() < writingEpoch) {
                assertThat(answer.text()).isIn("ABSENT", REFUSED, "NONE");
              } else {
                assertThat(answer.text()).isIn(outcome, REFUSED);
              }
            });
  }

  /** Takes the shard over from its last snapshot. */
  private long[] readBalances() {
    try (OwnerGroup<ShardState> group =
        OwnerGroup.createBuilder(client, "ledger", _ -> new ShardState())
            .setLogNames(List.of(SHARD))
            .setWarmUpDuration(Duration.ZERO)
            .joinGroup()
            .join()) {
      waitUntil("the shard is served", () -> !group.listServedLogs().isEmpty());
      waitUntil(
          "the shard is truncated",
          () -> client.openReader(SHARD).getRange().join().startSequenceInclusive() > 0);
      return group
          .readState(
              SHARD,
              shard ->
                  IntStream.rangeClosed(0, PAYER_COUNT).mapToLong(shard::getBalanceCents).toArray())
          .join();
    }
  }

  private static void waitUntil(String description, BooleanSupplier condition) {
    assertThat(Polling.waitUntil(condition, TIMEOUT)).as(description).isTrue();
  }

  private final class Server {
    final LedgerProcess process;
    private final Map<Integer, CompletableFuture<Answer>> answerById = new ConcurrentHashMap<>();
    private final Thread answerReader;

    Server(String name) throws IOException {
      process =
          new LedgerProcess("a", PipelinedServer.class, List.of(cluster.getEndpoints(), name));
      answerReader =
          Thread.ofPlatform().daemon().start(() -> process.readLines().forEach(this::handleLine));
    }

    void submitPayment(TrackedPayment tracked) throws IOException {
      int id = answerById.size();
      answerById.put(id, new CompletableFuture<>());
      tracked.answers().add(answerById.get(id));
      process.writeLine(
          id + " " + HexFormat.of().formatHex(tracked.payment().encodeBatch().getFirst()));
    }

    void kill() throws InterruptedException {
      process.close();
      answerReader.join();
      answerById.values().forEach(answer -> answer.complete(Answer.NONE));
    }

    private void handleLine(String line) {
      String[] fields = line.split(" ", 3);
      answerById
          .get(Integer.parseInt(fields[0]))
          .complete(new Answer(Long.parseLong(fields[1]), fields[2]));
    }
  }
}
