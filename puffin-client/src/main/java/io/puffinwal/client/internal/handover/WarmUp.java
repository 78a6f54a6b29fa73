package io.puffinwal.client.internal.handover;

import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.internal.cluster.ClientFuture;
import io.puffinwal.protocol.LogName;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Takes over scratch logs until the JVM has compiled that path. Thread-safe. */
public final class WarmUp {
  /** The names are fixed, because a deleted log would still leave its metadata log. */
  private static final int LOG_COUNT = 128;

  /** Each has two opens. See journal/planned-handover.md. */
  private static final int ROUND_COUNT = 2048;

  private static final int RECORD_BYTES = 256;

  private final PuffinClient client;
  private final String namePrefix;
  private final BooleanSupplier isExpired;

  /** No round starts later than {@code maxDuration} from now, by {@code nanoClock}. */
  public WarmUp(
      PuffinClient client, String scratchLogPrefix, LongSupplier nanoClock, Duration maxDuration) {
    this.client = client;
    long startNanos = nanoClock.getAsLong();
    isExpired =
        () -> Duration.ofNanos(nanoClock.getAsLong() - startNanos).compareTo(maxDuration) >= 0;
    namePrefix = scratchLogPrefix + "puffin-warm-up-";
    LogName.of(namePrefix + (LOG_COUNT - 1));
  }

  /** Runs all rounds, with the concurrency of a handover. */
  public CompletableFuture<Void> runRounds() {
    CompletableFuture<?>[] lastRounds =
        new CompletableFuture<?>[HandoverScheduler.CONCURRENT_HANDOVER_COUNT];
    Arrays.setAll(lastRounds, this::runRoundsFrom);
    CompletableFuture<Void> start = new ClientFuture<>();
    start.complete(null);
    return start.thenCompose(started -> CompletableFuture.allOf(lastRounds));
  }

  private CompletableFuture<Void> runRoundsFrom(int round) {
    return round >= ROUND_COUNT || isExpired.getAsBoolean()
        ? CompletableFuture.allOf()
        : runRound(namePrefix + round % LOG_COUNT)
            .thenCompose(
                previous -> runRoundsFrom(round + HandoverScheduler.CONCURRENT_HANDOVER_COUNT));
  }

  private CompletableFuture<Void> runRound(String name) {
    return useWriter(
            client.openWriter(name),
            owner ->
                owner
                    .appendRecord(new byte[RECORD_BYTES])
                    .thenCompose(sequence -> useWriter(handOverLog(owner), WarmUp::emptyLog)))
        .exceptionally(WarmUp::ignoreConflict);
  }

  private CompletableFuture<LogWriter> handOverLog(LogWriter owner) {
    LogStandby standby = client.openStandby(owner.getName(), owner.getStartSequence(), page -> {});
    return client
        .handOverLogs(
            List.of(standby),
            name -> owner.appendRecord(new byte[RECORD_BYTES]).thenRun(owner::close))
        .get(0);
  }

  private static CompletableFuture<Void> emptyLog(LogWriter writer) {
    return writer
        .appendRecord(new byte[RECORD_BYTES])
        .thenCompose(sequence -> writer.truncateLog(sequence + 1));
  }

  private static CompletableFuture<Void> useWriter(
      CompletableFuture<LogWriter> open, Function<LogWriter, CompletableFuture<Void>> action) {
    return open.thenCompose(action)
        .whenComplete((result, failure) -> open.thenAccept(LogWriter::close).isDone());
  }

  /** Another process may be warming up on the same logs. */
  private static Void ignoreConflict(Throwable failure) {
    Throwable cause = WriterFutures.unwrapFailure(failure);
    if (cause instanceof FencedException
        || cause instanceof TruncatedException
        || cause instanceof AppendRejectedException
        || cause instanceof OutcomeUnknownException) {
      return null;
    }
    throw new CompletionException(cause);
  }
}
