package io.puffinwal.cli.log;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.QueueFullException;
import io.puffinwal.client.StorageFullException;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.protocol.text.Units;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Appends the lines of a stream, in pipelined batches of a fixed size, and prints each committed
 * sequence. One thread reads and appends; the caller's thread waits for the outcomes in order, so
 * it prints every commit that precedes a failure. Single use.
 */
final class LineAppender {
  /** Hexadecimal, the longest encoding, doubles the size; the rest allows for white space. */
  private static final int MAX_ENCODED_LINE_BYTES = 2 * LogWriter.MAX_PAYLOAD_BYTES + 16;

  private static final int MAX_UNPRINTED_OUTCOME_COUNT = 8192;
  private static final Duration TIMEOUT_TICK = Duration.ofMillis(100);

  private final CompletableFuture<Long> endOfInput = new CompletableFuture<>();
  private final BlockingQueue<CompletableFuture<Long>> outcomes =
      new ArrayBlockingQueue<>(MAX_UNPRINTED_OUTCOME_COUNT);
  private final LogWriter writer;
  private final RecordEncoding encoding;
  private final int batchSize;
  private final Duration timeout;
  private boolean isInputStopped;
  private long acceptedCount;
  private long committedCount;
  private @Nullable CommandException lineFailure;

  LineAppender(LogWriter writer, RecordEncoding encoding, int batchSize, Duration timeout) {
    this.batchSize = batchSize;
    this.writer = writer;
    this.encoding = encoding;
    this.timeout = timeout;
  }

  /**
   * Returns when every line of {@code input} is committed.
   *
   * @throws CommandException naming the first line that is not known to be committed
   */
  void appendLines(InputStream input, OutputStream output) throws InterruptedException {
    Thread.ofPlatform().name("stdin-reader").daemon().start(() -> submitLines(input));
    try {
      printSequences(output);
    } catch (IOException e) {
      throw new CommandException(
          ExitCodes.OUTCOME_UNKNOWN,
          "cannot write the sequences to stdout: %s. %s"
              .formatted(e.getMessage(), settlePendingLines()));
    }
    if (lineFailure != null) {
      throw lineFailure;
    }
  }

  private void printSequences(OutputStream output) throws IOException, InterruptedException {
    while (true) {
      CompletableFuture<Long> outcome = outcomes.peek();
      if (outcome == null || !outcome.isDone()) {
        output.flush();
      }
      if (!waitForCommit(outcomes.take())) {
        output.flush();
        return;
      }
      for (long lineIndex = committedCount - batchSize; lineIndex < committedCount; lineIndex++) {
        output.write(Long.toString(writer.getSettledEndSequence() + lineIndex).getBytes(US_ASCII));
        output.write('\n');
      }
    }
  }

  /** Appends no further line, waits for the accepted ones and describes which are committed. */
  private String settlePendingLines() throws InterruptedException {
    long finalAcceptedCount = stopInput();
    while (lineFailure == null && committedCount < finalAcceptedCount) {
      waitForCommit(outcomes.take());
    }
    return "The first %d input lines are committed, from sequence %d; %s"
        .formatted(
            committedCount,
            writer.getSettledEndSequence(),
            lineFailure == null ? "later lines were not appended." : lineFailure.getMessage());
  }

  private synchronized long stopInput() {
    isInputStopped = true;
    return acceptedCount;
  }

  private synchronized CompletableFuture<Long> appendUnlessStopped(List<byte[]> batch) {
    if (isInputStopped) {
      throw new CancellationException("stdout has failed");
    }
    // Single records need no feature level.
    CompletableFuture<Long> outcome =
        batchSize == 1 ? writer.appendRecord(batch.getFirst()) : writer.appendBatch(batch);
    acceptedCount += batchSize;
    return outcome;
  }

