package io.puffinwal.cli.demo;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The demo's logs and payloads, which the writer and the verifier compute independently. */
final class DemoWorkload {
  static final int LOG_COUNT = 200;
  static final int RECORDS_PER_SECOND = 10_000;
  static final int PAYLOAD_BYTES = 1_000;

  private DemoWorkload() {}

  static String formatLogName(int logIndex) {
    return "demo/shard-" + logIndex;
  }

  /** Takes over all logs concurrently, and returns their writers by log index. */
  static List<LogWriter> openWriters(PuffinClient client) {
    return runForEachLog(logIndex -> client.openWriter(formatLogName(logIndex)));
  }

  /** Starts {@code operation} for every log index, then waits for all results. */
  static <T> List<T> runForEachLog(IntFunction<CompletableFuture<T>> operation) {
    List<CompletableFuture<T>> futures = IntStream.range(0, LOG_COUNT).mapToObj(operation).toList();
    return futures.stream().map(CompletableFuture::join).toList();
  }

  /** Returns pseudorandom bytes that differ for every log, epoch and sequence. */
  static byte[] createPayload(int logIndex, long epoch, long sequence) {
    byte[] payload = new byte[PAYLOAD_BYTES];
    new SplittableRandom((sequence << 32) | (epoch << 16) | logIndex).nextBytes(payload);
    return payload;
  }
}
