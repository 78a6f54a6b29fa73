package io.puffinwal.examples.ledger;

import static io.puffinwal.examples.ledger.ShardState.OPENING_BALANCE_CENTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ShardOwnerTest {
  private static final String SHARD = "ledger/0";
  private static final Payment PAYMENT = new Payment(1, 0, 2, 500);
  private static final long EXPECTED_BALANCE_CENTS = OPENING_BALANCE_CENTS - 500;

  private final TestCluster cluster = TestCluster.start();
  private final PuffinClient client =
      cluster.createClientBuilder().setOperationTimeout(Duration.ofMinutes(1)).build();
  private final ShardOwner owner = ShardOwner.takeOverShard(client, SHARD);

  @AfterEach
  void closeCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void refusesBalanceAfterTakeover() {
    owner.submitPayment(PAYMENT).join();
    assertThat(owner.readBalanceCents(1).join()).isEqualTo(EXPECTED_BALANCE_CENTS);

    cluster.fenceLog(SHARD);

    assertThatThrownBy(owner.readBalanceCents(1)::join).hasCauseInstanceOf(FencedException.class);
  }

  @Test
  void reportsAnOutOfOrderNumberOnlyAsTheCurrentOwner() {
    var thirdPayment = new Payment(1, 2, 2, 500);
    owner.submitPayment(PAYMENT).join();
    assertThatThrownBy(() -> owner.submitPayment(thirdPayment).join())
        .hasMessageContaining("expectedNumber=1");

    ShardOwner.takeOverShard(client, SHARD).submitPayment(new Payment(1, 1, 2, 500)).join();

    assertThat(owner.submitPayment(thirdPayment).join()).isEqualTo(PaymentOutcome.ABSENT);
  }

  @Test
  void reportsNoErrorForACommittedPaymentThatItCannotResolve() {
    cluster.forceUnknownOutcome(SHARD, AppendOutcome.COMMITTED);
    CompletableFuture<PaymentOutcome> outcome = owner.submitPayment(PAYMENT);
    assertThatThrownBy(owner.readBalanceCents(1)::join).isInstanceOf(CompletionException.class);

    client.close();

    assertThat(outcome.join()).isEqualTo(PaymentOutcome.UNKNOWN);
  }

  @Test
  void snapshotsMoreAccountsThanFitInOneRecord() {
    ShardState state = createLargeState();
    var largeOwner = new ShardOwner(client, client.openWriter(SHARD).join(), state);

    List<CompletableFuture<PaymentOutcome>> outcomes =
        IntStream.rangeClosed(0, 1_000)
            .mapToObj(number -> largeOwner.submitPayment(new Payment(0, number, 1, 1)))
            .toList();

    assertThat(outcomes).extracting(CompletableFuture::join).containsOnly(PaymentOutcome.APPLIED);
    while (client.openReader(SHARD).getRange().join().startSequenceInclusive() == 0) {
      largeOwner.readBalanceCents(0).join();
    }
    assertThat(replayShard().getAccounts()).isEqualTo(state.getAccounts());
    largeOwner.releaseShard();
    assertThat(replayShard().getAccounts()).isEqualTo(state.getAccounts());
  }

  @Test
  void keepsAllAccountsAfterAnIncompleteSnapshot() {
    ShardState state = createLargeState();
    List<byte[]> snapshot = state.encodeSnapshot();
    LogWriter writer = client.openWriter(SHARD).join();

    snapshot.forEach(record -> writer.appendRecord(record).join());
    writer.appendRecord(snapshot.getFirst()).join();

    assertThat(replayShard().getAccounts()).isEqualTo(state.getAccounts());
  }

  @Test
  void answersOnlyWithMajority() {
    cluster.loseMajority();
    CompletableFuture<PaymentOutcome> outcome = owner.submitPayment(PAYMENT);
    CompletableFuture<Long> balanceCents = owner.readBalanceCents(1);
    assertThat(balanceCents).isNotDone();

    cluster.restoreMajority();

    assertThat(outcome.join()).isEqualTo(PaymentOutcome.APPLIED);
    assertThat(balanceCents.join()).isEqualTo(EXPECTED_BALANCE_CENTS);
  }

  @ParameterizedTest
  @CsvSource({"COMMITTED, APPLIED", "ABSENT, ABSENT"})
  void appliesPaymentOnceAfterUnknownOutcome(
      AppendOutcome appendOutcome, PaymentOutcome expectedOutcome) {
    cluster.forceUnknownOutcome(SHARD, appendOutcome);
    CompletableFuture<PaymentOutcome> outcome = owner.submitPayment(PAYMENT);
    assertThatThrownBy(owner.readBalanceCents(1)::join).isInstanceOf(CompletionException.class);

    ShardOwner successor = ShardOwner.takeOverShard(client, SHARD);

    assertThat(outcome.join()).isEqualTo(expectedOutcome);
    assertThat(successor.submitPayment(PAYMENT).join()).isEqualTo(PaymentOutcome.APPLIED);
    assertThat(successor.readBalanceCents(1).join()).isEqualTo(EXPECTED_BALANCE_CENTS);
  }

  @Test
  void leavesOnlySnapshotAfterRelease() {
    owner.submitPayment(PAYMENT).join();

    owner.releaseShard();

    LogRange range = client.openReader(SHARD).getRange().join();
    assertThat(range.startSequenceInclusive()).isEqualTo(1);
    assertThat(ShardOwner.takeOverShard(client, SHARD).readBalanceCents(1).join())
        .isEqualTo(EXPECTED_BALANCE_CENTS);
  }

  private static ShardState createLargeState() {
    var state = new ShardState();
    for (int payer = 1; payer <= 60_000; payer++) {
      state.applyPayment(new Payment(payer, 0, -payer, 1));
    }
    return state;
  }

  private ShardState replayShard() {
    LogReader reader = client.openReader(SHARD);
    LogRange range = reader.getRange().join();
    return ShardState.replayLog(
        reader, range.startSequenceInclusive(), range.endSequenceExclusive());
  }
}
