package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.StreamTable;
import io.puffinwal.protocol.message.AppendBatchResponse;
import java.util.ArrayDeque;

/**
 * Loads the state of several logs into the CPU cache. Each log is a chain of about five dependent
 * cache misses, and these loops are short enough for the CPU to overlap the chains. It changes no
 * state. Not thread-safe. The measurements are in journal/append-batches.md.
 */
final class AppendPrefetcher {
  /** Keeps the compiler from eliminating the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  void prefetchSends(ArrayDeque<PendingAppend> appends) {
    long sum = 0;
    for (PendingAppend append : appends) {
      sum += append.payload.length + append.queue.prefetchForSend();
    }
    loadedSum = sum;
  }

  void prefetchAcknowledgements(StreamTable streams, AppendBatchResponse batch) {
    long sum = 0;
    for (int index = 0; index < batch.getEntryCount(); index++) {
      if (streams.findHandler(batch.getStreamId(index)) instanceof SegmentAppender appender) {
        sum += appender.prefetchForCommit();
      }
    }
    loadedSum = sum;
  }
}
