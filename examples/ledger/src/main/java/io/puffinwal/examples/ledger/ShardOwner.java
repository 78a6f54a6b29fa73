package io.puffinwal.examples.ledger;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.UnavailableException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The single writer of one shard. Not thread-safe; its methods may block.
 *
 * <p>The state includes appends that are still in flight, so payments are pipelined. That is safe
 * because no answer is given before its record commits, and no record commits after an earlier one
 * was rejected.
 */
final class ShardOwner {
  private static final Logger LOG = LoggerFactory.getLogger(ShardOwner.class);
  private static final int PAYMENTS_PER_SNAPSHOT = 1_000;
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

  private final PuffinClient client;
  private final LogWriter writer;
  private final ShardState state;
  private long paymentsSinceSnapshot;

  /** Whether the last append, and therefore every earlier one, is committed. */
  private CompletableFuture<Boolean> lastAppendCommitted = CompletableFuture.completedFuture(true);

  /** {@code state} must reflect every record below the settled end of {@code writer}. */
  ShardOwner(PuffinClient client, LogWriter writer, ShardState state) {
    this.client = client;
    this.writer = writer;
    this.state = state;
    paymentsSinceSnapshot = writer.getSettledEndSequence() - writer.getStartSequence();
  }

  /** Fences the previous owner, whether it is running, paused or dead, and replays the log. */
  static ShardOwner takeOverShard(PuffinClient client, String shard) {
    LogWriter writer = client.openWriter(shard).join();
    try {
      ShardState state =
          ShardState.replayLog(
              client.openReader(shard), writer.getStartSequence(), writer.getSettledEndSequence());
      return new ShardOwner(client, writer, state);
    } catch (RuntimeException e) {
      writer.close();
      throw e;
    }
  }

  long getEpoch() {
    return writer.getEpoch();
  }

  /**
   * Submits a payment. The future stays pending until the outcome is final. It fails if an earlier
   * payment of the payer is missing, or if the number belongs to a different payment or to one
   * whose receipt has expired.
   */
  CompletableFuture<PaymentOutcome> submitPayment(Payment payment) {
    if (state.containsPayment(payment)) {
      return answerRetry(payment);
    }
    PaymentOutcome outcome;
    try {
      outcome = state.applyPayment(payment);
    } catch (IllegalArgumentException outOfOrder) {
      return refusePayment(outOfOrder);
    }
    lastAppendCommitted = resolveOutcome(appendRecord(ShardState.encodePayment(payment)));
    if (++paymentsSinceSnapshot >= PAYMENTS_PER_SNAPSHOT) {
      writeSnapshot();
    }
    return answerAfterCommit(() -> outcome);
  }

  /**
   * The missing payment may be at a successor, so only a verified owner may report {@code cause}.
   */
  private CompletableFuture<PaymentOutcome> refusePayment(IllegalArgumentException cause) {
    return verifyState()
        .handle(
            (verified, failure) -> {
              if (failure == null) {
                throw cause;
              }
              return PaymentOutcome.ABSENT;
            });
  }

  /** Uses {@code getOutcome} only if the last append, and therefore every earlier one, commits. */
  private CompletableFuture<PaymentOutcome> answerAfterCommit(Supplier<PaymentOutcome> getOutcome) {
    return lastAppendCommitted.handle(
        (committed, failure) -> {
          if (failure != null) {
            LOG.warn("Cannot resolve an append: {}", unwrapFailure(failure).getMessage());
            return PaymentOutcome.UNKNOWN;
          }
          return committed ? getOutcome.get() : PaymentOutcome.ABSENT;
        });
  }

  /** Even an error waits for the commit, because the original payment may turn out absent. */
  private CompletableFuture<PaymentOutcome> answerRetry(Payment payment) {
    Optional<ShardState.Receipt> receipt = state.findReceipt(payment);
    return answerAfterCommit(
        () -> {
          if (receipt.isEmpty()) {
            throw new IllegalStateException(
                "The payment's number is used, and its outcome has expired: " + payment);
          }
          if (!receipt.get().payment().equals(payment)) {
            throw new IllegalArgumentException(
                "The payment's number belongs to a different payment: " + receipt.get().payment());
          }
          return receipt.get().outcome();
        });
  }

  /**
   * Returns the account's balance after all submitted payments. The future fails if this owner is
   * fenced, even if it is idle and has not noticed the takeover.
   */
  CompletableFuture<Long> readBalanceCents(int accountId) {
    long balanceCents = state.getAccount(accountId).balanceCents();
    return verifyState().thenApply(verified -> balanceCents);
  }

  /** Fails unless the current state is committed, and no successor has changed it. */
  private CompletableFuture<?> verifyState() {
    return writer.waitForCommit().thenCompose(committed -> writer.verifyOwnership());
  }

  /**
   * Hands the shard over gracefully: waits for the outcome of every payment, appends a snapshot so
   * that the successor replays nothing else, then closes.
   */
  void releaseShard() {
    try (writer) {
      if (lastAppendCommitted.join() && paymentsSinceSnapshot > 0) {
        long startSequence = Long.MAX_VALUE;
        for (byte[] record : state.encodeSnapshot()) {
          startSequence =
              Math.min(startSequence, writer.appendRecordBlocking(record, RELEASE_TIMEOUT));
        }
        writer.truncateLog(startSequence).join();
      }
    } catch (PuffinException | CompletionException e) {
      LOG.info("Released without a final snapshot: {}", unwrapFailure(e).getMessage());
    }
  }

  /** Appends a snapshot and, once it is committed, discards everything before it. */
  private void writeSnapshot() {
    paymentsSinceSnapshot = 0;
    CompletableFuture<Long> startSequence = CompletableFuture.completedFuture(Long.MAX_VALUE);
    for (byte[] record : state.encodeSnapshot()) {
      startSequence = startSequence.thenCombine(appendRecord(record), Math::min);
    }
    CompletableFuture<?> unused =
        startSequence
            .thenCompose(writer::truncateLog)
            .whenComplete(
                (result, failure) -> {
                  if (failure != null) {
                    LOG.info("Truncation deferred to the next snapshot: {}", failure.getMessage());
                  }
                });
  }

  private CompletableFuture<Long> appendRecord(byte[] payload) {
    while (true) {
      try {
        return writer.appendRecord(payload);
      } catch (BackpressureException e) {
        writer.waitForCapacity(payload.length).join();
      }
    }
  }

  /** Reduces the three outcomes of an append to two: committed (true) and absent (false). */
  private CompletableFuture<Boolean> resolveOutcome(CompletableFuture<Long> append) {
    return append
        .thenApply(sequence -> true)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = unwrapFailure(failure);
              if (cause instanceof OutcomeUnknownException unknown) {
                return resolveUnknownAppend(unknown);
              }
              return cause instanceof AppendRejectedException
                  ? CompletableFuture.completedFuture(false)
                  : CompletableFuture.failedFuture(cause);
            });
  }

  /** Asks until a successor has settled the log. */
  private CompletableFuture<Boolean> resolveUnknownAppend(OutcomeUnknownException append) {
    return client
        .resolveAppend(append.getLogName(), append.getEpoch(), append.getSequence())
        .thenApply(outcome -> outcome == AppendOutcome.COMMITTED)
        .exceptionallyComposeAsync(
            failure -> {
              Throwable cause = unwrapFailure(failure);
              return cause instanceof OutcomeUnknownException
                      || cause instanceof UnavailableException
                  ? resolveUnknownAppend(append)
                  : CompletableFuture.failedFuture(cause);
            },
            RETRY_EXECUTOR);
  }

  static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }
}
