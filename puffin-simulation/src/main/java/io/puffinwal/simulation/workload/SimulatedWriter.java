package io.puffinwal.simulation.workload;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.QuotaExceededException;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.StorageFullException;
import io.puffinwal.client.internal.writer.WriterHandle;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A production writer, and the checks on the order and the outcomes of its appends. */
public final class SimulatedWriter {
  private final SimulatedClient client;
  private final LogHistory log;
  private final LogWriter writer;
  private final ArrayDeque<AppendHistory> pendingAppends = new ArrayDeque<>();
  private final List<AppendHistory> unknownAppends = new ArrayList<>();
  private @Nullable PuffinException termination;
  private @Nullable BackpressureException lastRefusal;
  private int pendingWaitCount;
  private boolean hasRejection;
  private boolean isStopRequested;

  @SuppressWarnings("FutureReturnValueIgnored") // The callback reports its own exceptions.
  SimulatedWriter(SimulatedClient client, LogHistory log, LogWriter writer) {
    this.client = client;
    this.log = log;
    this.writer = writer;
    writer
        .waitForTermination()
        .whenComplete(
            (cause, failure) ->
                client.runCallback(
                    () ->
                        checkTermination(
                            Objects.requireNonNull(
                                cause, () -> "waitForTermination failed: " + failure))));
  }

  public SimulatedClient getClient() {
    return client;
  }

  public LogHistory getLog() {
    return log;
  }

  public long getEpoch() {
    return writer.getEpoch();
  }

  public long getSettledEndSequence() {
    return writer.getSettledEndSequence();
  }

  /** Replays the records of earlier epochs from what the open has learned. */
  public RecordStream replayRecords(long startSequence) {
    RecordStream stream =
        new RecordStream(client, log, startSequence, getSettledEndSequence(), false);
    writer.replayRecords(startSequence).subscribe(stream);
    return stream;
  }

  public long getCommittedEndSequence() {
    return writer.getCommittedEndSequence();
  }

  public int getPendingCount() {
    return pendingAppends.size();
  }

  /** Returns the number of incomplete waits for a commit or for capacity, which have no timeout. */
  public int getPendingWaitCount() {
    return pendingWaitCount;
  }

  /** Returns the appends that completed with an unknown outcome. */
  public List<AppendHistory> listUnknownAppends() {
    return unknownAppends;
  }

  /** Returns the exception of the last append that was not accepted, if any. */
  public @Nullable BackpressureException getLastRefusal() {
    return lastRefusal;
  }

  public boolean isTerminated() {
    return termination != null;
  }

  public boolean isFenced() {
    return termination instanceof FencedException;
  }

  /** Appends a random payload. Returns null if the writer refuses it. */
  public @Nullable AppendHistory appendRecord(int sizeBytes) {
    List<AppendHistory> appends =
        appendPayloads(
            List.of(sizeBytes),
            buffers ->
                writer.appendRecord(
                    buffers.getFirst(), 0, buffers.getFirst().length, this::handleOutcome));
    return appends.isEmpty() ? null : appends.getFirst();
  }

  /** Appends a batch of random payloads. Returns no record if the writer refuses it. */
  public List<AppendHistory> appendBatch(List<Integer> payloadSizes) {
    try {
      return appendPayloads(
          payloadSizes, buffers -> writer.appendBatch(buffers, this::handleOutcome));
    } catch (RequestRefusedException e) {
      // The client may not have learned of a raise of the feature level.
      return List.of();
    }
  }

