package io.puffinwal.examples.ledger;

import static io.puffinwal.examples.ledger.ShardState.OPENING_BALANCE_CENTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.examples.ledger.ShardState.Outcome;
import io.puffinwal.ownership.NotOwnerException;
import io.puffinwal.ownership.OwnerGroup;
import io.puffinwal.ownership.OwnerGroupBuilder;
import io.puffinwal.testkit.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Forces the failures that a shard must survive, with the test kit. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ShardStateTest {
  private static final String SHARD = "ledger/0";
  private static final Payment PAYMENT = new Payment(1, 0, 2, 500);

  private final TestCluster cluster = TestCluster.start();
  private final PuffinClient client =
      PuffinClient.createBuilder(cluster.getEndpoints())
          .setOperationTimeout(Duration.ofMinutes(1))
          .build();
  private OwnerGroup<ShardState> group;

  @BeforeEach
  void joinGroup() throws InterruptedException {
    group = createGroupBuilder().joinGroup().join();
    waitForTakeover(1);
  }

  @AfterEach
  void closeCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void fencedOwnerReportsNeitherABalanceNorAnOutOfOrderNumber() throws InterruptedException {
    client.openWriter(SHARD).join().appendBatch(PAYMENT.encodeBatch()).join();

    assertThatThrownBy(readPayeeBalance()::join).hasCauseInstanceOf(NotOwnerException.class);
    waitForTakeover(2);
    client.openWriter(SHARD).join().appendBatch(new Payment(1, 1, 2, 1).encodeBatch()).join();
    assertThatThrownBy(submitPayment(new Payment(1, 2, 2, 1))::join)
        .hasCauseInstanceOf(NotOwnerException.class);
  }

  @Test
  void retryOfAPendingPaymentWaitsForItAndAppendsNothing() {
    cluster.loseMajority();
    List<CompletableFuture<Outcome>> answers =
        List.of(submitPayment(PAYMENT), submitPayment(PAYMENT));
    CompletableFuture<Outcome> conflict = submitPayment(new Payment(1, 0, 2, 501));
    assertThat(answers).noneMatch(CompletableFuture::isDone);

    cluster.restoreMajority();

    assertThat(answers).map(CompletableFuture::join).containsOnly(Outcome.APPLIED);
    assertThatThrownBy(conflict::join).hasCauseInstanceOf(IllegalArgumentException.class);
    assertThat(client.openReader(SHARD).getRange().join().endSequenceExclusive()).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void appliesPaymentOnceAfterUnknownOutcome(AppendOutcome outcome) throws InterruptedException {
    cluster.forceUnknownOutcome(SHARD, outcome);
    Throwable failure = catchThrowable(submitPayment(PAYMENT)::join).getCause();
    waitForTakeover(2);

    assertThat(resolveUnknownOutcome(failure)).isEqualTo(outcome);
    assertThat(readPayeeBalance().join())
        .isEqualTo(OPENING_BALANCE_CENTS + (outcome == AppendOutcome.COMMITTED ? 500 : 0));
    assertThat(submitPayment(PAYMENT).join()).isEqualTo(Outcome.APPLIED);
    assertThat(readPayeeBalance().join()).isEqualTo(OPENING_BALANCE_CENTS + 500);
  }

  @ParameterizedTest
  @EnumSource
  void paymentsThatArePipelinedBehindAnUnknownOutcomeAreAbsent(AppendOutcome outcome)
      throws InterruptedException {
    List<Payment> payments =
        IntStream.range(0, 400).mapToObj(index -> new Payment(10 + index, 0, 2, 1)).toList();
    cluster.forceUnknownOutcome(SHARD, outcome);
    List<CompletableFuture<Outcome>> answers = new ArrayList<>();
    // One handler appends all payments before the first can fail.
    assertThatThrownBy(
            group.submitRequest(
                    SHARD,
                    (shard, log) -> {
                      payments.forEach(payment -> answers.add(shard.submitPayment(payment, log)));
                      return answers.getLast();
                    })
                ::join)
        .hasCauseInstanceOf(OutcomeUnknownException.class);
    waitForTakeover(2);

    List<Throwable> failures =
        answers.stream().map(answer -> catchThrowable(answer::join).getCause()).toList();
    assertThat(resolveUnknownOutcome(failures.getFirst())).isEqualTo(outcome);
    assertThat(failures.subList(1, payments.size()))
        .filteredOn(failure -> !(failure instanceof AppendRejectedException))
        .map(this::resolveUnknownOutcome)
        .isSubsetOf(AppendOutcome.ABSENT);
    assertThat(readPayeeBalance().join())
        .isEqualTo(OPENING_BALANCE_CENTS + (outcome == AppendOutcome.COMMITTED ? 1 : 0));
    assertThat(payments.stream().map(this::submitPayment).toList())
        .map(CompletableFuture::join)
        .containsOnly(Outcome.APPLIED);
    assertThat(readPayeeBalance().join()).isEqualTo(OPENING_BALANCE_CENTS + payments.size());
  }

  @Test
  void snapshotKeepsTheOutcomesOfEarlierPayments() throws InterruptedException {
    var uncoveredPayment = new Payment(3, 0, 2, OPENING_BALANCE_CENTS + 1);
    submitPayment(PAYMENT).join();
    submitPayment(uncoveredPayment).join();
    group.close();
    group = createGroupBuilder().setSnapshotIntervalBytes(1).joinGroup().join();
    while (client.openReader(SHARD).getRange().join().startSequenceInclusive() < 4) {
      Thread.sleep(10);
    }

    group.close();
    joinGroup();

    assertThat(submitPayment(PAYMENT).join()).isEqualTo(Outcome.APPLIED);
    assertThat(submitPayment(uncoveredPayment).join()).isEqualTo(Outcome.DECLINED);
    assertThatThrownBy(submitPayment(new Payment(1, 0, 2, 501))::join)
        .hasCauseInstanceOf(IllegalArgumentException.class);
    assertThat(readPayeeBalance().join()).isEqualTo(OPENING_BALANCE_CENTS + 500);
  }

  private OwnerGroupBuilder<ShardState> createGroupBuilder() {
    return OwnerGroup.createBuilder(client, "ledger", _ -> new ShardState())
        .setLogNames(List.of(SHARD));
  }

  private CompletableFuture<Outcome> submitPayment(Payment payment) {
    return group.submitRequest(SHARD, (shard, log) -> shard.submitPayment(payment, log));
  }

  private CompletableFuture<Long> readPayeeBalance() {
    return group.readState(SHARD, shard -> shard.getBalanceCents(PAYMENT.payee()));
  }

  private AppendOutcome resolveUnknownOutcome(Throwable failure) {
    assertThat(failure).isInstanceOf(OutcomeUnknownException.class);
    var unknown = (OutcomeUnknownException) failure;
    return client.resolveAppend(SHARD, unknown.getEpoch(), unknown.getSequence()).join();
  }

  private void waitForTakeover(int takeoverCount) throws InterruptedException {
    while (group.getMetrics().takeoverCount() < takeoverCount) {
      Thread.sleep(10);
    }
  }
}
