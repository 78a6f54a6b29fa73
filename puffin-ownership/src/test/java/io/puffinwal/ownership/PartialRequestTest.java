package io.puffinwal.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.testkit.TestCluster;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests that continue after their first append. None may report that it had no effect. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PartialRequestTest {
  private static final String LOG_NAME = "account";
  private static final byte[] DEBIT = {-1};
  private static final byte[] CREDIT = {1};

  private static final class EmptyState implements LogState {
    @Override
    public void applyRecord(long sequence, byte[] payload) {}

    @Override
    public void writeSnapshot(DataOutputStream output) {}

    @Override
    public void loadSnapshot(DataInputStream input) {}
  }

  @AutoClose private final TestCluster cluster = TestCluster.start();

  @AutoClose
  private final PuffinClient client =
      cluster.createClientBuilder().setOperationTimeout(Duration.ofMinutes(1)).build();

  @AutoClose
  private final OwnerGroup<EmptyState> group =
      OwnerGroup.createBuilder(client, "accounts", _ -> new EmptyState())
          .setLogNames(List.of(LOG_NAME))
          .joinGroup()
          .join();

  private final CompletableFuture<Void> creditTrigger = new CompletableFuture<>();

  @BeforeEach
  void waitUntilServing() throws InterruptedException {
    waitUntil(() -> !group.listServedLogs().isEmpty());
  }

  @Test
  void closingMemberFinishesAnAcceptedRequest() throws Exception {
    CompletableFuture<Long> response = startTransfer();

    CompletableFuture<Throwable> termination = group.leaveGroup();
    waitUntil(() -> catchThrowable(group.readState(LOG_NAME, _ -> 0)::join) != null);
    creditTrigger.complete(null);

    assertThat(response.join()).isEqualTo(1);
    termination.join();
  }

  @Test
  void requestThatOutlastsTheDrainTimeoutHasAnUnknownOutcome() {
    CompletableFuture<Long> response = startTransfer();

    group.close();
    creditTrigger.complete(null);

    assertDebitIsReported(response);
  }

  @Test
  void unknownOutcomeNamesTheFirstAppend() {
    CompletableFuture<Long> response = startTransfer();

    cluster.forceUnknownOutcome(LOG_NAME, AppendOutcome.ABSENT);
    creditTrigger.complete(null);

    assertDebitIsReported(response);
  }

  @Test
  void backpressureAfterAnAcceptedAppendIsAnUnknownOutcome() {
    // No append finishes while the handler runs, so the last one exceeds the limit.
    CompletableFuture<Long> response =
        group.submitRequest(
            LOG_NAME,
            (_, log) -> {
              for (int index = 0; index < ServedLog.MAX_PENDING_COUNT; index++) {
                var _ = log.appendRecord(DEBIT);
              }
              return log.appendRecord(CREDIT);
            });

    assertDebitIsReported(response);
  }

  @Test
  void refusalByAnotherLogAfterACommittedBatchIsAnUnknownOutcome() {
    CompletableFuture<Integer> response =
        group.submitRequest(
            LOG_NAME,
            (_, log) ->
                log.appendBatch(List.of(DEBIT, DEBIT))
                    .thenCompose(_ -> group.readState("unserved", _ -> 0)));

    assertDebitIsReported(response);
  }

  @Test
  void rejectedFirstAppendRemainsARejection() {
    CompletableFuture<Long> response =
        group.submitRequest(
            LOG_NAME, (_, log) -> creditTrigger.thenCompose(_ -> log.appendRecord(CREDIT)));
    group.readState(LOG_NAME, _ -> 0).join();

    cluster.fenceLog(LOG_NAME);
    creditTrigger.complete(null);

    assertThatThrownBy(response::join).hasCauseInstanceOf(AppendRejectedException.class);
  }

  @Test
  void refusedRequestCannotAppendLater() {
    CompletableFuture<OwnedLog> requestLog = new CompletableFuture<>();
    CompletableFuture<Integer> response =
        group.submitRequest(
            LOG_NAME,
            (_, log) -> {
              requestLog.complete(log);
              return group.readState("unserved", _ -> 0);
            });

    assertThatThrownBy(response::join).hasCauseInstanceOf(NotOwnerException.class);
    assertThatThrownBy(requestLog.join().appendRecord(DEBIT)::join)
        .hasCauseInstanceOf(AppendRejectedException.class);
  }

  /** Returns once the debit has committed. The credit follows {@code creditTrigger}. */
  private CompletableFuture<Long> startTransfer() {
    CompletableFuture<Long> debit = new CompletableFuture<>();
    CompletableFuture<Long> response =
        group.submitRequest(
            LOG_NAME,
            (_, log) ->
                log.appendRecord(DEBIT)
                    .thenAccept(debit::complete)
                    .thenCompose(_ -> creditTrigger)
                    .thenCompose(_ -> log.appendRecord(CREDIT)));
    CompletableFuture.anyOf(debit, response).join();
    return response;
  }

  private static void assertDebitIsReported(CompletableFuture<?> response) {
    assertThatThrownBy(response::join)
        .cause()
        .hasMessageNotContaining("not in the log")
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class, failure -> assertThat(failure.getSequence()).isZero());
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