  private List<AppendHistory> appendPayloads(
      List<Integer> payloadSizes, ToLongFunction<List<byte[]>> append) {
    List<byte[]> payloads = new ArrayList<>();
    for (int sizeBytes : payloadSizes) {
      payloads.add(
          AppendHistory.createPayload(
              log.getNextSequence(getEpoch()) + payloads.size(),
              sizeBytes,
              client.getProcess().getRandom()));
    }
    List<byte[]> buffers = payloads.stream().map(byte[]::clone).toList();
    long sequence;
    try {
      sequence = append.applyAsLong(buffers);
    } catch (BackpressureException e) {
      lastRefusal = e;
      client.oracle.countPath(
          e instanceof StorageFullException
              ? RarePath.APPEND_STORAGE_FULL
              : RarePath.APPEND_BACKPRESSURE);
      client.oracle.countPathIf(
          e instanceof QuotaExceededException, RarePath.APPEND_QUOTA_EXCEEDED);
      return List.of();
    } catch (AppendRejectedException e) {
      return List.of();
    }
    if (payloads.size() > 1
        && client.oracle.getMaxFeatureLevel() < Release.RELEASE_040_FEATURE_LEVEL) {
      client.scheduler.reportViolation(
          Invariant.BATCH, "A batch was accepted below its feature level: " + this);
    }
    buffers.forEach(buffer -> Arrays.fill(buffer, (byte) 0));
    List<AppendHistory> batch = log.addBatch(getEpoch(), sequence, payloads);
    client.scheduler.writeTrace(
        client.getProcess(), "appends", batch.getFirst(), "recordCount =", batch.size());
    pendingAppends.addAll(batch);
    return batch;
  }

  /** Checks that the wait succeeds exactly if every append accepted so far is acknowledged. */
  public void waitForCommit() {
    List<AppendHistory> awaited = List.copyOf(pendingAppends);
    boolean hadFailure = hasRejection || !unknownAppends.isEmpty();
    trackWait(
        writer.waitForCommit(),
        isSuccess ->
            isSuccess == (!hadFailure && awaited.stream().allMatch(AppendHistory::isAcknowledged)));
  }

  public void waitForCapacity(int sizeBytes) {
    trackWait(writer.waitForCapacity(sizeBytes), isSuccess -> isSuccess);
  }

  /** Starts each kind of wait and cancels it, which must not affect the waits of other callers. */
  public void cancelFutures() {
    client.scheduler.writeTrace(client.getProcess(), "cancels futures of", this);
    writer.waitForCommit().cancel(true);
    writer.waitForCapacity(8).cancel(true);
    writer.waitForTermination().cancel(true);
  }

  public Operation<Long> truncateLog(long startSequence) {
    boolean isInsideBatch = log.isInsideBatch(startSequence);
    if (!isInsideBatch) {
      log.addTruncationRequest(getEpoch(), startSequence);
    }
    return client.trackCall(
        "truncate " + this + " below " + startSequence,
        writer.truncateLog(startSequence),
        result -> {
          client.oracle.countPath(RarePath.LOG_TRUNCATED);
          log.proveStart(startSequence);
          return startSequence;
        },
        failure -> {
          boolean isRefused = isInsideBatch && failure instanceof IllegalArgumentException;
          client.oracle.countPathIf(isRefused, RarePath.TRUNCATION_INSIDE_BATCH_REFUSED);
          return isRefused || isStopCause(failure);
        });
  }

  /** Checks that the call fails if any finished operation has shown a later epoch. */
  public Operation<Long> verifyOwnership() {
    long provenEpoch = log.getBounds().epoch();
    return client.trackCall(
        "verify ownership of " + this,
        writer.verifyOwnership(),
        result -> {
          if (provenEpoch > getEpoch()) {
            client.scheduler.reportViolation(
                Invariant.SINGLE_OWNER,
                "Ownership verified after a later open: %s provenEpoch=%d"
                    .formatted(this, provenEpoch));
          }
          return getEpoch();
        },
        this::isStopCause);
  }

  public Operation<Long> deleteLog() {
    log.addDeletionRequest(getEpoch());
    isStopRequested = true;
    return client.trackCall(
        "delete " + this,
        writer.deleteLog(),
        result -> {
          log.proveDeletion(getEpoch(), getCommittedEndSequence());
          return getEpoch();
        },
        this::isStopCause);
  }

  /** Moves the log to {@code partition}, as the client does when a node is slow (R11). */
  public void rollSegment(int partition) {
    client.scheduler.writeTrace(client.getProcess(), "rolls", this, "to partition", partition);
    ((WriterHandle) writer).rollSegment(partition);
  }

