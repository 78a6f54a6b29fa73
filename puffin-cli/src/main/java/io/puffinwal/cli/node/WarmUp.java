package io.puffinwal.cli.node;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.server.warmup.ScratchCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs takeovers, appends, reads and truncations against a {@link ScratchCluster}, so that the JVM
 * has loaded and compiled their code before the first real request.
 */
final class WarmUp {
  private static final int LOG_COUNT = 128;
  private static final int MAX_READ_BYTES = 64 << 10;
  private static final int APPEND_ROUNDS_PER_OWNER = 24;

  private final PuffinClient client;
  private final AtomicLong recordCount;

  /** Completes on timeout or cancellation, or exceptionally with the first error. */
  private final CompletableFuture<Boolean> end;

  private WarmUp(PuffinClient client, AtomicLong recordCount, CompletableFuture<Boolean> end) {
    this.client = client;
    this.recordCount = recordCount;
    this.end = end;
  }

  /**
   * Blocks for about {@code duration}, or until {@code cancellation} completes, and returns the
   * number of records committed.
   *
   * @throws java.util.concurrent.CompletionException if an operation fails
   */
  static long exerciseRequestPaths(Duration duration, CompletableFuture<?> cancellation)
      throws IOException {
    AtomicLong recordCount = new AtomicLong();
    CompletableFuture<Boolean> end =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, duration.toNanos(), TimeUnit.NANOSECONDS);
    var _ = cancellation.thenRun(() -> end.complete(true));
    UUID clusterId = UUID.randomUUID();
    try (NettyRuntime runtime =
        NettyRuntime.start("puffin-warm-up", null, end::completeExceptionally)) {
      if (CompletableFuture.anyOf(ScratchCluster.start(runtime, clusterId), end).join()
          instanceof String endpoint) {
        // The node's environment may name the id and a zone of the real cluster.
        try (PuffinClient client =
            PuffinClient.createBuilder(endpoint).setClusterId(clusterId).setZone("").build()) {
          WarmUp warmUp = new WarmUp(client, recordCount, end);
          for (int index = 0; index < LOG_COUNT; index++) {
            warmUp.runOwner("warm-up/" + index);
          }
          end.join();
        }
      }
    }
    return recordCount.get();
  }

  /** Takes a log over, appends, reads and truncates, and then starts again. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage reports to the end future.
  private void runOwner(String name) {
    client
        .openWriter(name)
        .thenCompose(
            writer ->
                appendRounds(
                        writer, ThreadLocalRandom.current().nextInt(APPEND_ROUNDS_PER_OWNER * 2))
                    .thenCompose(_ -> readAndTruncate(writer))
                    .thenRun(writer::close))
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                end.completeExceptionally(error);
              } else if (!end.isDone()) {
                runOwner(name);
              }
            });
  }

  /** Varies sizes and batch lengths, because compiled code omits the branches never taken. */
  private CompletableFuture<Long> appendRounds(LogWriter writer, int remainingRounds) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int batchLength = random.nextInt(8) == 0 ? 4 : 1;
    CompletableFuture<Long> lastAppend = writer.appendRecord(new byte[random.nextInt(256)]);
    // After a stall, a busy log's entries exceed one chunk of the store.
    int maxBytes = random.nextInt(64) == 0 ? 64 << 10 : 2048;
    for (int index = 1; index < batchLength; index++) {
      lastAppend = writer.appendRecord(new byte[random.nextInt(maxBytes)]);
    }
    return lastAppend.thenCompose(
        sequence -> {
          recordCount.addAndGet(batchLength);
          return remainingRounds == 0
              ? CompletableFuture.completedFuture(sequence)
              : appendRounds(writer, remainingRounds - 1);
        });
  }

  private CompletableFuture<Void> readAndTruncate(LogWriter writer) {
    long endSequence = writer.getCommittedEndSequence();
    return client
        .openReader(writer.getName())
        .readRecords(writer.getStartSequence(), endSequence, MAX_READ_BYTES)
        .thenCompose(_ -> writer.truncateLog(endSequence - 1));
  }
}
