package io.puffinwal.restore;

import static java.util.stream.Collectors.toMap;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/** R26: registers the consumers of a source, and commits their cursors. Thread-safe. */
final class ConsumerRestorer {
  /** Each commit queries its logs, and must finish within the client's operation timeout. */
  private static final int MAX_CURSORS_PER_COMMIT = 1000;

  private final PuffinClient client;
  private final RestoreSource source;

  /**
   * The resume sequences, by log name, of each unexpired consumer of the source that the cluster
   * had at the start of the restore.
   */
  private final Map<String, Map<String, Long>> storedCursorsByConsumerName = new HashMap<>();

  /** Fails if the cluster has a consumer of the source with another prefix. Changes nothing. */
  ConsumerRestorer(PuffinClient client, RestoreSource source) {
    this.client = client;
    this.source = source;
    List<ConsumerInfo> registered = client.listConsumers().join();
    for (SourceConsumer consumer : source.listConsumers()) {
      if (registered.contains(new ConsumerInfo(consumer.name(), consumer.logPrefix()))) {
        if (!consumer.isExpired()) {
          storedCursorsByConsumerName.put(
              consumer.name(),
              client.listConsumerCursors(consumer.name()).join().stream()
                  .collect(toMap(ConsumerCursor::logName, ConsumerCursor::sequence)));
        }
      } else if (registered.stream().anyMatch(other -> other.name().equals(consumer.name()))) {
        throw new RestoreException(
            "consumer=%s exists with another prefix than sourceLogPrefix=%s. Nothing was changed. Drop it, or restore into another cluster."
                .formatted(consumer.name(), consumer.logPrefix()));
      }
    }
  }

  /**
   * Fails if {@code log} exists in the cluster from {@code startSequence} on, and nothing has held
   * the earlier records that a consumer needs. A consumer that was registered after their release
   * does not hold them.
   */
  void verifyHeldRecords(SourceLog log, long startSequence) {
    for (SourceConsumer consumer : source.listConsumers()) {
      long heldSequence = Math.min(startSequence, getStoredCursor(consumer, log, startSequence));
      if (consumer.followsLog(log) && consumer.getResumeSequence(log) < heldSequence) {
        throw new RestoreException(
            "log=%s exists without sequences=[%d,%d), which consumer=%s has not committed in the source. Nothing was changed. Restore into another cluster."
                .formatted(
                    log.name(), consumer.getResumeSequence(log), heldSequence, consumer.name()));
      }
    }
  }

  /** The logs must have all their records. */
  void restoreConsumers(RestoreAdmin admin) {
    for (SourceConsumer consumer : source.listConsumers()) {
      if (consumer.isExpired()) {
        continue;
      }
      List<LogPage> pages = listUncommittedPages(consumer);
      boolean isRegistered = storedCursorsByConsumerName.containsKey(consumer.name());
      if (!isRegistered || !pages.isEmpty()) {
        if (isRegistered) {
          // Only the owner can commit, and a restore of other logs may have assigned it already.
          admin.acquireConsumer(consumer);
        }
        try (LogConsumer instance =
            client.openConsumer(consumer.name(), consumer.logPrefix()).join()) {
          pages.stream()
              .gather(Gatherers.windowFixed(MAX_CURSORS_PER_COMMIT))
              .forEach(batch -> instance.commitPages(batch).join());
        }
      }
      admin.assignConsumer(consumer);
    }
  }

  /** Returns a page that ends at the source's cursor for each log whose cursor is lower. */
  private List<LogPage> listUncommittedPages(SourceConsumer consumer) {
    return source.listLogs().stream()
        .filter(consumer::followsLog)
        .filter(
            log ->
                consumer.getResumeSequence(log)
                    > getStoredCursor(consumer, log, log.firstSequence()))
        .map(log -> createPage(log.name(), consumer.getResumeSequence(log)))
        .toList();
  }

  private long getStoredCursor(SourceConsumer consumer, SourceLog log, long defaultSequence) {
    return storedCursorsByConsumerName
        .getOrDefault(consumer.name(), Map.of())
        .getOrDefault(log.name(), defaultSequence);
  }

  /** A commit uses only the sequence of a page's last record. */
  private static LogPage createPage(String logName, long endSequence) {
    return new LogPage(logName, List.of(new LogRecord(endSequence - 1, 0, new byte[0])));
  }
}
