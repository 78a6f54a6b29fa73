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
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Appends the lines of a stream, pipelined, and prints each committed sequence. One thread reads
 * and appends; the caller's thread waits for the outcomes in order, so it prints every commit that
 * precedes a failure. Single use.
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
  private final Duration timeout;

  LineAppender(LogWriter writer, RecordEncoding encoding, Duration timeout) {
    this.writer = writer;
    this.encoding = encoding;
    this.timeout = timeout;
  }

  /**
   * Returns when every line of {@code input} is committed.
   *
   * @throws CommandException naming the first line that is not known to be committed
   */
  @SuppressWarnings("ReferenceEquality") // endOfInput is a sentinel.
  void appendLines(InputStream input, OutputStream output)
      throws IOException, InterruptedException {
    Thread.ofPlatform().name("stdin-reader").daemon().start(() -> submitLines(input));
    for (long lineNumber = 1; ; lineNumber++) {
      CompletableFuture<Long> outcome = outcomes.peek();
      if (outcome == null || !outcome.isDone() || outcome.isCompletedExceptionally()) {
        output.flush();
      }
      outcome = outcomes.take();
      if (outcome == endOfInput) {
        output.flush();
        return;
      }
      output.write(Long.toString(waitForSequence(outcome, lineNumber)).getBytes(US_ASCII));
      output.write('\n');
    }
  }

  private void submitLines(InputStream input) {
    var reader = new LineReader(input, MAX_ENCODED_LINE_BYTES);
    try {
      try {
        for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
          outcomes.put(appendWithBackpressure(encoding.decodeLine(line)));
        }
        outcomes.put(endOfInput);
      } catch (IOException | RuntimeException e) {
        outcomes.put(CompletableFuture.failedFuture(e));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private CompletableFuture<Long> appendWithBackpressure(byte[] payload)
      throws InterruptedException {
    while (true) {
      try {
        return writer.appendRecord(payload);
      } catch (QueueFullException _) {
        // The timeout of the oldest pending append bounds this wait.
        writer.waitForCapacity(payload.length).join();
      } catch (StorageFullException e) {
        if (!waitForCompletion(writer.waitForCapacity(payload.length))) {
          throw e;
        }
      }
    }
  }

  private long waitForSequence(CompletableFuture<Long> outcome, long lineNumber)
      throws InterruptedException {
    String timeoutReason = waitForCompletion(outcome) ? null : explainTimeout();
    if (timeoutReason != null) {
      // Closing completes every pending append as unknown or rejected.
      writer.close();
    }
    try {
      return outcome.get();
    } catch (ExecutionException e) {
      Throwable cause = outcome.exceptionNow();
      String reason = timeoutReason != null ? timeoutReason : String.valueOf(cause.getMessage());
      throw createFailure(cause, lineNumber, reason);
    }
  }

  private String explainTimeout() {
    String cause =
        writer.isStorageFull()
            ? "the storage nodes are full. Truncate logs or add nodes"
            : "'cluster health' names the cause";
    return "No majority of zones acknowledged it within --timeout %s; %s."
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
