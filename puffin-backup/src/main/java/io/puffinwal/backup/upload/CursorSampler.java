package io.puffinwal.backup.upload;

import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.StoredConsumer;
import io.puffinwal.client.ConsumerCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Reads the cursors of the applications' consumers in a few logs of a shard after each watermark,
 * in turn. An old cursor is safe: the restored consumer repeats records. Not thread-safe.
 */
final class CursorSampler {
  /** With 40,000 logs, each has its turn every 40 watermarks. */
  private static final int LOGS_PER_WATERMARK = 16;

  /** Cursors by consumer id, which the consumers had reached by {@code timeMillis}. */
  record Sample(Map<Long, Long> cursors, long timeMillis) {}

  private final SourceCluster cluster;
  private final Map<String, CompletableFuture<Sample>> queries = new HashMap<>();
  private final Map<String, Sample> samples = new HashMap<>();
  private String lastLogName = "";

  CursorSampler(SourceCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the samples, by log name, that were complete at the last {@link #startQueries}. */
  Map<String, Sample> getSamples() {
    return samples;
  }

  /** Must follow each upload with a watermark, which has stored {@link #getSamples}. */
  void startQueries(ChainEnd chain) {
    samples.clear();
    queries.forEach(
        (logName, query) -> {
          if (query.state() == Future.State.SUCCESS) {
            samples.put(logName, query.resultNow());
          }
        });
    queries.keySet().removeAll(samples.keySet());
    queries.values().removeIf(CompletableFuture::isCompletedExceptionally);
    List<StoredConsumer> consumers = chain.summary().consumers();
    if (consumers.isEmpty()) {
      return;
    }
    List<String> logNames =
        Stream.concat(
                chain.tails().tailMap(lastLogName, false).entrySet().stream(),
                chain.tails().headMap(lastLogName, true).entrySet().stream())
            .filter(log -> !queries.containsKey(log.getKey()))
            .filter(log -> hasLaggingConsumer(log.getKey(), log.getValue(), consumers))
            .limit(LOGS_PER_WATERMARK - queries.size())
            .map(Map.Entry::getKey)
            .toList();
    for (String logName : logNames) {
      lastLogName = logName;
      long endSequence = chain.getEndSequence(logName);
      queries.put(
          logName,
          cluster
              .listLogCursors(logName)
              .thenCompose(cursors -> dateSample(indexById(cursors, consumers, endSequence))));
    }
  }

  /** No progress event can date a sample, because it may have waited in a buffer. */
  private CompletableFuture<Sample> dateSample(Map<Long, Long> cursors) {
    return cluster.readLatestMillis().thenApply(timeMillis -> new Sample(cursors, timeMillis));
  }

  private static boolean hasLaggingConsumer(
      String logName, LogTail tail, List<StoredConsumer> consumers) {
    return !tail.version().isDeleted()
        && consumers.stream()
            .filter(consumer -> consumer.holdsLog(logName))
            .anyMatch(
                consumer ->
                    tail.version().cursors().getOrDefault(consumer.id(), 0L)
                        < tail.getEndSequence());
  }

  /**
   * If a name was registered again meanwhile, its old id counts only before the sample's time. R26:
   * a cursor is limited to the uploaded {@code endSequence}, because the backup would not notice
   * the loss of later records, and the restored consumer would skip their replacements.
   */
  private static Map<Long, Long> indexById(
      List<ConsumerCursor> cursors, List<StoredConsumer> consumers, long endSequence) {
    Map<String, Long> idByName = new HashMap<>();
    consumers.forEach(consumer -> idByName.put(consumer.name(), consumer.id()));
    Map<Long, Long> cursorsById = new HashMap<>();
    for (ConsumerCursor cursor : cursors) {
      Long id = idByName.get(cursor.consumerName());
      if (id != null) {
        cursorsById.put(id, Math.min(cursor.sequence(), endSequence));
      }
    }
    return cursorsById;
  }
}
