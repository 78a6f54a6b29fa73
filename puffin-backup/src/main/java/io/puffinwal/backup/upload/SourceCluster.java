package io.puffinwal.backup.upload;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.LogPage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What an uploader asks of the cluster, besides the events that it is given. Thread-safe. */
public interface SourceCluster {
  /** Returns the applications' consumers that may follow a log of the backup. */
  CompletableFuture<List<ConsumerDescription>> listConsumers();

  CompletableFuture<List<ConsumerCursor>> listLogCursors(String logName);

  /** Returns the sequence that the backup has committed in a log, even a deleted one, or 0. */
  CompletableFuture<Long> readCommittedSequence(String logName);

  /** Returns a confirmed Unix time that had not passed at this call. */
  CompletableFuture<Long> readLatestMillis();

  /** Lets the cluster release the records up to the end of each page. Does not wait. */
  void commitPages(List<LogPage> pages);
}