  private void submitLines(InputStream input) {
    var reader = new LineReader(input, MAX_ENCODED_LINE_BYTES);
    try {
      try {
        for (List<byte[]> batch = readBatch(reader); !batch.isEmpty(); batch = readBatch(reader)) {
          outcomes.put(appendWithBackpressure(batch));
        }
        outcomes.put(endOfInput);
      } catch (IOException | RuntimeException | Error e) {
        outcomes.put(CompletableFuture.failedFuture(e));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the next {@code batchSize} payloads, or none at the end of the input. */
  private List<byte[]> readBatch(LineReader reader) throws IOException {
    List<byte[]> batch = new ArrayList<>(batchSize);
    long payloadBytes = 0;
    for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
      batch.add(encoding.decodeLine(line));
      if (batch.size() == batchSize) {
        return batch;
      }
      payloadBytes += batch.getLast().length;
      if (payloadBytes > LogWriter.MAX_BATCH_BYTES) {
        throw new IllegalArgumentException(
            "The batch exceeds the limit of %d payload bytes. Lower --batch-size."
                .formatted(LogWriter.MAX_BATCH_BYTES));
      }
    }
    if (!batch.isEmpty()) {
      throw new IllegalArgumentException(
          "The input ends inside a batch: lineCount=%d batchSize=%d."
              .formatted(batch.size(), batchSize));
    }
    return batch;
  }

  private CompletableFuture<Long> appendWithBackpressure(List<byte[]> batch)
      throws InterruptedException {
    while (true) {
      try {
        return appendUnlessStopped(batch);
      } catch (QueueFullException _) {
        // The timeout of the oldest pending append bounds this wait.
        writer.waitForBatchCapacity(batch).join();
      } catch (StorageFullException e) {
        if (!waitForCompletion(writer.waitForBatchCapacity(batch))) {
          throw e;
        }
      }
    }
  }

  /** Returns false at the end of the input, or after it has set {@link #lineFailure}. */
  @SuppressWarnings("ReferenceEquality") // endOfInput is a sentinel.
  private boolean waitForCommit(CompletableFuture<Long> outcome) throws InterruptedException {
    if (outcome == endOfInput) {
      return false;
    }
    String timeoutReason = waitForCompletion(outcome) ? null : explainTimeout();
    if (timeoutReason != null) {
      // Closing completes every pending append as unknown or rejected.
      writer.close();
    }
    try {
      outcome.get();
      committedCount += batchSize;
      return true;
    } catch (ExecutionException e) {
      Throwable cause = outcome.exceptionNow();
      String reason = timeoutReason != null ? timeoutReason : String.valueOf(cause.getMessage());
      lineFailure = createFailure(cause, committedCount + 1, reason);
      return false;
    }
  }

  private String explainTimeout() {
    String cause =
        writer
            .getStorageFullCause()
            .map(refusal -> ". " + refusal.getMessage())
            .orElse("; 'cluster health' names the cause.");
    return "No majority of zones acknowledged it within --timeout %s%s"
        .formatted(Units.formatDuration(timeout), cause);
  }

  private static CommandException createFailure(Throwable cause, long lineNumber, String reason) {
    if (cause instanceof OutcomeUnknownException unknown) {
      return new CommandException(
          ExitCodes.OUTCOME_UNKNOWN,
          ("the outcome of input line %d and later lines is unknown. %s%nRun 'log recover', then"
                  + " 'log resolve --epoch %d --sequence %d' before you append them again.")
              .formatted(lineNumber, reason, unknown.getEpoch(), unknown.getSequence()));
    }
    return new CommandException(
        "input line %d and later lines were not appended. %s".formatted(lineNumber, reason));
  }

  /**
   * Returns whether {@code future} completed within the timeout. Counts ticks instead of elapsed
   * time, so that a process that was suspended still learns its true outcomes when it resumes.
   */
  private boolean waitForCompletion(CompletableFuture<?> future) throws InterruptedException {
    long tickNanos = TIMEOUT_TICK.toNanos();
    for (long remainingNanos = timeout.toNanos();
        remainingNanos > 0 && !future.isDone();
        remainingNanos -= tickNanos) {
      try {
        future.get(Math.min(tickNanos, remainingNanos), TimeUnit.NANOSECONDS);
      } catch (ExecutionException | TimeoutException _) {
        // The loop condition distinguishes the two.
      }
    }
    return future.isDone();
  }
}
