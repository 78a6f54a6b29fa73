package io.puffinwal.ownership.internal.io;

import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;

/**
 * Appends messages in order, and waits out backpressure. The caller limits the number of messages
 * in flight. Not thread-safe.
 */
public final class MessageWriter {
  /** The future of an accepted append, wrapped so that composition does not wait for it. */
  private record AcceptedAppend(CompletableFuture<Long> commit) {}

  private final LogWriter writer;
  private final Executor executor;
  private CompletableFuture<?> lastAcceptance = CompletableFuture.completedFuture(true);

  /** {@code executor} continues a message after backpressure. */
  public MessageWriter(LogWriter writer, Executor executor) {
    this.writer = writer;
    this.executor = executor;
  }

  /** Returns a future with the sequence of the first record, completed when all are committed. */
  public CompletableFuture<Long> appendMessage(Message message) {
    int chunkCount = Chunk.countChunks(message.body().length);
    return appendRecords(0, chunkCount, index -> Chunk.encodeRecord(message, index))
        .thenApply(lastSequence -> lastSequence + 1 - chunkCount);
  }

  /**
   * Appends the records from {@code startIndex} to {@code endIndex}, which must be greater. Returns
   * a future with the sequence of the last, completed when all are committed.
   */
  public CompletableFuture<Long> appendRecords(
      int startIndex, int endIndex, IntFunction<byte[]> encodeRecord) {
    CompletableFuture<AcceptedAppend> acceptance =
        lastAcceptance.thenCompose(previous -> appendChunks(startIndex, endIndex, encodeRecord));
    lastAcceptance = acceptance;
    return acceptance.thenCompose(AcceptedAppend::commit);
  }

  private CompletableFuture<AcceptedAppend> appendChunks(
      int startIndex, int endIndex, IntFunction<byte[]> encodeRecord) {
    for (int index = startIndex; ; index++) {
      byte[] record = encodeRecord.apply(index);
      try {
        CompletableFuture<Long> commit = writer.appendRecord(record);
        if (index == endIndex - 1) {
          return CompletableFuture.completedFuture(new AcceptedAppend(commit));
        }
      } catch (BackpressureException e) {
        int retryIndex = index;
        return writer
            .waitForCapacity(record.length)
            .thenComposeAsync(
                available -> appendChunks(retryIndex, endIndex, encodeRecord), executor);
      }
    }
  }
}