  public void close() {
    client.scheduler.writeTrace(client.getProcess(), "closes", this);
    isStopRequested = true;
    writer.close();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback cannot throw.
  private void trackWait(CompletableFuture<Void> future, Predicate<Boolean> isExpectedResult) {
    pendingWaitCount++;
    future.whenComplete(
        (result, failure) -> {
          pendingWaitCount--;
          if (!isExpectedResult.test(failure == null) && !client.isClosed()) {
            client.scheduler.reportViolation(
                Invariant.STABLE_OUTCOME,
                "A wait of " + this + " contradicts its appends: failure=" + failure);
          }
        });
  }

  private boolean isStopCause(Throwable failure) {
    return (failure instanceof FencedException && log.getMaxSealEpoch() > getEpoch())
        || (failure instanceof ClosedException && (isStopRequested || client.isClosed()));
  }

  private void handleOutcome(long sequence, @Nullable PuffinException failure) {
    client.runCallback(
        () -> {
          // The outcome of a batch is that of each of its records.
          long recordSequence = sequence;
          do {
            checkOutcome(recordSequence++, failure);
          } while (!pendingAppends.isEmpty() && !pendingAppends.getFirst().startsBatch());
        });
    if (client.getBugs().drawOccurrence(ApplicationBugs.Bug.REENTRANT_CALLBACK)) {
      client.runCallback(this::callWriterFromCallback);
    }
    if (client.getBugs().drawOccurrence(ApplicationBugs.Bug.THROWING_CALLBACK)) {
      client.getBugs().throwFailure();
    }
  }

  private void callWriterFromCallback() {
    switch (client.getProcess().getRandom().nextInt(8)) {
      case 0 -> close();
      case 1 -> truncateLog(getCommittedEndSequence());
      case 2 -> waitForCommit();
      default -> appendRecord(8);
    }
  }

  private void checkOutcome(long sequence, @Nullable PuffinException failure) {
    AppendHistory append = pendingAppends.poll();
    if (append == null || append.getSequence() != sequence || (hasRejection && failure == null)) {
      client.scheduler.reportViolation(
          Invariant.SEQUENCE_ORDER,
          "Outcome out of order: %s sequence=%d expected=%s".formatted(this, sequence, append));
      return;
    }
    client.scheduler.writeTrace(
        client.getProcess(), "learns", append, failure == null ? "committed" : failure);
    switch (failure) {
      case null -> log.checkAcknowledged(append);
      case AppendRejectedException _ -> {
        hasRejection = true;
        client.oracle.countPath(RarePath.APPEND_REJECTED);
        log.checkOutcome(append, AppendOutcome.ABSENT);
      }
      case OutcomeUnknownException _ -> {
        client.oracle.countPath(RarePath.APPEND_UNKNOWN);
        unknownAppends.add(append);
      }
      default ->
          client.scheduler.reportViolation(
              Invariant.NO_UNEXPECTED_ERROR, "Append failed: " + append + " " + failure, failure);
    }
  }

  private void checkTermination(PuffinException cause) {
    client.scheduler.writeTrace(client.getProcess(), "writer stopped:", cause);
    termination = cause;
    if (((WriterHandle) writer).hasClone()) {
      client.scheduler.reportViolation(
          Invariant.NO_UNEXPECTED_ERROR, "Writer reported a clone that does not exist: " + this);
    }
    if (!isStopCause(cause) || !pendingAppends.isEmpty()) {
      client.scheduler.reportViolation(
          Invariant.NO_UNEXPECTED_ERROR,
          "Writer stopped: %s pendingCount=%d cause=%s"
              .formatted(this, pendingAppends.size(), cause),
          cause);
    }
  }

  @Override
  public String toString() {
    return "writer(%s epoch=%d settledEnd=%d)"
        .formatted(log.getName(), getEpoch(), getSettledEndSequence());
  }
}
