package io.puffinwal.examples.ledger;

import static io.puffinwal.examples.ledger.ShardState.OPENING_BALANCE_CENTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.testkit.TestCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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
      PuffinClient.createBuilder(cluster.getEndpoints())
          .setOperationTimeout(Duration.ofMinutes(1))
          .build();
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
}
