package io.puffinwal.restore;

import static java.util.stream.Collectors.toMap;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Restores the logs and consumers of a {@link RestoreSource} into a cluster whose applications are
 * stopped. Thread-safe.
 *
 * <ol>
 *   <li>It compares every log and consumer of the source with the cluster, and changes nothing
 *       unless each one that exists can be continued to equal the source's.
 *   <li>It marks the cluster as restored, and registers the consumers with their flags.
 *   <li>It appends each log's missing records, including the truncated ones, commits the cursors in
 *       it, and truncates it. The nodes then hold exactly the records that consumers need.
 *   <li>It gives the consumers to their owners.
 * </ol>
 *
 * <p>The cluster is the only record of the progress, so repeating a restore continues it after an
 * interruption at any point.
 */
public final class Restorer {
  /** The default of 64 would limit a large log of 1 KB records to 64 KB per round trip. */
  private static final int MAX_IN_FLIGHT_APPENDS_PER_LOG = 1024;

  private interface Task<T> {
    void runTask(T item) throws IOException;
  }

  private final RestoreSource source;
  private final RestoreAdmin admin;
  private final RestoreSettings settings;

  public Restorer(RestoreSource source, RestoreAdmin admin, RestoreSettings settings) {
    this.source = source;
    this.admin = admin;
    this.settings = settings;
  }

  /**
   * Restores everything through a client of {@code clientBuilder}, whose restore settings it
   * replaces. Blocks.
   *
   * @throws RestoreException if the cluster contradicts the source or accepts no records
   * @throws CompletionException with the failure of a client call or of the source
   */
  public void restoreSource(PuffinClientBuilder clientBuilder) {
    List<SourceLog> logs = source.listLogs();
    try (PuffinClient client =
            clientBuilder
                .setMaxInFlightAppendsPerLog(MAX_IN_FLIGHT_APPENDS_PER_LOG)
                .setFirstSequences(indexByName(logs, SourceLog::firstSequence))
                .setLastSourceEpochs(indexByName(logs, SourceLog::lastEpoch))
                .setSourceTokenOffsets(indexByName(logs, SourceLog::tokenOffset))
                .build();
        var consumers = new ConsumerRestorer(client, source)) {
      List<LogRestorer> restorers =
          logs.stream()
              .map(log -> new LogRestorer(client, source, log, consumers, settings))
              .toList();
      long clusterMillis = client.readClusterTime().join().timeMillis();
      runConcurrently(restorers, restorer -> restorer.verifyTarget(clusterMillis));
      admin.startRestore(
          source.listConsumers().stream().filter(SourceConsumer::isExpired).toList());
      consumers.openConsumers(admin);
      runConcurrently(restorers, LogRestorer::restoreLog);
      consumers.assignConsumers(admin);
    }
  }

  private static Map<String, Long> indexByName(
      List<SourceLog> logs, Function<SourceLog, Long> getValue) {
    return logs.stream().collect(toMap(SourceLog::name, getValue));
  }

  /** Starts no further task after a failure, and throws the first one once all have ended. */
  private <T> void runConcurrently(List<T> items, Task<T> task) {
    var remainingItems = new ConcurrentLinkedQueue<>(items);
    var firstFailure = new CompletableFuture<Throwable>();
    int threadCount = source.getMaxConcurrentLogCount();
    try (var executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < threadCount; index++) {
        executor.execute(
            () -> {
              try {
                T item;
                while (!firstFailure.isDone() && (item = remainingItems.poll()) != null) {
                  task.runTask(item);
                }
              } catch (Throwable e) {
                firstFailure.complete(e);
              }
            });
      }
    }
    if (firstFailure.isDone()) {
      throw firstFailure.join() instanceof RuntimeException failure
          ? failure
          : new CompletionException(firstFailure.join());
    }
  }
}
