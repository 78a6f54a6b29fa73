package io.puffinwal.backup;

import static java.util.stream.Collectors.partitioningBy;

import io.puffinwal.backup.upload.SourceCluster;
import io.puffinwal.client.ClusterTime;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.ConsumerGroup;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster as one instance sees it. A consumer has one prefix, so there are two: the group
 * divides the logs, and the consumer of the snapshots is given the same slots.
 */
record ClientSource(
    PuffinClient client, String logPrefix, ConsumerGroup logs, EventConsumer snapshots)
    implements SourceCluster {

  @Override
  public CompletableFuture<List<ConsumerDescription>> listConsumers() {
    return client
        .describeConsumers()
        .thenApply(
            consumers ->
                consumers.stream()
                    .filter(consumer -> !TimelineOpener.isBackupConsumer(consumer.name()))
                    .filter(consumer -> LogSelection.isOverlapping(consumer.logPrefix(), logPrefix))
                    .toList());
  }

  @Override
  public CompletableFuture<List<ConsumerCursor>> listLogCursors(String logName) {
    return client.listLogCursors(logName);
  }

  @Override
  public CompletableFuture<Long> readCommittedSequence(String logName) {
    ConsumerInfo consumer =
        LogSelection.isSnapshotLog(logName) ? snapshots.getInfo() : logs.getInfo();
    return client.readCommittedSequence(consumer.name(), logName);
  }

  @Override
  public CompletableFuture<Long> readLatestMillis() {
    return client.readClusterTime().thenApply(ClusterTime::computeLatestMillis);
  }

  /** A consumer repeats a commit that has timed out, and its poll reports any other failure. */
  @Override
  public void commitPages(List<LogPage> pages) {
    Map<Boolean, List<LogPage>> pagesBySource =
        pages.stream().collect(partitioningBy(page -> LogSelection.isSnapshotLog(page.logName())));
    var _ = logs.commitEvents(pagesBySource.getOrDefault(false, List.of()));
    var _ = snapshots.commitEvents(pagesBySource.getOrDefault(true, List.of()));
  }
}
